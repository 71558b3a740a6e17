# Refusing work under overload

These were the rules up to 0.3.0. [One rule](admission.md) has replaced them.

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
| **The same, but only once it has been exceeded for half a second** | Chosen, and still the outer bound. |

Only the last was built. It needs no setting, and bounds the wait of what it lets in, whatever the machine and the mix. A
refusal comes before the body is parsed. One hot shard does not slow a loop enough to trip it, so a shard also refuses new
keys when its own backlog lasts, and serves second steps first, since their claims have been paid for.

## Making refusals quick

That rule alone left refusals 3 s late. HTTP/1.1 answers in order, so a refusal waits behind the admitted requests on its
connection. With half a second of those, the clients' pipelines fill, and the excess waits in the clients, where the node never
sees it. It often refused nothing at all. The cure has two halves: a signal that sees the hidden queue, and a shorter queue.

Latency is no signal, since a slow disk or a failover raises it below capacity. How late the event loop runs a timer is one:
requests wait in their sockets just as long.

| Design | Result |
|---|---|
| A 100 ms queue once the old rule has refused | Steady waits of 0.1 s on one node, but the old rule took up to 3 s to trip, and the clients' backlog then took 10 s to clear |
| Let in only the first 10 ms of each turn of a loop whose turns are long (1038730, removed in 8b2c973) | Bounds no request's latency. On three one-core nodes, refusals took 1-4 s and 269,000 requests got no answer. Pauses and completions between turns kept switching it off |
| **A short queue while the timer is late and over a quarter is refused** | Chosen. It grows back as soon as either stops, so a long base latency cannot trap it |

The length was chosen on a quiet 32-core machine at 8b2c973, with one run each: three nodes on 3 cores, and beside them three on 6.
Each got 12 s at three times its own peak, as in `tools/drills/overload.sh`.

| Queue | Applied, of the peak | Refusals' p99 from the fourth second | Unanswered | Recovery |
|---|---|---|---|---|
| 500 ms, the old rule | 46%, 54% | 2.1-3.7 s | 509,000 and 1,475,000 | over 4 s |
| 100 ms | 48%, 59% | 0.17-0.83 s | 0 | 2 s |
| **50 ms** | 50%, 66% | 0.08-0.31 s | 0 | 1-2 s |
| 25 ms | 36%, 67% | 0.04-0.28 s | 0 | 1-2 s |

Two more runs at 50 ms, with other thresholds, gave 52% and 78% on 6 cores, so only large differences count. The 3-core cluster had
elections in two of the six runs, with the 500 ms and the 25 ms queue.

## What it still misses

No design reliably keeps 80% of the peak. If a refusal costs a share r of a payment, answering everything at three times the peak leaves
(1 - 3r) / (1 - r) of it, so r must be under 9%. In a profile, reading and answering a request took about 5 µs and a payment about
50 µs. Netty's parser and the write to the socket are most of that. The rest of the loss is probably smaller batches, and code that
is compiled again when refusals begin: throughput is often lowest in the first eight seconds. A parser of our own for refusals was
not tried.

A later profile of the flood had headers at 11% of the nodes' CPU, a third of that in checking their values, and writes to sockets at 11%.
Checking values for fewer characters would save about 3%, and was not worth a weaker guard against smuggled requests.
[Deeper inlining](collector.md#compiling) aims at the same loop. In three alternating runs of the drill, 0.2.0 applied 37,000-50,000
payments/s under the flood, which was 50-70% of its peaks, and 6faa44d 51,000-58,000. That commit has other changes too, among them
[fewer packets](fewer-packets.md), and their shares were not measured apart.

The earlier claim that throughput held came from comparing with the highest steady rate tried, which was below the peak, while the
excess waited in the clients.

## Memory

The rise from 1.1 to 3.8 GB was most likely heap being touched; that run was not repeated. Through 36 s of flood, a node's live heap
after full collections was 372, 276 and 340 MB, against 286 and 324 MB before and 366 MB after. It follows the store's flushes.

## Replays first

Only the key's shard knows that a request is a replay, and asking it would about double the cost of a refusal. So a node remembers
the keys that it has worked on itself, in 4 MB. A retry through another node is treated as new.

## Handshakes

On cold one-core nodes with TLS, 500 payments/s met waits of 20 s. Slow answers made the clients open connections, whose handshakes
ran on the event loop and slowed the answers further. With handshakes on a thread of their own, the longest wait was 2.5 s, and the
p99 was under 70 ms after 10 s. Each figure is one run.

On a machine busy with other work, three runs at 96a455a applied only 55%, 52% and 49% of peaks of 57,000 to 64,000/s, and one
at d071b3b 80% of 75,500/s. [Another entry](earlier-figures.md#behaviour-under-faults) has later runs on a quieter one.
