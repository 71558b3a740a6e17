#!/usr/bin/env python3
"""run.py WARM_RATE WARM_SECONDS ROUNDS CASE...  Gives each case two seconds in turn, and prints the second one's medians."""
import collections, glob, os, re, shutil, subprocess as sp, sys, tempfile, time
warm, seconds, rounds, *cases = sys.argv[1:]
top = tempfile.mkdtemp(dir='.'); d = top + '/c'
switch = os.environ['TRIAL'] = os.path.abspath(top + '/switch')
up = sp.Popen(f'exec ./payledger up --dir {d} --port {os.environ.get("PORT", 7400)} >{top}/log 2>&1', shell=True)
try:
    time.sleep(1)
    while 'ready' not in open(top + '/log').read(): assert up.poll() is None; time.sleep(.2)
    pids = [int(open(p).read()) for p in glob.glob(d + '/node-*/pid')]
    cpu = lambda: sum(sum(map(int, open(f'/proc/{p}/stat').read().split()[13:15])) for p in pids) * 1e4
    length = 2 * int(rounds) * len(cases)
    sp.run(f"./payledger bench --dir {d} --client --customers 100000 --merchants 5000 --rate {warm} --warm-up {seconds} --seconds 1", shell=True, capture_output=True)
    bench = sp.Popen(f'./payledger bench --dir {d} --client --customers 100000 --merchants 5000 --rate {os.environ.get("RATE", 25000)} --warm-up 6 --seconds {length}', shell=True, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    seen, step, before = collections.defaultdict(list), 0, 0
    for line in bench.stdout:
        words = line.replace(',', '').split()
        if words[1:2] != ['s']:
            if 'mismatch' in line: print(line, end='')
            continue
        second = int(words[0]); step += second == 1
        if step < 1 or second > length: continue
        if second % 2 == 0:
            seen[cases[(second // 2 - 1) % len(cases)]].append(f'{words[words.index("p50") + 1]}/{(cpu() - before) / int(words[2]):.0f}')
            open(switch, 'w').write(cases[second // 2 % len(cases)])
        before = cpu()
    for case in cases: print(case, *seen[case])
    lines = [l for p in glob.glob(d + '/node-0/log', recursive=True) for l in open(p, errors='ignore') if l.startswith('PACE')]
    print(*sorted({l.split()[1]: re.sub('PACE |load |waiting |EPLICAS|ALLERS', '', l.strip()) for l in lines}.values()), sep='; ')
finally:
    up.terminate(); up.wait(); shutil.rmtree(top)
