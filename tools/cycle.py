#!/usr/bin/env python3
"""usage: cycle.py 'headline args' 'flags'... ; one run in which the flags change every 4 s. Prints medians per variant."""
import sys,os,json,subprocess,shlex,shutil,threading,time,re,ctypes,struct,random,statistics as st
args=[('--jvm-option='+a if re.match(r'-[XD]',a) else a) for a in shlex.split(sys.argv[1])]
opt=lambda n,d:int(([d]+re.findall(n+r' (\d+)',sys.argv[1]))[-1])
PH,WARM,CORES=opt('phase-seconds',60),opt('warm-up-seconds',80),opt('--cores',6)
vs=sys.argv[2:]; out=f'/tmp/cycle-{os.getpid()}'; libc=ctypes.CDLL(None,use_errno=True)
S={};P={};errors=set()
def setattr_(t,policy,nice,slice_us):
    if libc.syscall(314,t,struct.pack('IIQiIQQQ',48,policy,0,nice,0,slice_us*1000,0,0),0): errors.add(ctypes.get_errno())
def sample():
    order=[];applied={};v=0;age=0
    while True:
        time.sleep(1-time.time()%1); now=round(time.time()); rec=S.setdefault(now-1,{}); rec['v']=v; rec['age']=age; age+=1
        if now%4==0:
            order=order or random.sample(range(len(vs)),len(vs)); v=order.pop(); age=0
            open('/tmp/x-flags.tmp','w').write('\n'.join(vs[v].split())); os.rename('/tmp/x-flags.tmp','/tmp/x-flags')
        F={k:int(x) for k,x in (a.split('=') for a in vs[v].split())}
        for k in range(3):
            try:
                pid=open(f'{out}/node-{k}.pid').read().strip(); tids=os.listdir(f'/proc/{pid}/task')
            except OSError: continue
            for t in tids:
                try:
                    name=open(f'/proc/{pid}/task/{t}/comm').read(); a=list(map(int,open(f'/proc/{pid}/task/{t}/schedstat').read().split()))
                    kind=name[:3] if re.match('loop|log|client-port',name) else 'bg' if re.match('C[12] Comp|rocksdb|disk-|G1 Conc',name) else 'etc'
                    p=P.get(t,a);P[t]=a;q=rec.setdefault(kind,[0,0]);q[0]+=a[0]-p[0];q[1]+=a[1]-p[1]
                    if applied.get(t)!=v and kind!='etc':
                        applied[t]=v; cpus=list(range(k*CORES,(k+1)*CORES))
                        if kind=='bg': setattr_(int(t),[0,3,5][F.get('bg',0)],F.get('nice',0),F.get('bgslice',0))
                        else: setattr_(int(t),0,0,F.get('short',0) if kind!='loo' else F.get('loopslice',0))
                        pin=F.get('pin',0)
                        if kind=='loo': cpus=[cpus[int(name[5])]] if pin in(1,2,3) else cpus[:CORES//2] if pin==4 else cpus
                        elif pin in(1,4,5) or (pin==3 and kind!='bg'): cpus=cpus[CORES//2:]
                        os.sched_setaffinity(int(t),cpus)
                except OSError: pass
threading.Thread(target=sample,daemon=True).start()
r=subprocess.run(['tools/benchmark/headline','--details',*args,'--output-directory',out],capture_output=True,text=True)
if not os.path.exists(out+'/result.json'): print(r.stderr[-1500:]); sys.exit(0)
R=json.load(open(out+'/result.json'))
f=lambda v: (f'{v:.0f}' if v>=10 else f'{v:.1f}') if isinstance(v,float) else str(v)[:30]
print(sys.argv[1][-60:],errors)
for k,d in R.items():
    k=k.replace('all_up','U').replace('one_down','D')
    if k.endswith('events'): print(k[0],'turn',f(d.get('loop_turn',0.0)),'T',*[f(d.get(f't{i}',0.0)) for i in range(9)])
    elif k.endswith('cpu_us'): print(k[0],*[f'{a[:4]}={f(b)}' for a,b in list(d.items())[:6]])
    elif re.search('result|stage|nodes|whole',k): print(k[:11],*map(f,d.values()))
W=[w for w in json.loads(subprocess.check_output(['bin/cedartx','workload','report',out+'/timeline','--seconds','--json']))['windows'] if w['seconds']==1]
print('variant: p50 p99med p99q3 cpu runq% loop,log,port')
for i,v in enumerate(vs):
    line=v.replace('=','')[:34]
    for ws in ([W[WARM+25:-2]]):
        ws=[w for w in ws if S.get(w['start_second'],{}).get('v')==i and S[w['start_second']]['age']>0]
        if len(ws)<2: continue
        rs=[S[w['start_second']] for w in ws]; p99=sorted(float(w['commit_p99_ms']) for w in ws); tot=lambda k,j:sum(x.get(k,[0,0])[j] for x in rs)
        line+=' | %.1f %.0f %.0f %.0f '%(st.median(float(w['commit_p50_ms']) for w in ws),st.median(p99),p99[len(p99)*3//4],sum(tot(k,0) for k in('loo','log','cli','bg','etc'))/len(rs)/1000/opt('--rate',40000))+'L%.0f '%(tot('loo',0)/len(rs)/4e7)+','.join('%.0f'%(100*tot(k,1)/(1+tot(k,0))) for k in('loo','log','cli'))
    print(line)
shutil.rmtree(out,ignore_errors=True)
