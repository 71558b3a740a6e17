# Coming back with a disk that has forgotten

These were the rules up to 0.3.0. [Sure and unsure](sure-and-unsure.md) replaced them, except for founding.

## Problem

Raft assumes that a disk keeps its promises. Suppose A and B hold an entry, B is down, and A returns with an empty or old
disk. A then elects C, which never had the entry, and an acknowledged payment is gone. SOFAJRaft did exactly this in our
trials ([consensus-library](consensus-library.md)). An old copy is the hard case, because it is sound and looks like any
other restart.

## Options

| option | a process restart | reboot of every machine | why not alone |
|---|---|---|---|
| Trust the disk | votes at once | works | Loses the entry above |
| Always rejoin as a new member | a full copy | never ends: nobody can admit anybody | |
| Always hear from peers first | needs both peers | works | One dead node and one restart stop the shard |
| A counter with the peers | needs a peer that is up to date | works | It lags, so it can prove a disk old but never current |
| A counter beside the running system | votes at once | no evidence | |

These were compared by their failure cases, and only the choice was built.

## Choice

The last three together, with rejoining as the cure once a disk is proven bad.

- **The counter is the log's own count of fsyncs**, and its copy (the witness) is a store to a mapped page after each
  fsync and before the acknowledgement. So it is exact and costs no system call. Votes are in the log, so it covers them.
- **The witness also settles a bad last batch.** No checksum can tell a torn write from damage to the last acknowledged
  one. With a witness the count tells. Without one the replica is unproven anyway, and asks its peers. An idle log also
  writes an empty batch after its last, which protects a single replica.
- **An unproven replica sets a floor**: the furthest log among enough peers to meet every majority that it could have been
  in. It takes their highest term as voted in, grants no vote below the floor, and does not stand until it is above it.
- **Remove, empty, then add.** The replica discards nothing until the others have committed without it.
- **A forced quorum takes a new identity and leaps 2^20 terms**, so that returning members can neither overwrite it nor
  pass for being ahead of it.

## Wrong guesses

- *Add the new incarnation, then remove the old*, as the library trials advised. Between the two steps the group is
  {old A, new A, B, C} with a majority of three. If A is emptied again just then, the group is stuck for good with two
  sound replicas. Removing first never needs more than B and C, which were needed anyway.
- *A failed fsync or a failing state machine means "rebuild".* A disk that fills under all three replicas, or an entry that
  all three throw on, would then leave nobody to rebuild from. A failed write is instead cut off the file, since the page
  cache may show what the disk lacks, and the log is reopened. A doubted replica is rebuilt only if a leader offers to
  within 3 s, and otherwise checks its checkpoint and replays.
- *Answers from a cover of every quorum are enough.* With five replicas, the silent fifth may still hold a forgotten vote
  or acknowledgement, and complete its majority after the others have answered. So the replica takes a partial set of
  answers only after 15 election timeouts, by when that peer has used it or given up. A peer frozen for all that time
  defeats this, which [the manual](../docs/internals/replication.md) lists as a limit.
- *A witness that does not match can be ignored.* It would go stale while the replica ran unproven, and later vouch for a
  copy taken at that point. It is deleted.

## Groups of one, two and four

A fault run left a new shard without a leader for good. It had started on one node, and its second member rebooted while
joining. That member reported being "behind a peer", so we blamed the floor. The floor was innocent: the test written for
it hung without the reboot too. The causes were two [traps in the library](consensus-library.md), one behind the other.

Fixing those left the relatives, which all come from a group that needs every member:

| group | fault | outcome |
|---|---|---|
| the founder alone | its disk or machine is lost | nobody to rebuild from |
| two, on the way to three | either disk is lost | its removal needs its own vote |
| two sound, one dead and its successor | the successor's disk is lost | the same: three of four are needed |

| option for a new shard | why not |
|---|---|
| The survivor of two goes on alone. It holds every commit, so this loses nothing | Does not cover a lost founder, and would acknowledge on one disk |
| Found it again when it stalls | The old group may be only slow, and the map has no generation to tell the two apart |
| **Found it on all its nodes at once** | Chosen |

The difficulty is that a founder with no log cannot tell whether it is new or emptied. It need not. A first record that
is written again is an old copy after a reboot, which the floor already handles, and the shard has no slots yet. A process
that has itself read a current map without the shard, and has not opened it since, knows that it is new and votes at
once. So two founders go on if the third never appears.

For the group of four, a dead member is now removed before its successor joins. The price is that it cannot come back to
help during the copy.

## The first start

A start of 960 nodes found no leader for shard 0, because one of its three machines was unresponsive. Two founders of an added
shard go on without the third, so why not those that `init` wrote?

Because their directories can be copied twice. Suppose that C never starts, and A and B take payments. B stops, A loses its disk, and
the operator copies A's directory again, as on the first day. Then C starts. A and C now hold exactly what two new founders hold, and
would begin a second history. A founder of an added shard escapes this by having read a current map without that shard.

| option | why not |
|---|---|
| Go on with two after a timeout | The story above, with one lost disk |
| A token from `init` that the first start uses up | It is copied again with the directory |
| Trust the directory for an hour after `init` | Narrows the story without ending it, and rests on clocks |
| Record on shard 0 that a shard began without a founder | Cannot help shard 0, which every request needs. Two directories that are copied again would still begin anew |
| **Wait, and say for whom** | Chosen. Only the operator knows that the cluster is new, and `force-quorum` is the way to say so |

None of the first four was built. Saying it took three changes. The replica had blamed its disk, and now says that it is new. Without
shard 0 no key can be checked, so `status` itself got 503; that answer now carries the reports of shard 0's nodes, for the cluster's
first key alone. And the client had reported its last failure, which was often only that it could not connect.

Reading this path also showed that each waiting node asked for the API keys and the map again within 100 ms of every failure, all
of them at shard 0's three nodes. Those pauses now grow with the number of shards. We did not measure what that had cost.

## Evidence

`ComingBackTest` runs six mishaps through the scenario above, and checks that nobody is elected until B returns.
It fails when the witness is ignored (the old copy), when an unproven disk is trusted (the old copy and the lost file,
after a reboot), and when votes below the floor are granted.
Fifteen shards were added to a real cluster while one founder was killed, rebooted or emptied within 150 ms of the first
record. Growth finished each time.
`RandomFaultsTest` mixes the faults on real threads and disks, with 3 and 5 replicas; 100 seeds of 12 faults each passed.
