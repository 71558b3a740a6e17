# Refusing work under overload

## Problem

At three times capacity, useful throughput must hold and refusals must be quick. The first version bounded each queue by
bytes alone. Offered more than it could do (25,000 payments/s on a machine with other load), its waits grew past the 3 s at
which a gateway gives up on a frame. Work was then done for callers who had been sent away, and whole seconds completed
almost nothing. The 8 MB that an event loop could hold was about 9 s of work there, and would be a fraction of a second on a
fast machine, so no one size is right.

## Options

| option | why not |
|---|---|
| A smaller fixed bound | Refuses bursts that a large machine would serve at once. |
| Refuse when the shortest recent wait is long, as CoDel does | Health checks and reads of an idle shard keep the shortest wait short. |
| Hold what was finished in the last half second | From idle that is nothing, so any burst is refused; so is the backlog of a failover. |
| **The same, but only once it has been exceeded for half a second** | Chosen. |

Only the last was built. It needs no setting, and bounds the wait of what it lets in, whatever the machine and the mix. A
refusal comes before the body is parsed. One hot shard does not slow a loop enough to trip it, so a shard also refuses new
keys when its own backlog lasts, and serves second steps first, since their claims have been paid for.

## What it still misses

On a quiet machine at nearly three times capacity, useful throughput held and no election was triggered, but refusals were
not quick and recovery took 3 s. The node answers each 429 in under a millisecond. HTTP/1.1 answers in order, though, so on a
pipelined connection a refusal waits behind admitted work, and without pipelining the excess waits at the client, where the
node never sees it. A shorter window would cut that wait, but sinks to its floor whenever the base latency exceeds it; it has
not been tried.
