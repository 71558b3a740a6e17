# The fault test on the way to 0.7.0

## The problem

`payledger chaos` had not passed since 0.6.0. [Three runs on four cores](bugs/one-fault-outlasts-the-next.md) failed the check that nine payments in ten are answered within 3 s, for no known reason.

## The runs on ten cores

The clients and all nodes shared ten cores of a machine whose other 22 were overloaded. The test's limits, timing and load were unchanged, and a fault begins without waiting for new copies to be compared.
**Every check of money and answers that ran passed.**

| Options | Code | Outcome |
|---|---|---|
| The defaults, which drew seed 71453251359 | Before the changes below | **Failed.** In time were 11,650 of 19,371 in `greedy-readers`, and 30 of 19,231 in `long-outage`. A profiler ran for two spells of 10 s |
| `--seed 71453251359 --shards 8 --faults kill-all,long-outage --seconds 0` | 0.6.0 | Stopped by us, since it drew the faults in the other order |
| The same with `--faults long-outage,kill-all` | 0.6.0, with its own test | Passed. The longest wait was 20 s |
| The same | Before the changes | **Failed**, with 16,594 of 19,245 in time. The longest wait was 24 s |
| `--evict --seed 10000731905` | With the first change | **Failed**, since its last `restore` took over 90 s. Both limits that it used to miss were kept. A profiler ran twice, and a build beside its last steps |
| `--seed 2034650786` | With all three | **Failed**, with 5,888 of 8,541 in time in `archive-down`. `long-outage` and `greedy-readers` passed |
| `--evict --seed 10000731905` | With all three | **Passed.** The last growth took 97 of its 120 s, and the longest wait beside greedy readers was 3.0 s |

A run takes 17 to 20 minutes there.

## The release's runs

The clients and nodes then had sixteen cores to themselves, which were 60 to 85% busy when we looked. The machine's other sixteen were overloaded. The test was unchanged, and each new seed is the one that it drew.
These are all the runs, in order. **Each passed at the first try.**

| Options | Seed | Code | Payments answered | Longest wait, s |
|---|---|---|---|---|
| The defaults | 71640144741 | 19aede19 | 607,402 | 19.4 |
| `--evict` | 70913952785 | 19aede19 | 546,077 | 35.9 |
| `--seed` | 2034650786 | 19aede19 | 594,586 | 20.8 |
| The defaults | 71177729473 | 19aede19 | 679,641 | 22.5 |
| `--evict` | 71220947513 | 19aede19 | 671,904 | 20.8 |
| The defaults | 71692434518 | 9d447c87 | 587,284 | 16.7 |
| `--evict` | 71346300143 | 9d447c87 | 605,928 | 26.8 |

More cores made the difference, and no fix did. Seed 71453251359, which failed on ten cores, was not run again.

## The cause of the failures on ten cores

Each timed fault that failed began within two seconds of the recovery from one that had stopped every shard, for about 10 to 16 s. The load is about 4,200 requests a second. Three nodes that had just started answered 4,000 to 8,500 with the cores 95% busy,
so new payments stood in the clients' queue behind the backlog. Faults that came close together added up to a wait of 63 s. The optimizing compilers took a quarter to a third of the cores, and the loops waited for a core twice as long as they ran.

## Is it a regression?

In part. Three new nodes with eight shards were offered 2.5 times the test's load. These are the thousands of requests that they answered in 30 s. The runs of a row followed one another, and the machine's other load changed between rows.

| This release | 0.6.0 | This release, altered |
|---|---|---|
| 168, before the changes | 201 | 195 with less inlining, and 253 with only the quick compiler |
| 163 | 210 | 169 if an entry did not wait for [its commit to be recorded](recording-commits.md) |
| 220 | 295 | 256, likewise |
| 218, under a profiler | 239 | |

So cold, full nodes answer 9 to 25% fewer requests than those of 0.6.0. The wait for the second fsync explains up to half of that. The two profiles differ in no other one place: applying commands, where the new rules of money are, has 1.3% more of all samples.
None of the three alterations is kept. The second fsync exposes a loss, and the compiler's options would cost every warm node its top speed.

## What changed

| Change | Before | After |
|---|---|---|
| A copy of a shard reads the old rules of holds only if it needs them | 0.9 to 5% of the nodes' samples | Under 0.1% |
| The search for the marks of an evicted statement begins at the first mark, and not in 1970 | 9% of the samples, late in a run with `--evict` | Not measured alone |
| [A restore fetches shards side by side](bugs/restore-replays-shards-in-turn.md) | About 135 s | 28 s |

These do not close the gap. **On ten cores, a seed still fails if a timed fault directly follows a stop of all shards.** No test in the suite shows that, since it is a matter of speed.

## Wrong guesses

- Thaws were blamed for the waits with `--evict`. They were under 1% of a profile, and long statements were about a seventh.
- The disk: an fsync took 0.1 ms by the median during a run.
