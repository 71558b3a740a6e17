# A side that returned did not always list its payments

**Found by** a developer, a model, by reading, and shown on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A lost node that had been replaced set its files aside, and never wrote `transactions.jsonl` | It compared them with its own new replica, and it gets none | It asks the shard's leader where the histories part, as a feed's cursor does |
| A cluster that paid during an outage of its archive was taken over. It stopped when it returned, and nothing could read those payments | Only a forced quorum sets files aside | The claim records how far the archive reached. Each old node that reads it lists its later transactions in `data/taken-over/` |

The old nodes cannot go by the archive's present end, since a leader may upload its backlog just before it reads the claim. Nor do they list all that follows an `--as-of`, which could fill their disks, and which a copy can restore.

The claim first recorded where the log ended. An independent tester, a model, showed that the list then lacked the payments in a new archive that had no checkpoint yet. It now records the latest time that
can be restored (`TakeOverTest.logWithNoCheckpointDoesNotCountAsArchived`).

**Tests.** `OverruledTransactionsTest`, in which both cases failed first.

**Cost.** One more survey in a takeover. A cluster that no claim reaches lists nothing, but it also still serves, so its feed can be read.

**What is left.** The only voter of a shard answers before its commit is on disk, and applies such entries again only once it leads. So after a crash its list lacks its last write, as the test showed while it killed its one node.
