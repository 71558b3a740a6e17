#!/usr/bin/env python3
"""run.py NODES SKIP ROUNDS CASE...  Gives each case a second in turn under the load of a pool, after SKIP seconds of it.
A case is name=value,... One that ends in ! prints its stages, as mean/median/p99 in units of 10 µs."""
import ctypes, glob, math, mmap, os, random, re, struct, subprocess as sp, sys, threading, time
SW = 'rest early inline direct spin reads yield nospare long first b c d e'.split()
n, skip, rounds = map(int, sys.argv[1:4]); cases = sys.argv[4:]
path = os.environ['TRACE_FILE'] = f'/dev/shm/pool-{os.getpid()}'
open(path, 'wb').write(bytes(8 << 20))
mm = mmap.mmap(os.open(path, os.O_RDWR), 0); M = memoryview(mm).cast('q')
load = os.environ.get('LOAD', '--flat-out --connections 256')
b = sp.Popen(['tools/drills/small-nodes.sh', str(n), f'{load} --warm-up 0 --seconds {int(skip + rounds * len(cases) * 1.02 + 2)}'], stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[n:])
def rd(p):
    try: return open(p).read()
    except OSError: return ''
for line in b.stdout:
    if line.startswith('1 s '): break
pids = [p for p in rd(f'/proc/{b.pid}/task/{b.pid}/children').split() if '\0node\0' in rd(f'/proc/{p}/cmdline')]
rest = []; reader = threading.Thread(target=lambda: rest.extend(b.stdout)); reader.start()
libc = ctypes.CDLL(None)
def setup(case):
    """loop, disk and c2 are the threads' slices in µs, idle=1 gives the optimizing compiler SCHED_IDLE, and nice is its niceness."""
    g = {k: int(v) for k, v in (kv.split('=') for kv in case.strip('!').split(',') if '=' in kv)}
    for i, s in enumerate(SW): M[i] = g.get(s, 0)
    for t in (t for p in pids for t in glob.glob(f'/proc/{p}/task/*')):
        a = {'loop': (0, 0, g.get('loop', 0)), 'disk': (0, 0, g.get('disk', 0)), 'C2 C': (5 * g.get('idle', 0), g.get('nice', 5), g.get('c2', 0))}.get(rd(t + '/comm')[:4])
        if a: libc.syscall(314, int(t.split('/')[-1]), struct.pack('IIQiIQQQ', 48, a[0], 0, a[1], 0, a[2] * 1000, 0, 0), 0)
def stage(H, h):
    c = H[h * 2048:(h + 1) * 2048]; total = sum(c) or 1; s = 0; q = []
    for i, x in enumerate(c):
        s += x
        while len(q) < 2 and s >= total * (.5, .99)[len(q)]: q.append(2 * i + 1)
    return '/'.join(map(str, [sum(x * (2 * i + 1) for i, x in enumerate(c)) // total] + q))
def cpu(): return sum(sum(map(int, rd(f'/proc/{p}/stat').split()[13:15])) for p in pids)
setup(os.environ.get('WARM', '')); time.sleep(skip)
res = {c: [] for c in cases}; raw = {c: [] for c in cases}
for r in range(rounds):
    for c in random.sample(cases, len(cases)):
        t0 = time.time(); setup(c); time.sleep(.1); c0 = cpu(); mm[4 << 20:9 << 19] = bytes(1 << 19); t1 = time.time(); time.sleep(max(.3, t0 + 1 - t1))
        h = bytes(mm[4 << 20:9 << 19]); dt = time.time() - t1
        res[c].append((sum(memoryview(h).cast('q')[:2048]) / dt / 2.05, (cpu() - c0) / dt / n)); raw[c].append((h, dt))
b.wait(); reader.join(); os.remove(path)
print('thousands a second in each round; busy %')
for c in cases:
    print(c, *(f'{x[0] / 1000:.1f}' for x in res[c]), f'x{math.exp(sum(math.log(max(1, x[0]) / max(1, y[0])) for x, y in zip(res[c], res[cases[0]])) / rounds):.2f} {res[c][-1][1]:.0f}%')
    if c[-1] != '!': continue
    last = raw[c][-2:]; H = [sum(x) for x in zip(*(memoryview(h).cast('q') for h, _ in last))]; dt = sum(x[1] for x in last)
    for name, hs in dict(node=[0], write=[16, 17, 18, 19], read=[20, 21, 22, 23], leader=[3, 4, 5, 6, 13], follower=[7, 9, 10, 11, 12], disk=[26, 27, 28]).items(): print(' ', name, *(stage(H, h) for h in hs))
    print('  a second:', *(f'{k} {sum(H[h * 2048:(h + 1) * 2048]) / dt:.0f}' for k, h in dict(entries=13, rounds=25, fsyncs=27, turns=29, packets=30).items()))
print(*(l.strip()[-14:] for l in rest if re.match('checked every|MISMATCH|GAVE', l)))
