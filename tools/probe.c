#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
// usage: probe DIR SECONDS MB_PER_S RING(0=fresh) DELETE_LAG(0=never)
enum{N=9,SEG=64<<20}; int secs,ring,lag; double rate,t0; char*dir,*buf; long H[200][2000];
double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec+t.tv_nsec/1e9;}
void*rm(void*p){unlink(p);return 0;}
void*run(void*a){long id=(long)a,done=0,off=SEG,n=0;int fd=-1;char p[200];
 for(double t;(t=now()-t0)<secs;){long len=((long)(t*rate)-done)&~4095L; if(len<16384){usleep(100);continue;} if(len>4<<20)len=4<<20;
  if(off+len>SEG){if(fd>=0)close(fd);sprintf(p,"%s/%ld-%ld",dir,id,ring?n%ring:n);fd=open(p,O_CREAT|O_WRONLY|O_DIRECT,0600);fallocate(fd,0,0,SEG);off=0;
   if(lag&&n>=lag){sprintf(p,"%s/%ld-%ld",dir,id,n-lag);pthread_t x;pthread_create(&x,0,rm,strdup(p));} n++;}
  if(pwrite(fd,buf+(random()%8192)*4096,len,off)!=len){perror("w");exit(1);} fdatasync(fd);off+=len;
  double l=now()-t0-done/rate;int b=l*2000;__sync_fetch_and_add(&H[(int)t/2][b>1999?1999:b],len);done+=len;}return 0;}
int main(int c,char**v){dir=v[1];secs=atoi(v[2]);rate=atof(v[3])*1e6/N;ring=atoi(v[4]);lag=atoi(v[5]);buf=aligned_alloc(4096,SEG);for(int i=0;i<SEG/4;i++)((int*)buf)[i]=random();
 t0=now();pthread_t T[N];for(long i=0;i<N;i++)pthread_create(T+i,0,run,(void*)i);for(int i=0;i<N;i++)pthread_join(T[i],0);
 printf("rate %s ring %d lag %d p50/p99 per 2s:",v[3],ring,lag);
 for(int s=0;s<secs/2;s++){long tot=0,k=0;int a=-1,b=0;for(int i=0;i<2000;i++)tot+=H[s][i];for(;b<1999;b++){k+=H[s][b];if(a<0&&k>=tot/2)a=b;if(k>=tot*.99)break;}printf(" %d/%d",(a+2)/2,(b+2)/2);}puts("");}
