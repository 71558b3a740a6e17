# A rehearsal during a mending let a wrong row through

**Found by** a tester, a model, in the simulation.

**How it showed.** A replica with a stale or missing account was forced while requests kept coming. Over half a second after it had logged that it refuses what needs its wrong rows, it paid 400 from an
empty account in one run, and listed balances without the account in another. Those were 2 of 21 forced runs.

**Cause.** `Trials` rehearsed a frame on an earlier state than it then ran on. While the shard is mending, the rehearsal ends before it reads the account, and so passes. In both traces the entry that ends
the mending had been rehearsed a few milliseconds earlier, and was applied in between. Any other entry that changes which rows a frame reads may do the same.

**A second way.** An entry is applied before it is confirmed. So a write that was logged just as the second source died was applied from an unchecked row, on the leader and on its copy. Its answer was
withheld, but a retry got the stored result, and the payee's balance showed the money.

**Fix.** A sole source with a wrong row answers only from a state in which every outcome has been vouched for.

- `Rehearsals` runs the very entry on a copy of the very state, with nothing else in flight, and that entry is then logged unchanged. A read is rehearsed on a view of its own place in the log.
- `UnvouchedWrites` knows whether the state has a record or a refusal that no second source, clean check or rehearsal has vouched for. If it has, and a row is found wrong, every request is refused.
  [Log entries and checkpoints carry that fact](checkpoint-forgets-unvouched-writes.md).

| Other option | Why not |
|---|---|
| Refuse everything on any finding | It is the simplest, but one wrong row would stop every account even where nothing had used it |
| Count what the check in the background has found, once a follower is a copy | It misses a row that is not found yet, and an entry of a sound leader that then dies |
| Refuse only the retry | The payee's row agrees with the journal, and would still show the money |
| Find the bad record in the journal | Each kind of wrong row needs a rule of its own, and a refusal leaves no record |

**Cost.** Under load some write is nearly always unconfirmed when a replica comes to stand alone, so a wrong row then stops its whole shard, and a mending too. With no wrong row, nothing waits.

**Tests.** `UntriedRowsTest`, and `SoleFuzzTest`, which is the tester's fuzzer. It had given wrong answers in 3 of 85 seeds.
