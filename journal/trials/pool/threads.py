#!/usr/bin/env python3
"""threads.py SECONDS [PID...]: prints the CPU of this machine's nodes, or of the given ones, by kind of thread.

Each cell is percent of a core on it / percent waiting for it / turns a second. With several nodes it is their mean.
The last line, which is about the whole machine, names the other processes that used it most.
"""
import collections
import glob
import re
import sys
import time


def read(path: str) -> str:
    try:
        with open(path, errors='replace') as file:
            return file.read()
    except OSError:
        return ''


def kind(task: str) -> str:
    return re.sub(r'[-#_/: 0-9]*$', '', read(task + '/comm').strip()).replace(' ', '_')


def threads() -> dict[str, list[int]]:
    tasks = [task for pid in pids for task in glob.glob(f'/proc/{pid}/task/*')]
    for task in tasks:
        kinds[task] = kind(task) or kinds.get(task, '')
    return {task: figures for task in tasks if (figures := [int(word) for word in read(task + '/schedstat').split()])}


def processes() -> dict[str, int]:
    return {path[6:]: sum(map(int, read(path + '/stat').rpartition(')')[2].split()[11:13])) for path in glob.glob('/proc/[0-9]*')}


def machine() -> list[int]:
    tcp = [line.split() for line in read('/proc/net/snmp').splitlines() if line.startswith('Tcp:')][1]
    writes = sum(int(line.split()[7]) for line in read('/proc/diskstats').splitlines() if re.fullmatch(r'[sv]d[a-z]|nvme\d+n\d+', line.split()[2]))
    return [int(word) for word in read('/proc/stat').split()[1:9]] + [int(tcp[10]), int(tcp[11]), int(tcp[5]), writes]


pids = sys.argv[2:] or [path.split('/')[2] for path in glob.glob('/proc/[0-9]*/cmdline') if 'tools.Main\0node\0' in read(path)]
kinds: dict[str, str] = {}
first, used, counters, began = threads(), processes(), machine(), time.time()
last = dict(first)
# Workers end after three idle seconds, and take their counters with them.
while time.time() - began < float(sys.argv[1]):
    time.sleep(min(2, float(sys.argv[1])))
    last.update(threads())
seconds = time.time() - began
used = {pid: (ticks - used.get(pid, 0)) / seconds for pid, ticks in processes().items()}
counters = [(after - before) / seconds for before, after in zip(counters, machine())]

sums: dict[str, list[float]] = collections.defaultdict(lambda: [0, 0, 0])
for task, figures in last.items():
    for i, unit in enumerate((1e7, 1e7, 1)):
        sums[kinds[task]][i] += (figures[i] - first.get(task, [0, 0, 0])[i]) / unit / seconds / len(pids)
cells = [f'{name} {on:.1f}/{waiting:.1f}/{turns:.0f}' for name, (on, waiting, turns) in sorted(sums.items(), key=lambda item: -item[1][0]) if on >= 0.05]
print(f'node {sum(used.get(pid, 0) for pid in pids) / max(1, len(pids)):.1f}%:', ', '.join(cells))
others: collections.Counter[str] = collections.Counter()
for pid, share in used.items():
    others[kind(f'/proc/{pid}')] += 0 if pid in pids else share
names = 'user nice system idle iowait irq softirq stolen packets_in packets_out dials disk_writes'.split()
print('machine:', ', '.join(f'{name} {value:.0f}' for name, value in zip(names, counters)) + ';', ', '.join(f'{name} {share:.1f}' for name, share in others.most_common(4)))
