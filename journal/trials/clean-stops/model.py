"""Searches every history, at small bounds, for one in which a rule about clean stops loses a payment.

Run it with `python3 model.py`. Replica 0 is the one whose disk or machine may be put back, once. Any majority of the
replicas that run may commit, which stands for every partition. Elections and benching are left out.
"""
from collections import deque
from itertools import combinations
from typing import Iterator, NamedTuple, Optional

FRESH, MINUTE, OLD = range(3)  # Under 5 s, under a minute, and older.
MOST_ENTRIES = 2
MOST_TOKENS = 2


class Disk(NamedTuple):
    log: int = 0
    mark: Optional[int] = None  # The age of a clean stop's mark, which a start deletes.
    token: int = 0  # What the replica told its peers at that stop. No two stops have the same.


class Witness(NamedTuple):
    log: int
    age: int
    clean: bool


class Replica(NamedTuple):
    up: bool = True
    sure: bool = True
    disk: Disk = Disk()
    witness: Optional[Witness] = Witness(0, FRESH, False)
    vouches: int = 0  # In memory: the token of a stop of replica 0, which has not been heard of since.


class State(NamedTuple):
    replicas: tuple[Replica, ...]
    committed: int = 0
    tokens: int = 0
    snapshot: Optional[Replica] = None
    restored: bool = False
    forced: bool = False  # The last replica has been forced, and serves alone.


Step = tuple[str, Optional[State]]  # No state means that a promise is broken.


def changed(state: State, node: int, replica: Replica) -> State:
    return state._replace(replicas=state.replicas[:node] + (replica,) + state.replicas[node + 1:])


def aged(replica: Replica, least: int) -> Replica:
    if replica.up:
        return replica
    mark, witness = replica.disk.mark, replica.witness
    return replica._replace(disk=replica.disk._replace(mark=None if mark is None else max(mark, least)),
                            witness=witness and witness._replace(age=max(witness.age, least)))


def later(state: State, least: int) -> State:
    snapshot = state.snapshot and aged(state.snapshot, least)
    return state._replace(replicas=tuple(aged(each, least) for each in state.replicas), snapshot=snapshot)


def commits(state: State) -> Iterator[Step]:
    size = len(state.replicas)
    running = [node for node, each in enumerate(state.replicas[:size - state.forced]) if each.up]
    sure = [node for node in running if state.replicas[node].sure]
    for quorum in [*combinations(sure, size // 2 + 1), *combinations(running, size)]:
        if state.forced:
            yield f"{quorum} serve beside the forced survivor", None
        elif max(state.replicas[node].disk.log for node in quorum) < state.committed:
            yield f"{quorum} serve without a payment", None
        elif state.committed < MOST_ENTRIES:
            log = state.committed + 1
            # A replica that is unsure becomes sure once it has an entry that the others have committed.
            for members in {quorum, *(tuple(sorted({*quorum, node})) for node in running if node not in sure)}:
                after = state._replace(committed=log)
                for node in members:
                    vouches = 0 if 0 in members else state.replicas[node].vouches
                    after = changed(after, node, Replica(True, True, Disk(log), Witness(log, FRESH, False), vouches))
                yield f"{members} commit", after


def stops(rule: str, state: State, node: int) -> Iterator[Step]:
    own = state.replicas[node]
    witness = own.witness and own.witness._replace(clean=True)
    mark = FRESH if own.sure and rule.startswith("volume") else None
    stopped = changed(state, node, Replica(False, False, Disk(own.disk.log, mark),
                                           None if rule == "one peer alone" and node == 0 else witness))
    peers = [peer for peer, each in enumerate(state.replicas) if peer and each.up] if own.sure and node == 0 else []
    choices = [peers] if rule == "every peer" else [[peer] for peer in peers] if rule.startswith("one peer") else []
    token = state.tokens + 1
    for holders in (choices if token <= MOST_TOKENS else []) or [[]]:
        after = stopped
        for peer in holders:
            after = changed(after, peer, after.replicas[peer]._replace(vouches=token))._replace(tokens=token)
            after = changed(after, 0, after.replicas[0]._replace(disk=Disk(own.disk.log, token=token)))
        yield f"{node} stops" + (f" and tells {holders}" if holders else ""), after


def starts(rule: str, state: State, node: int) -> Iterator[Step]:
    own = state.replicas[node]
    witness, mark = own.witness, own.disk.mark

    def started(sure: bool, before: State) -> State:
        log = own.disk.log
        return changed(before, node, Replica(True, sure, Disk(log), Witness(log, FRESH, False) if sure else None))

    is_old = witness is not None and witness.log > own.disk.log
    matches = witness is not None and witness.log == own.disk.log
    sure = not is_old and (
        (matches and witness is not None and (witness.age == FRESH or (rule == "host, any age" and witness.clean)))
        or (rule == "volume" and mark is not None) or (rule == "volume, for a minute" and mark in (FRESH, MINUTE)))
    yield f"{node} starts {'sure' if sure else 'unsure'}", started(sure, state)
    for peer, other in enumerate(state.replicas):
        if node == 0 and not is_old and other.sure and other.vouches == own.disk.token != 0:
            yield f"0 starts on the word of {peer}", started(True, changed(state, peer, other._replace(vouches=0)))


def steps(rule: str, state: State, forces: bool) -> Iterator[Step]:
    yield from commits(state)
    yield "5 s pass", later(state, MINUTE)
    yield "a minute passes", later(state, OLD)
    # With five replicas, only the first stops, which keeps the search small.
    for node in range(3 if len(state.replicas) == 3 else 1):
        yield from (stops if state.replicas[node].up else starts)(rule, state, node)
    own, snapshot = state.replicas[0], state.snapshot
    if not own.up:
        yield "0 moves to another host", changed(state, 0, own._replace(witness=None))
    if forces:
        if not state.forced and [each.up for each in state.replicas] == [False, False, True]:
            yield "2 is forced, which takes over 5 s", later(state, MINUTE)._replace(forced=True)
    elif snapshot is None:
        if not state.restored:
            yield "0 is snapshotted", state._replace(snapshot=own._replace(up=False, sure=False))
    elif not own.up:
        restored = state._replace(snapshot=None, restored=True)
        yield "0's disk is put back", changed(restored, 0, own._replace(disk=snapshot.disk))
        # The fault model already excludes a machine that is put back with its memory within 5 s.
        if snapshot.witness is None or snapshot.witness.age > FRESH:
            yield "0's machine is put back", changed(restored, 0, snapshot)


def search(rule: str, size: int, forces: bool) -> str:
    first = State((Replica(),) * size)
    paths: dict[State, tuple[str, ...]] = {first: ()}
    queue = deque([first])
    while queue:
        state = queue.popleft()
        for name, after in steps(rule, state, forces):
            if after is None:
                return "UNSAFE: " + "; ".join(paths[state] + (name,))
            if after not in paths:
                paths[after] = paths[state] + (name,)
                queue.append(after)
    return f"safe in all {len(paths)} states"


if __name__ == "__main__":
    for rule in ("host, for 5 s", "volume", "volume, for a minute", "host, any age", "every peer", "one peer",
                 "one peer alone"):
        print(rule)
        for title, size, forces in (("3, restore", 3, False), ("5, restore", 5, False), ("3, forced", 3, True)):
            print(f"  {title}: {search(rule, size, forces)}", flush=True)
