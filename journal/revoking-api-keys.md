# Revoking API keys

## The problem

In 0.3.0 each node polled the key table on shard 0 and trusted its copy for as long as it had no other. A stress test paused
a node, revoked an admin key, and used the key there as the node woke: it paid out, and created another admin key. A restore
also brought back every key that had been revoked since the backup.

Two needs pull against each other. A node that was away must not trust its copy. But payments must go on while shard 0 is
down, and must not pay for a read of their own.

## Options

| option | against |
|---|---|
| Read the table for every request | A quorum read on one shard for every payment |
| Trust the copy only for a lease from the last read of shard 0 | Shard 0's loss stops every payment in the cluster |
| The same, but go on with the copy if shard 0 does not answer | A returning node cannot tell that from its own partition, which is the fault itself |
| Gossip the table's version | Who has the newest is a guess, and the nodes' protocol is being rebuilt |
| Copy the table to three fixed shards | Two of them down stops every node that restarts |
| **Every shard lists revoked keys, and a read of any list renews a lease** | A revocation takes the lease's time, and needs every shard for its acknowledgement |

The last makes revocation linearizable. It is acknowledged two seconds after every list has it, and any lease that is
valid after that came from a read that saw it. A payment pays for two clock readings: the wall clock too, since the
monotonic one may stand still in a suspended machine. A node reads one list twice a second and stays with a shard while it
answers, so the reads spread over the shards. The lease is two seconds and not one so that a saturated node, whose reads are
slow, seldom loses it. That length is a judgement, and was not measured under overload.

`GET /v1/status` and `GET /v1/cluster` pass on the last known keys when no shard answers, since that is when an operator needs them. That was [narrowed later](bugs/revoked-key-reads-status.md).

On three real nodes, one was paused, an admin key was revoked through another (2.2 s), and a payout and a new admin key were
asked of the paused node just before it woke. Both got 401, in two runs of two.

A forced quorum on shard 0 can lose a revocation. So a node prefers another shard's list, and revokes again any key that
the list names and the table lacks as revoked.

Changes to keys do not rely on the lease at all. The caller's key is looked up in the very table that the compare-and-set replaces.

## While a shard is down

Under that rule a revocation answered 503 while any shard was down, which is just when an operator may need one. Answering 200
would have been a guess: the shard may be alive behind a partition, with a node that leases from it and takes payments.

The shards that give a lease and those that record a revocation must overlap, so whatever a revocation can do without, a lease cannot
rest on alone.

| A lease needs | A revocation needs | Against |
|---|---|---|
| Any one shard | Every shard | The fault above |
| Shard 0 | Shard 0 | Its loss stops every payment |
| Any two shards | All but one | Shards share nodes, so they go down several at a time |
| Half of the nodes | Most of the nodes | A new protocol between nodes, whose witnesses can lose their disks, and hundreds of calls for each lease in a large cluster |
| **Shard 0, or half of the shards and four at most** | **Shard 0, and all but fewer than that** | A node that reaches neither now refuses the few payments that its shards could have served |

One case cannot be cured. When a cluster splits into two equal halves, neither can tell a dead half from one that is cut off. So either
the half without shard 0 stops taking payments, or the half with it cannot promise a revocation. Payments win, and the 503 says that the key is
revoked, which shards are silent, and when it could still work. The rule counts shards and not nodes, so six nodes in two cells are
in that case as soon as one cell has lost two nodes.

A list that missed a revocation, or that belongs to a new shard, is completed by the next node that reads it. The quorum follows the
number of shards, so a node that was cut off before shards were added still goes by its smaller quorum. Once the simulation ran API keys, it let
a revoked key in that way. A revocation now counts the silent shards against every size that the ledger has had. So in a ledger that began
with two shards, shard 1 must always answer, and one that began with seven or more loses nothing. The revoking node may also be the last
to hear of new shards. It looks at its map again after the lease, and starts over if that has grown. This assumes that a node which reaches
shard 0 learns the map within two seconds.

## Restored keys

A node cannot tell a restored table of 0.3.0 from an upgraded one, so a flag in the configuration would have had to live for
ever, and survive a second restore. Instead `restore` opens shard 0's files once, marks every key as off, and founds the
cluster on the result. The new cluster's root key is in its configuration, so its operator always has an admin key.

## The rules in 0.6.0

- Revoking a key takes two seconds, and can be retried. After that no node accepts it, even one that was paused or cut off.
  A key is checked when a request's head arrives, and again when its body ends.
- A revocation needs shard 0 and more than half of all shards, and at most three may be down. That goes for each size that the
  ledger has had, counting only the shards that it had then. With more down, the
  answer is a 503 that names them. The key is then revoked, and works only where those shards are in fact
  running behind a partition, until it heals. While shard 0 itself is down, no key can be revoked.
- A node trusts its keys for two seconds after it has heard from shard 0, or from half of the shards (four at most).
  Otherwise it answers 503.
- Such a node still gives `GET /v1/status` to the `root` key. So revoking `root` answers 503, and names the nodes, until
  every node has saved that. A node that starts on an older disk cannot know of it, and shows `root` its status until it reaches shard 0. With another key, run `payledger status` where `cluster.json` lies beside a node's directory:
  the command then vouches for the key with the cluster's secret.
- While shard 0 is down, the keys that a node knows keep working, across restarts too, except for its first start after an upgrade from 0.4.0 or
  earlier. It answers 503 for a well-formed
  key that it does not know.
- A key that has revoked itself may ask again. It gets 503 until every node is bound, and then a 401 that says so.
- After a [restore](../docs/operating/backup.md), the backup's keys are off until `payledger keys enable ID` turns them on.
- A [forced quorum](../docs/operating/runbook.md#lost-quorum) on shard 0 may lose a revocation, so it turns the keys off in the same way,
  unless half of the shards (four at most) answer, have never been forced, and were not added after an earlier forced quorum of shard 0. A shard that has been forced counts for a node only
  once that node has heard from shard 0 since, and again after each restart.
  If the keys stay on, and shard 0 has never been forced before, the other shards also give back those of the last 32 admin keys whose creation was lost.
- `root` goes off with the other keys, so `force-quorum` prints a new admin key for shard 0. It is added, under the name `rescue`, only if no other admin key works.
  If you give the command more than once, keep each key until you know which works.
