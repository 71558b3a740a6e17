#!/usr/bin/env python3
"""Starts a cluster from the checkout in the current directory, and runs loads on it while a switch changes every two seconds.

    rotate.py [--small N] [--port P] 'SWITCHES ROUNDS BENCH OPTIONS' ...

SWITCHES are digits, which only a build with switches.patch reads. With --small there are N nodes of one core, and otherwise three of `up`.
A cell is thousands of payments a second, p50 and p99 in ms, and the nodes' CPU for a payment in us, in the second of its two seconds.
"""
import argparse, collections, glob, json, os, re, shutil, subprocess as sp, sys, tempfile, time, urllib.request

p = argparse.ArgumentParser()
p.add_argument('--small', type=int)
p.add_argument('--port', type=int, default=7400)
p.add_argument('loads', nargs='+')
a = p.parse_args()
d = os.path.abspath(tempfile.mkdtemp(dir='.', prefix='.rotate'))
os.environ['SWITCH'] = d + '/switch'
cores, children, log = sorted(os.sched_getaffinity(0)), [], open(d + '/log', 'w')


def switch(digit):
    with open(d + '/new', 'w') as f: f.write(digit)
    os.rename(d + '/new', d + '/switch')


def start():
    if not a.small:
        children.append(sp.Popen(['./payledger', 'up', '--dir', d + '/c', '--port', str(a.port)], stdout=log, stderr=log))
        while 'ready' not in open(d + '/log').read():
            if children[0].poll() is not None: sys.exit(open(d + '/log').read()[-600:])
            time.sleep(0.2)
        return [int(open(f).read()) for f in glob.glob(d + '/c/node-*/pid')]
    sp.run(['./payledger', 'init', '--dir', d + '/c', *[f'127.0.0.1:{a.port + 2 * n}' for n in range(a.small)]], stdout=log, stderr=log, check=True)
    for n in range(a.small):
        children.append(sp.Popen(['taskset', '-c', str(cores[n]), './payledger', 'node', '--dir', f'{d}/c/node-{n}'], stdout=log, stderr=log,
                                 env=dict(os.environ, PAYLEDGER_JAVA_OPTS='-XX:ActiveProcessorCount=1 -Xms2g -Xmx2g')))
    for url in json.load(open(d + '/c/cluster.json'))['urls']:
        for _ in range(600):
            try: urllib.request.urlopen(url + '/health', timeout=5); break
            except OSError: time.sleep(0.2)
    return [child.pid for child in children]


def cpu_us():
    return sum(int(x) for pid in pids for x in open(f'/proc/{pid}/stat').read().rsplit(')')[-1].split()[11:13]) * 1e4


def load(spec):
    digits, rounds, *options = spec.split()
    seconds = 2 * len(digits) * int(rounds)
    switch(digits[0])
    bench = sp.Popen(['taskset', '-c', ','.join(map(str, cores[a.small or 0:])), './payledger', 'bench', '--dir', d + '/c', '--customers', os.environ.get('CUSTOMERS', '100000'),
                      '--merchants', '5000', '--seconds', str(seconds), *([] if '--warm-up' in options else ['--warm-up', '5']), *options],
                     stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    children.append(bench)
    cells, before, last, total = collections.defaultdict(list), 0, '', ''
    for last in bench.stdout:
        if m := re.match(r'(\d+) s +([\d,]+) payments/s +p50 +([\d.]+) +p99 +([\d.]+)', last):
            second, rate, now = int(m[1]), int(m[2].replace(',', '')), cpu_us()
            if second % 2 == 0 and second <= seconds:
                cells[digits[(second // 2 - 1) % len(digits)]].append(f'{rate / 1000:.0f},{m[3]},{float(m[4]):.0f},{(now - before) / max(1, rate):.0f}')
                switch(digits[second // 2 % len(digits)])
            before = now
        elif m := re.search(r': ([\d,]+) payments/s, p50 ([\d.]+) ms, p99 ([\d.]+) ms', last): total = ' '.join(m.groups())
    print('#', ' '.join(options).replace('--', ''), '=', total, 'FAILED ' + last[:99] if bench.wait() else '')
    for digit, each in cells.items(): print(digit, *each[-4:], flush=True)


try:
    switch('0')
    pids = start()
    for spec in a.loads: load(spec)
finally:
    for child in children: child.terminate()
    for child in children:
        try: child.wait(10)
        except sp.TimeoutExpired: child.kill()
    shutil.rmtree(d, ignore_errors=True)
