#!/usr/bin/env python3
"""Starts a new cluster from the checkout in the current directory, loads it, and says where its threads' time goes.

    measure.py [--one-core] [--shards N] [--jvm OPTIONS] [--port P] 'BENCH OPTIONS :: STEP STEP ...' ...

A step is a rate such as 240k, or `flat`. One that starts with _ only warms up. With /t it also gives each kind of thread's share of a
core, and with /p async-profiler (PROFILER names its library) writes collapsed stacks to OUT, which tree.py reads.
A line is: step, thousands taken, p50 and p99 in ms, and the nodes' CPU for a payment in us.
"""
import argparse, collections, glob, json, os, re, shutil, signal, subprocess as sp, sys, tempfile, time, urllib.request

p = argparse.ArgumentParser()
p.add_argument('--one-core', action='store_true')
p.add_argument('--shards')
p.add_argument('--jvm', default='')
p.add_argument('--port', type=int, default=7400)
p.add_argument('--generator', default='-XX:-UseZGC -XX:+UseParallelGC -XX:+UseTransparentHugePages -Xms8g -Xmx16g -Xmn6g')
p.add_argument('loads', nargs='+')
a = p.parse_args()
out = os.path.abspath(os.environ.get('OUT', '.'))
d = os.path.abspath(tempfile.mkdtemp(dir=os.environ.get('SCRATCH', '.'), prefix='.measure'))
children, pin = [], []


def start():
    global pids, pin
    shards = ['--shards', a.shards] if a.shards else []
    log = open(d + '/log', 'w')
    if not a.one_core:
        up = sp.Popen(['./payledger', 'up', '--dir', d + '/c', '--port', str(a.port), *shards], stdout=log, stderr=log,
                      env=dict(os.environ, JAVA_TOOL_OPTIONS=a.jvm) if a.jvm else None)
        children.append(up)
        while 'ready' not in open(d + '/log').read():
            if up.poll() is not None: sys.exit(open(d + '/log').read()[-600:])
            time.sleep(0.2)
        pids = [int(open(f).read()) for f in sorted(glob.glob(d + '/c/node-*/pid'))]
        return
    cores = sorted(os.sched_getaffinity(0))
    sp.run(['./payledger', 'init', '--dir', d + '/c', '--no-tls', '--archive', d + '/archive', *shards,
            *[f'127.0.0.1:{a.port + 2 * n}' for n in range(3)]], stdout=log, stderr=log, check=True)
    for n in range(3):
        children.append(sp.Popen(['taskset', '-c', str(cores[n]), './payledger', 'node', '--dir', f'{d}/c/node-{n}'], stdout=log, stderr=log,
                                 env=dict(os.environ, PAYLEDGER_JAVA_OPTS='-XX:ActiveProcessorCount=1 -Xms2g -Xmx2g ' + a.jvm)))
    pin = ['taskset', '-c', ','.join(map(str, cores[3:]))]
    pids = [c.pid for c in children]
    for url in json.load(open(d + '/c/cluster.json'))['urls']:
        for _ in range(400):
            try: urllib.request.urlopen(url + '/health', timeout=5); break
            except OSError: time.sleep(0.2)


def thread_times(generator):
    """Nanoseconds that each thread has run, and has waited for a core."""
    times = {}
    for owner, pid in [*enumerate(pids), ('g', generator)]:
        for task in glob.glob(f'/proc/{pid}/task/*'):
            try: times[owner, open(task + '/comm').read().strip(), task] = [int(x) for x in open(task + '/schedstat').read().split()[:2]]
            except OSError: pass
    disks = [line.split() for line in open('/proc/diskstats') if re.fullmatch(r'vd[a-z]|sd[a-z]|nvme\dn\d', line.split()[2])]
    return time.time(), times, [sum(int(disk[field]) for disk in disks) for field in (7, 9, 10, 18, 19)]


def shares(before, after):
    """For a node and the generator: cores in all, and then the percentages of the threads that used over 8% of one."""
    scale = 100 / 1e9 / (after[0] - before[0])
    text, waited = '', collections.Counter()
    for owner in [2, 1, 0, 'g']:
        kinds = collections.defaultdict(list)
        for key in sorted(after[1], key=lambda k: (len(k[1]), k[1])):
            if key[0] != owner: continue
            ran, wait = (new - old for new, old in zip(after[1][key], before[1].get(key, [0, 0])))
            kinds[re.sub(r'[-#\d ]', '', key[1])[:6]].append(ran * scale)
            waited[re.sub(r'[-#\d ]', '', key[1])[:6]] += wait * scale / 100
        if owner in (1, 2) and not a.one_core: continue
        text += f'\n {owner}: {sum(map(sum, kinds.values())) / 100:.1f}'
        for kind, each in kinds.items():
            if sum(each) > 8: text += f" {kind} " + (','.join(f'{x:.0f}' for x in each if x > 3) if max(each) > 25 else f'+{sum(each):.0f}')
    writes, sectors, write_ms, flushes, flush_ms = (new - old for new, old in zip(after[2], before[2]))
    return (text + '\n waiting for a core: ' + ' '.join(f'{kind} {cores:.1f}' for kind, cores in waited.most_common(4))
            + f'; disk {sectors / 2e3 / (after[0] - before[0]):.0f} MB/s, write {write_ms / max(1, writes):.1f} ms, flush {flush_ms / max(1, flushes):.1f} ms')


def profile(command):
    for job in [sp.Popen([os.environ['JAVA_HOME'] + '/bin/jcmd', '-J-XX:TieredStopAtLevel=1', str(pid), 'JVMTI.agent_load', os.environ['PROFILER'],
                          '"' + command.replace('NODE', str(n)) + '"'], stdout=sp.DEVNULL) for n, pid in enumerate(pids)]: job.wait()


def load(number, spec):
    options, steps = (part.split() for part in spec.split('::'))
    rates = [s.lstrip('_').split('/')[0] for s in steps]
    seconds = int(options[options.index('--seconds') + 1])
    rate = ['--flat-out'] if rates[0] == 'flat' else ['--rate', ','.join(r.replace('k', '000') for r in rates)]
    bench = sp.Popen([*pin, './payledger', 'bench', '--dir', d + '/c', '--pids', ','.join(map(str, pids)), *options, *rate],
                     stdout=sp.PIPE, stderr=sp.STDOUT, text=True, env=dict(os.environ, PAYLEDGER_JAVA_OPTS=a.generator))
    children.append(bench)
    i, extra, before, last = 0, '', None, ''
    for line in bench.stdout:
        last = line
        wanted = steps[i].partition('/')[2] if i < len(steps) else ''
        if line.startswith('1 s '):
            if 'p' in wanted: profile('start,event=cpu,interval=1ms,threads,jstackdepth=200')
            before = thread_times(bench.pid)
        elif line.startswith(f'{seconds - 1} s ') and before:
            if 't' in wanted: extra = shares(before, thread_times(bench.pid))
            if 'p' in wanted: profile(f'stop,collapsed,threads,file={out}/prof-{number}-NODE.txt')
            before = None
        elif i < len(steps) and (m := re.search(r': ([\d,]+) payments/s, p50 ([\d.]+) ms, p99 ([\d.]+) ms', line)):
            cpu = '/'.join(f'{float(x):.1f}' for x in re.findall(r'CPU ([\d.]+)', line))
            if not steps[i].startswith('_'):
                print(f"{steps[i]} {int(m[1].replace(',', '')) / 1000:.0f} {m[2]} {float(m[3]):.0f} {cpu}" + ' UNSENT' * ('never sent' in line) + extra, flush=True)
            i, extra = i + 1, ''
    if bench.wait(): print('FAILED', last.strip()[:150], flush=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit('ended by a signal'))
try:
    start()
    for number, spec in enumerate(a.loads): load(number, spec)
finally:
    for child in children: child.terminate()
    for child in children:
        try: child.wait(10)
        except sp.TimeoutExpired: child.kill()
    shutil.rmtree(d, ignore_errors=True)
