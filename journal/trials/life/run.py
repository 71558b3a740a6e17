#!/usr/bin/env python3
"""run.py 'UP OPTIONS' WARM_RATE WARM_SECONDS ROUNDS 'BENCH OPTIONS' CASE...  A case is name=value,...; one that ends in ! prints its trace."""
import glob, mmap, os, shutil, statistics as st, subprocess as sp, sys, time
SW = 'fl nopace spin long direct gather gap nopark a b c d e'.split()
up, warm, secs, rounds, opts, *cases = sys.argv[1:]
path = os.environ['TRACE_FILE'] = f'/dev/shm/life-{os.getpid()}'
open(path, 'wb').write(bytes(8 << 20))
mm = mmap.mmap(os.open(path, os.O_RDWR), 0); M = memoryview(mm).cast('q')
d = os.path.abspath('.life'); shutil.rmtree(d, ignore_errors=True)
N = int(os.environ.get('NODES', 0)); port = int(os.environ.get('PORT', 7400)); cores = sorted(os.sched_getaffinity(0))
if N:
    sp.run(f'./payledger init --dir {d} {up} ' + ' '.join(f'127.0.0.1:{port + 2 * i}' for i in range(N)) + ' >/dev/null', shell=True)
    us = [sp.Popen(f'PAYLEDGER_JAVA_OPTS="-XX:ActiveProcessorCount=1 -Xms2g -Xmx2g" exec taskset -c {cores[i]} ./payledger node --dir {d}/node-{i} >{d}/log{i} 2>&1', shell=True, executable='bash') for i in range(N)]
    os.sched_setaffinity(0, cores[N:])
else: u = sp.Popen(f'exec ./payledger up --dir {d} --port {os.environ.get("PORT", 7400)} {up} >{d}.log 2>&1', shell=True)
def hist(h):
    b = M[(1 << 19) + h * 8192:(1 << 19) + (h + 1) * 8192].tolist(); n = sum(b); s = 0; q = []
    for i, c in enumerate(b):
        s += c
        while len(q) < 2 and s >= n * (.5, .99)[len(q)]: q.append(i * 10 + 5)
        if len(q) == 2: break
    return q + [n]
def cpu(pids): return sum(sum(map(int, open(f'/proc/{p}/stat').read().split()[13:15])) for p in pids) * 1e4
try:
    time.sleep(1)
    for i in range(N):
        while sp.run(f'curl -sf http://127.0.0.1:{port + 2 * i}/health >/dev/null', shell=True).returncode: assert us[i].poll() is None; time.sleep(.3)
    while not N and 'ready' not in open(d + '.log').read(): assert u.poll() is None; time.sleep(.2)
    pids = [x.pid for x in us] if N else [int(open(p).read()) for p in glob.glob(d + '/node-*/pid')]
    kind, rate = opts.rsplit(' ', 1)
    base = f'exec ./payledger bench --dir {d} --customers {os.environ.get("CUSTOMERS", 200000)} --merchants 5000 --warm-up 0 {kind}'
    sp.run(f'{base} --rate {warm} --seconds {secs} >/dev/null 2>&1', shell=True)
    mm[4 << 20:] = bytes(4 << 20)
    b = sp.Popen(f'{base} --rate {rate} --seconds {int(14 + int(rounds) * len(cases) * 1.03)} >{d}.out 2>&1', shell=True)
    while hist(0)[2] < 10 * int(rate): assert b.poll() is None; time.sleep(.2)
    res = {c: [] for c in cases}
    for r in range(int(rounds)):
        for c in cases:
            given = dict(kv.split('=') for kv in c.strip('+!').split(',') if '=' in kv)
            for i, s in enumerate(SW): M[i] = int(given.get(s, M[i] if c[0] == '+' else 0))
            time.sleep(.2); mm[4 << 20:6 << 20] = bytes(2 << 20); c0, g0 = cpu(pids), cpu([b.pid]); time.sleep(.8)
            c1, g1 = cpu(pids), cpu([b.pid]); hs = [hist(h) for h in range(24)]; n = max(1, hs[0][2])
            res[c].append([h[0] for h in hs] + [hs[0][1], (c1 - c0) / n, (g1 - g0) / n, hs[13][2] / .8])
    for c, rs in res.items():
        m = [int(st.median(x)) for x in zip(*rs)]
        print(f'{c} {m[0]}({min(r[0] for r in rs)}-{max(r[0] for r in rs)}) p99 {m[24]/1000:.0f} cpu {m[25]}+{m[26]} e{m[27]} s{m[13]} f{m[20]}')
        if c[-1] == '!': print('  L', *m[2:7], 'F', *m[7:13], 'frame', *m[16:20], 'late', m[21])
    print('rc', b.wait())
finally:
    for x in us if N else [u]: x.kill() if N else x.terminate(); x.wait()
    shutil.rmtree(d); os.remove(path)
