#!/usr/bin/env python3
"""turns.py many|one 'BENCH OPTIONS :: WARM_SECONDS ROUNDS CASE...' ...

Starts three nodes, of `up` or with one core each. Under each load it gives every case two seconds in turn, and prints the second
one's median and p99 in ms, the nodes' CPU for a payment in us, and the mean of each timed stage in us. A case is its switches.
"""
import collections, glob, json, os, re, shutil, signal, subprocess as sp, sys, tempfile, time, urllib.request
top = tempfile.mkdtemp(dir='.'); d = top + '/c'; port = int(os.environ.get('PORT', 7400))
os.environ['OUT'] = os.path.abspath(top); file = os.environ['SWITCHES'] = os.path.abspath(top + '/switch')
log = open(top + '/log', 'w'); children = []; pin = []; generator = os.environ.get('GENERATOR', '-XX:-UseZGC -XX:+UseParallelGC -Xms8g -Xmx16g -Xmn6g')
signal.signal(signal.SIGTERM, lambda *_: sys.exit('ended by a signal'))

def switch(case):
    with open(file + '.new', 'w') as f: f.write(case)
    os.rename(file + '.new', file)

def stages():
    sums = collections.defaultdict(lambda: [0, 0])
    for path in glob.glob(top + '/trace-*'):
        for on, name, count, total in (l.split() for l in open(path) if len(l.split()) == 4):
            sums[on, name][0] += int(count); sums[on, name][1] += int(total)
        os.remove(path)
    return lambda case: [sums[case + 't', n][1] // max(1, sums[case + 't', n][0]) // 1000 for n in 'queue secure apply confirm wake sync witn back open load wR wC'.split()]

def load(spec):
    options, (warm, rounds, *cases) = (part.split() for part in spec.split('::'))
    turns = [c for r in range(int(rounds)) for c in (cases if r % 2 == 0 else cases[::-1])]
    switch(cases[-1].strip('-') + 'tx')
    bench = sp.Popen([*pin, './payledger', 'bench', '--dir', d, '--client', '--customers', '100000', '--merchants', '5000', *options, '--warm-up', warm,
                      '--seconds', str(2 * len(turns) + 2)], stdout=sp.PIPE, stderr=sp.STDOUT, text=True, env=dict(os.environ, PAYLEDGER_JAVA_OPTS=generator))
    children.append(bench)
    cpu = lambda: sum(sum(map(int, open(f'/proc/{p}/stat').read().split()[13:15])) for p in pids) * 1e4
    seen, before, last = collections.defaultdict(list), 0, ''
    for line in bench.stdout:
        words = line.replace(',', '').split(); last = line
        if words[1:2] != ['s'] or not words[0].isdigit() or int(words[0]) % 2: before = cpu(); continue
        turn = int(words[0]) // 2 - 1
        if 0 < turn <= len(turns): seen[turns[turn - 1]].append((words[words.index('p50') + 1], words[words.index('p99') + 1], (cpu() - before) / max(1, int(words[2]))))
        if turn >= 0: switch(turns[turn].strip('-') + 't' if turn < len(turns) else 'x')
    print('#', *options, 'FAILED ' + last[:99] if bench.wait() else 'checked', round(time.time() - began), flush=True)
    of = stages()
    for case, rows in seen.items():
        print(case, '/'.join(r[0] for r in rows), '/'.join(r[1].split('.')[0] for r in rows), round(sum(r[2] for r in rows) / len(rows)), '|', *of(case.strip('-')), flush=True)

try:
    began = time.time(); switch('')
    if sys.argv[1] == 'one':
        cores = sorted(os.sched_getaffinity(0)); pin = ['taskset', '-c', ','.join(map(str, cores[3:]))]
        sp.run(['./payledger', 'init', '--dir', d, '--no-tls', '--archive', os.path.abspath(top) + '/archive', *[f'127.0.0.1:{port + 2 * n}' for n in range(3)]], stdout=log, check=True)
        children += [sp.Popen(['taskset', '-c', str(cores[n]), './payledger', 'node', '--dir', f'{d}/node-{n}'], stdout=log, stderr=log,
                              env=dict(os.environ, PAYLEDGER_JAVA_OPTS='-XX:ActiveProcessorCount=1 -Xms2g -Xmx2g')) for n in range(3)]
        pids = [c.pid for c in children]
        for url in json.load(open(d + '/cluster.json'))['urls']:
            for _ in range(300):
                try: urllib.request.urlopen(url + '/health', timeout=5); break
                except OSError: time.sleep(.2)
    else:
        children.append(sp.Popen(['./payledger', 'up', '--dir', d, '--port', str(port)], stdout=log, stderr=log))
        while 'ready' not in open(top + '/log').read(): assert children[0].poll() is None; time.sleep(.2)
        pids = [int(open(p).read()) for p in glob.glob(d + '/node-*/pid')]
    for spec in sys.argv[2:]: load(spec)
finally:
    for child in children: child.terminate()
    for child in children: child.wait()
    shutil.rmtree(top)
