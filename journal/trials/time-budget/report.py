#!/usr/bin/env python3
"""Prints what each machine did between two Unix times. Arguments: those times, and gzipped outputs of sample.py."""
import json
import sys
import zlib
from typing import Any

GROUPS = {'loop': 'loop', 'C1': 'jit', 'C2': 'jit', 'VM Thread': 'gc', 'backg': 'flush', 'audit': 'audit'}


def load(path: str) -> list[dict[str, Any]]:
    with open(path, 'rb') as file:
        lines = zlib.decompressobj(31).decompress(file.read()).decode().split('\n')[:-1]
    return [json.loads(line) for line in lines]


def main(start: float, end: float, paths: list[str]) -> None:
    print('machine  node  loop   jit    gc flush audit other tunnel  irq  disk steal  idle | loop queued, turns | packets in, out | KB in, out | writes')
    for path in paths:
        samples = [sample for sample in load(path) if start <= sample['time'] <= end]
        first, last = samples[0], samples[-1]
        seconds = last['time'] - first['time']
        user, nice, system, idle, disk, irq, soft, steal = [(b - a) / seconds for a, b in zip(first['cpu'], last['cpu'])]
        node = (sum(last['process']) - sum(first['process'])) / seconds
        threads = dict.fromkeys([*GROUPS.values(), 'other'], 0.0)
        queued = turns = 0.0
        for name in last['threads']:
            # A pool's sums fall when one of its threads ends.
            series = [sample['threads'].get(name, [0, 0, 0]) for sample in samples]
            ran, waited, count = [sum(max(0, b[i] - a[i]) for a, b in zip(series, series[1:])) / seconds for i in range(3)]
            group = next((group for part, group in GROUPS.items() if part in name), 'other')
            threads[group] += ran / 1e7
            if group == 'loop':
                queued, turns = waited / 1e7, count
        link = max(last['links'], key=lambda name: last['links'][name][0] * (name != 'lo'))
        received, packets_in, sent, packets_out = [(b - a) / seconds for a, b in zip(first['links'][link], last['links'][link])]
        shares = [node, *threads.values(), user + nice + system + irq + soft - node, soft, disk, steal, idle]
        print(f'{path.split("/")[-2]:7}' + ''.join(f'{share:6.1f}' for share in shares),
              f'| {queued:5.1f} {turns:6.0f} | {packets_in:5.0f} {packets_out:5.0f} | {received / 1000:5.0f} {sent / 1000:5.0f} | {(last["disk"][1] - first["disk"][1]) / seconds:4.0f}')


main(float(sys.argv[1]), float(sys.argv[2]), sys.argv[3:])
