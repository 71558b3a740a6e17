# A forced quorum committed last entries whose retries a new shard had paid

**Found by** the fixer of the simulations, a model, by looking for more of [this kind](deposed-leader-pays-beside-retry.md).

**How it showed.** A leader that is cut off logs a request that takes one step. The others give its slot away, and the retry is paid on the new shard. They are then lost, and the old leader
is forced. There were three forms: an account got its opening balance twice, a leader that had been replaced before the growth paid an order twice, and at version 4 such an order's key paid again when it was resent.

**Cause.** Forcing committed the survivor's whole log before any other shard had been asked.

**Fix.** The survivor asks first. It needs no new rule, so it holds at cluster version 4 too.

- It applies the entries that it does not know to be committed to a copy of its shard, and notes the transactions that took one step (`TailRehearsal`).
- If the map says that the slot of such a key, payer or account may have left, it puts up a fence on each later shard and asks them (`TailCheck`).
- A committed entry left its claim or account in the slot, with its exact time, and no other shard has a result for its key. The first entry that fails this was never committed, so the log is cut there, and what is cut is set aside.

Only later shards are asked, so shards that are forced together do not wait for each other.

**Tests.** `ReplacedSurvivorTest`, on whole nodes, pays twice without the check, and loses an acknowledged payment if every doubtful entry is cut. `ForcedTailTest` has each form.
`ForcedQuorumTest.aSurvivorKeepsAllOfItsLastEntriesThatWereCommitted` tries it on random stories.

**Cost.** Nothing on a payment's path, or in a cluster that never grew. Otherwise the order may wait for the later shards' leaders, and for a search of their results since the survivor's log ended.
At first it [cut some committed entries too](tail-check-cuts-committed-entry.md).

**What failed.** A survivor that was leaving at first asked every later shard, founded or not, since it is not told of foundings. A tester, a model, showed that the last copy of shard 0 then waited for a shard that only
shard 0 could found. The survivor now takes the map of a node that was staying, and asks the shards that are founded in it (`ForcedMapTest.aLeavingSurvivorsLastEntriesWaitForNoShardThatWasNeverFounded`). If no such node runs, it still waits.

**What was turned down.** Cutting every doubtful entry loses acknowledged writes. Waiting for every replica before each handover would stall a growth while one is down, and would not cover a replaced one.
