# Ordinary events on disks that are two thirds full

**The question.** In 0.8.0, a node that needed a checkpoint never rejoined if its disk was 63% full. Do all the ordinary events now end, with no long stop and no wrong answer, on disks as full as
the manual allows, at ten million accounts as well as at one million? The large run needs five quiet cores for an hour and a half, and our own machine has none, so we borrowed one machine of sixteen cores.

**Every event ended, and only a loss of power stopped payments for over five seconds. Adding a shard filled a disk.** Slots have [since been made to wait for room](bugs/growth-fills-the-disks.md), and this was not run again after that.

## Method

Four nodes of 799fc38cb held one shard, each with one core and a heap of 1 GB, and no archive. Each node's data was on a file system in memory, which was resized before each event so that the fullest was two thirds full.
So no figure includes a real disk. The load was the mix at 2,000 a second, and a serial caller measured the longest time without payments. Each figure is one run. The host took up to a third of the cores, most of all
during the first three large events. The figures of 0.8.0 came from another machine, so they give only the order of size.

- **Small:** 1 million accounts and 3.8 million payments, 0.6 to 0.9 GB.
- **Large:** 10 million accounts and 50 million payments, 5.7 to 6.3 GB.

| Event | Small: total, s | No payments, s | Fullest | Large: total, s | No payments, s | Fullest |
|---|---|---|---|---|---|---|
| A follower returns after 90 s | 35 | 0.3 | 69% | 44 | 0.2 | 69% |
| A wiped follower copies, and is compared | 35 | 0.2 | 78% | 479 | 1.1 | 68% |
| The same, and the other follower dies for 30 s | 83 | 0.3 | 69% | 219 | 1.1 | 68% |
| The same, but the leader dies | 106 | 0.3 | 68% | Not run | | |
| A dead node's replica is rebuilt on a spare | 34 | 0.4 | 79% | 166 | 0.4 | 74% |
| A follower needs a checkpoint, which never ended in 0.8.0 | 56 | 0.7 | 95% | 192 | 0.8 | 73% |
| All nodes are killed and started | 13 | 7.6 | 67% | 21 | 13.5 | 67% |
| Backup | 43 | 0.6 | 69% | 211 | 4.8 | 69% |
| Restore of a copy, until its first payment | 29 | 0.6 | 69% | 106 | 3.5 | 67% |
| `verify` | 168 | 0.3 | 85% | Not finished | | |
| Adding a second shard, about 2.7 hours at the large size in 0.8.0 | 142 | 2.5 | **100%** | 390 | 0.7 | **100%** |

In the small growth, the new replica halted for lack of room, and came back by itself. Its longest pause of a slot was 1.6 s. In the large one no write failed, and the longest pause was 0.36 s.
That was 21 slots a second, where [the benchmark machine](faster-growth.md) gave under 5. We have not traced the difference.

All 17 runs of the mix on the small cluster checked their answers and balances, and the serial caller's 22,677 payments and its retries were right. No run of the mix on the large one failed.
