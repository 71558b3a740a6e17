#!/usr/bin/env python3
"""compilers.py SECONDS 'JVM OPTIONS'...  Gives each of three one-core nodes, which lead a shard each, its own options. Under a steady
load of single requests it prints their seconds of CPU in each quarter of the time, as loop+quick compiler+optimizing compiler."""
import glob, os, shutil, subprocess as sp, sys, time
seconds = int(sys.argv[1]); each = sys.argv[2:]; port = int(os.environ.get('PORT', 7400)); d = f'.payledger-compilers-{port}'; cores = sorted(os.sched_getaffinity(0))
sp.run(f'./payledger init --dir {d} --shards 3 ' + ' '.join(f'127.0.0.1:{port + 2 * i}' for i in range(3)) + ' >/dev/null', shell=True, check=True)
nodes = []
def used(pid, name):
    def one(t):
        try: return int(open(t + '/schedstat').read().split()[0]) / 1e9 if open(t + '/comm').read().startswith(name) else 0
        except OSError: return 0
    return sum(map(one, glob.glob(f'/proc/{pid}/task/*')))
def snap(): return [[used(x.pid, name) for name in ('loop', 'C1', 'C2')] for x in nodes]
try:
    for i, options in enumerate(each):
        sp.run(['sed', '-i', '1s/{/{"tuning": {"warm_up_seconds": 0},/', f'{d}/node-{i}/node.json'])
        nodes.append(sp.Popen(f'exec taskset -c {cores[i]} ./payledger node --dir {d}/node-{i} >{d}/log-{i} 2>&1', shell=True, env=dict(os.environ, PAYLEDGER_JAVA_OPTS='-XX:ActiveProcessorCount=1 -Xms1g -Xmx1g -XX:-AlwaysPreTouch ' + options)))
    for i in range(3):
        while sp.run(f'curl -sf http://127.0.0.1:{port + 2 * i}/health >/dev/null', shell=True).returncode: assert nodes[i].poll() is None, open(f'{d}/log-{i}').read(); time.sleep(.3)
    b = sp.Popen(f'taskset -c {",".join(map(str, cores[3:]))} ./payledger bench --dir {d} --customers 100000 {os.environ.get("LOAD", "--flat-out --connections 64 --in-flight 300")} --warm-up 0 --seconds {seconds}', shell=True, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    snaps = []; rates = []
    for line in b.stdout:
        w = line.split()
        if w[1:2] == ['s']:
            rates.append(int(w[2].replace(',', '')))
            if (int(w[0]) - 1) % ((seconds - 1) // 4) == 0 and len(snaps) < 5: snaps.append(snap())
    q = (seconds - 1) // 4; print('rates', *(sum(rates[1 + k * q:1 + (k + 1) * q]) // q for k in range(4)), line.split(':')[-1].strip())
    for i, options in enumerate(each): print(' ', *('+'.join(f'{y - x:.1f}' for x, y in zip(a[i], z[i])) for a, z in zip(snaps, snaps[1:])), options[:90])
finally:
    for x in nodes: x.kill(); x.wait()
    shutil.rmtree(d)
