#!/usr/bin/env python3
"""usage: screen.py 'common args' 'variant args'... ; runs the next variant and prints a compact result."""
import sys,os,json,subprocess,shlex,shutil,threading,time,re
c='/tmp/screen-count'; n=int(open(c).read()) if os.path.exists(c) else 0; open(c,'w').write(str(n+1))
vs=sys.argv[2:]
if n>=len(vs): sys.exit(0)
if vs[n].startswith('!'): sys.exit(subprocess.run(vs[n][1:],shell=True).returncode*0)
args=[('--jvm-option='+a if re.match(r'-[XD]',a) else a) for a in shlex.split(sys.argv[1]+' '+vs[n])]
out=('/dev/shm' if 'shm=1' in vs[n] else '/tmp')+f'/screen-{n}'; shutil.rmtree(out,ignore_errors=True)
S={}
def sample():
    prev=None
    while True:
        time.sleep(1-time.time()%1)
        rows=[list(map(int,l.split()[1:9])) for l in open('/proc/stat') if re.match(r'cpu\d',l)][:18]
        cur=[sum(r[i] for r in rows) for i in range(8)]
        jit=0
        try:
            for k in range(3):
                pid=open(f'{out}/node-{k}.pid').read().strip()
                if not os.path.exists(f'/proc/{pid}'): continue
                for t in os.listdir(f'/proc/{pid}/task'):
                    try: s=open(f'/proc/{pid}/task/{t}/stat').read()
                    except OSError: continue
                    if 'idle=1' in vs[n] and re.search(r'\((C[12] Comp|rocksdb|disk-|ZWorker|G1 Conc)',s):
                        os.sched_setscheduler(int(t),os.SCHED_BATCH,os.sched_param(0)); os.setpriority(os.PRIO_PROCESS,int(t),10)
                    if 'idle=2' in vs[n] and re.search(r'\((C[12] Comp|rocksdb|disk-|ZWorker|G1 Conc)',s):
                        os.sched_setscheduler(int(t),os.SCHED_IDLE,os.sched_param(0))
                    if 'CompilerThre' in s: jit+=sum(map(int,s.rpartition(')')[2].split()[11:13]))
        except OSError: pass
        cur.append(jit)
        if prev: S[round(time.time())-1]=[a-b for a,b in zip(cur,prev)]
        prev=cur
threading.Thread(target=sample,daemon=True).start()
r=subprocess.run(['tools/benchmark/headline',*args,'--output-directory',out],capture_output=True,text=True)
print('V',vs[n][-150:],'rc',r.returncode)
if not os.path.exists(out+'/result.json'): print(r.stderr[-1500:]); sys.exit(0)
R=json.load(open(out+'/result.json'))
f=lambda v: (f'{v:.0f}' if v>=10 else f'{v:.1f}') if isinstance(v,float) else str(v)[:60]
for k,d in R.items():
    k=k.replace('all_up','U').replace('one_down','D')
    if k.endswith('events'): print(k[0],'ev',*[f'{e[:9]}={d.get(e,0):.2f}' for e in ['loop_turn','entry_proposed','frame_routed_to_sibling','log_sync']])
    elif k.endswith('cpu_us'): print(k[0],'thr',*[f'{a[:6]}={f(b)}' for a,b in list(d.items())[:7]])
    else: print(k[:11],*map(f,d.values()))
W=json.loads(subprocess.check_output(['bin/cedartx','workload','report',out+'/timeline','--seconds','--json']))['windows']
W=[w for w in W if w['seconds']==1]
print('p99/s',' '.join(f"{float(w['commit_p99_ms']):.0f}" for w in W[-135:]))
for w in sorted(W[15:],key=lambda w:-float(w['commit_p99_ms']))[:3]:
    s=S.get(w['start_second']); print('worst',W.index(w)-len(W),f"{float(w['commit_p99_ms']):.0f}",'lag',f(float(w['client_lag_p99_ms'])),s and f'u{s[0]} s{s[2]} io{s[4]} st{s[7]} jit{s[8]}')
