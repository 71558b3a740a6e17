# Why the fault test's backlogs drain slowly

## Problem

After `empty-disk-behind`, three nodes on 12 cores drained a backlog at about 7,000 requests a second, while 4,200 were offered. A benchmark gets many times that from the same cores, so we expected one
bad cause, such as a storm of retries. **We found none, and the drain is no faster than it was.**

Every figure is from one run, on 12 cores of a 32-core machine whose other cores were overloaded. Like runs differed by about a tenth.

## Where the time goes

The test's client has at most 1,536 requests in flight, four to a connection, and answers come in order. So its rate is that number divided by the mean wait. A request of one step took at least 45 ms in the backlog, and the mean was about 180,
since a contended transfer or a Stripe event takes many steps and holds up those behind it. Each step passes between many threads, the test's proxies among them, and those wait for a core about as long as they run.

| Of the 12 cores, in the first ten seconds | Share |
|---|---|
| The two compilers | 31% |
| The loops, of which none was over half busy | 28% |
| Workers that read ahead, answer pages and write the log | 13% |
| The test's client and proxies | 9% |
| Flushes, the audit and collections | 7% |
| Idle | 12% |

The loops' profile is flat. An eighth of their samples were in the interpreter, and a fifth in the quick compiler's code. Under 1% of requests timed out.
Warm nodes that had been paused for as long drained at only 13,000 to 14,000 a second. So being cold costs about two fifths, and the rest is this load's price.

## Options

Each row is a short run of the same fault, with six shards. The wait is the 90th percentile of the payments that fell due in the 8 s after the nodes were healthy.

| The nodes have | Outage, s | Requests a second, in the first three spans of 2 s | Wait, s |
|---|---|---|---|
| Nothing changed | 10.0, 10.1 | 4,000, 7,400, 9,700; 4,700, 6,700, 9,500 | 2.6, 2.9 |
| The idle scheduling class for their low-priority threads | 9.5 | 4,700, 7,600, 8,200 | 2.7 |
| The batch class and longer slices for those | 9.9 | 3,500, 5,200, 9,100 | 3.0 |
| Two loops each, not four | 10.0 | 4,600, 7,500, 8,500 | 2.8 |
| One loop | 9.7 | 3,400, 5,700, 8,700 | 2.8 |
| The default interval between checkpoints | 9.3 | 2,700, 7,900, 9,900 | Not comparable, since they were healthy 2 s later |
| Less profiling while the optimizing compiler is behind | 10.4 | 4,200, 6,900, 7,600 | 3.2 |
| Only the quick compiler, in the client too | 9.2 | 5,700, 8,700, 11,000 | 2.1 |
| An archive of classes | 8.5 | 5,500, 8,500, 8,000 | 2.1 |

Only the last two help. The quick compiler alone cannot carry the peak. A node that the launcher starts already has [an archive](warming-up.md#an-archive-of-classes), and only those of `up` and the fault test lack one.
Giving them one needs a second copy of the launcher's rules, and would gain a real cluster nothing, so it was not built.

## What changed

The profile of a start showed that a replica loaded its accounts twice: from its store's own last state, and again from its checkpoint. It now opens at the checkpoint. One load of about 100,000 accounts takes 0.3 s of a cold core,
which is too little for the drills to show, and grows with the accounts.

One run of `all-killed` with that change, under a profiler, answered after 8.3 s and had not cleared when its load ended after 40 s. The compilers had 41% of the first six seconds, and the three replays took 3.1 to 5.7 s.
A shorter replay needs still more checkpoints, whose cost to the tail has not been measured, so [those goals](hardships.md) stay missed.

## Growth

Adding three shards to six took 43 moves and 31 s, or 63 and 79 s with `--evict`, and adding one took 5 to 25 s. The moves run one after another, each with a few dozen steps in turn, and a step took about 15 ms.
So growth passes the test's 120 s once a step takes four times as long, as it does in a backlog. Both runs that gave up on it shared their cores. We did not repeat them.

## A flaw in the test's load

The readers of `BackOffice` never take a snapshot, so they have no time to start from. Their trial balances have no period, and their statements go through an account's whole history, as little as five rows at a time.
Several of these run at once by the end, and the last took 76 and 78 s to finish after the traffic had stopped, where all together may take 90. Their reads were about 1% of the nodes' samples halfway through a run, so they are an unlikely cause of slow growth without eviction. With it, dozens were still running at the end, and we did not measure their cost.
With `--evict` a page took 100 ms, and the run failed. [Fewer reads for a page](bugs/statement-slow-in-tiny-pages.md) did not cure that, so the test now reads what is left in full pages once the traffic has stopped.
The traffic itself is unchanged, so only the simulations check a trial balance's period.

## Wrong guesses

- Retries and admission: hardly anything was refused or sent twice.
- The rehearsal and the making of the archive: the test's nodes do neither.
- Waits behind low-priority threads: the other threads mostly wait for one another.
- Fewer loops: one run gained a fifth, but the option had reached the test's client too, and it did not repeat.
