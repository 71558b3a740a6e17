#!/usr/bin/env python3
"""Prints the call tree of collapsed stacks, in percent, with payledger's frames alone.

    tree.py STACK_PATTERN LEAST_PERCENT FILE...

The pattern `leader` picks the threads that answer log entries, and `follower` the other threads that apply them.
"""
import collections, re, sys

pattern, least = sys.argv[1], float(sys.argv[2])
stacks = [(file, *line.rsplit(' ', 1)) for file in sys.argv[3:] for line in open(file)]
if pattern in ('leader', 'follower'):
    def threads(mark):
        seen = collections.Counter()
        for file, stack, count in stacks: seen[file, stack.split(';')[0]] += int(count) * (mark in stack)
        return {thread for thread, count in seen.items() if count > 10}
    leaders = threads('ReadAhead.propose')
    chosen = leaders if pattern == 'leader' else threads('Machine.apply') - leaders
    stacks = [s for s in stacks if (s[0], s[1].split(';')[0]) in chosen]
else:
    stacks = [s for s in stacks if re.search(pattern, s[1])]


class Node:
    def __init__(self): self.count, self.children = 0, collections.defaultdict(Node)


root = Node()
for _, stack, count in stacks:
    frames = stack.split(';')
    own = [f.rsplit('/', 1)[-1] for f in frames if 'payledger' in f and '$$Lambda' not in f and 'lambda$' not in f]
    for entry in ('Machine.apply', 'Prefetcher.prefetch', 'Answerer.', 'ReplyAttester$Hashing'):
        at = next((i for i, f in enumerate(own) if entry in f), None)
        if at is not None: own = own[at:]; break
    if not own: own = [re.sub(r'[-#\d ]|tid=', '', frames[0])]
    if any(f.endswith('_[k]') for f in frames): own.append('kernel')
    node = root
    for frame in [None, *own]:
        node = node.children[frame] if frame else node
        node.count += int(count)


def show(name, node, depth):
    children = sorted(((n, c) for n, c in node.children.items() if 100 * c.count / root.count >= least), key=lambda c: -c[1].count)
    if depth and len(children) == 1 and children[0][1].count > 0.85 * node.count:
        return show(name.split('>')[0] + '>' + children[0][0], children[0][1], depth)
    print(f"{' ' * depth}{100 * node.count / root.count:.1f} {name}")
    for child in children: show(*child, depth + 1)


show(f'{pattern}: {root.count} samples', root, 0)
