# Serving nothing at version 4

## The problem

Release 0.5.0 let a cluster of 0.4.0 upgrade one node at a time. So until `finalize` it served under rules that it knew to be wrong, and imitated the right ones from outside the shards. Ten of its 54
expected failures needed that state: three in a mending, one in a growth, two in refunds, and others in the backfill, a backup and the wait for `finalize`. Some paid twice.

## The options

These come from reading the code. Only the last was built.

| Option | Verdict |
|---|---|
| Imitate more of version 5 in the gateways | A gateway's check and the shard's decision are two steps, and a node of 0.4.0 makes no check at all. 0.5.0 had 226 lines of this, and the bugs remained |
| Refuse the risky requests until `finalize` | It does not stop a node of 0.4.0 from taking them, or from obeying an order |
| Refuse the directories of 0.4.0 and before | Released data must open in every later release |
| **Replay version 4, and serve only from version 5** | Chosen. Those rules then decide nothing new |

## What building it showed

- **An old map does not prove an old cluster.** A node on an empty disk starts from the cluster's first map, which may be from 0.4.0 although the cluster is at version 5. Such a node must not finalize anything.
  So it serves nothing until a peer or shard 0's register gives it a version, and only shard 0's leader raises the version.
- **The backfill is not a shard's own matter.** One shard's walk can bring another an earlier use of a key. So each waits for all, and logs the end of that wait after the uses that it was brought. A forced quorum
  that loses one also brings the wait back.
- **A parked notice was checked only on arrival,** when version 4 knew of no earlier uses. That was [a further bug](bugs/parked-notice-outlives-upgrade.md).

So that version 5 does not become the next version 4, a cluster adds no shard before `finalize`, every forced quorum finalizes, and no rule of version 6 is imitated at version 5.

## Holding version 5 still

In a rolling upgrade both releases apply the same entries, so no rule of version 5 may change by a byte. Before any was touched, we recorded 1,578 logs that the tests of 0.5.0 make, with the hashes of that
release's rows and replies. `ReplayTest` applies them. Switching each rule off in turn showed four that no log reached, so nine more were added.

## What it costs

- A cluster of 0.4.0 stops once, or upgrades twice. After the stop, only a backup takes it back.
- A notification that names a key gets 503 for the whole backfill. At 100,000 records a second, that is about three hours for a shard of a billion.
- A cluster that has grown has the same wait for a second or two at `finalize`, since an added shard cannot tell at which version its ledger began.
- Afterwards a command costs one more test of a flag.
