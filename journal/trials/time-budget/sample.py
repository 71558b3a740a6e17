#!/usr/bin/env python3
"""Prints one line of JSON a second: this machine's counters, and those of its node's threads. Argument: the node's process id."""
import glob
import json
import sys
import time


def read(path: str) -> str:
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ''


def threads(pid: str) -> dict[str, list[int]]:
    """Nanoseconds on the core and waiting for it, and the number of turns, for each name of a thread."""
    found: dict[str, list[int]] = {}
    for task in glob.glob(f'/proc/{pid}/task/*'):
        figures = [int(word) for word in read(task + '/schedstat').split()] or [0, 0, 0]
        name = read(task + '/comm').strip().rstrip('0123456789-#')
        found[name] = [a + b for a, b in zip(found.get(name, [0, 0, 0]), figures)]
    return found


def sample(pid: str) -> dict[str, object]:
    tcp = [line.split() for line in read('/proc/net/snmp').splitlines() if line.startswith('Tcp:')][1]
    disks = [line.split() for line in read('/proc/diskstats').splitlines() if line.split()[2].startswith('vd')]
    process = read(f'/proc/{pid}/stat').rpartition(')')[2].split()
    return {
        'time': time.time(),
        'cpu': [int(word) for word in read('/proc/stat').split('\n')[0].split()[1:9]],
        'process': [int(word) for word in process[11:13]],
        'threads': threads(pid),
        'segments': [int(tcp[10]), int(tcp[11])],
        'links': {line.split(':')[0].strip(): [int(line.split(':')[1].split()[i]) for i in (0, 1, 8, 9)] for line in read('/proc/net/dev').splitlines()[2:]},
        'disk': [sum(int(disk[i]) for disk in disks) for i in (3, 7, 9, 12)],
    }


while read(f'/proc/{sys.argv[1]}/comm'):
    print(json.dumps(sample(sys.argv[1]), separators=(',', ':')), flush=True)
    time.sleep(1 - time.time() % 1)
