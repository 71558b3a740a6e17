# Our own consensus core

## Problem

[SOFAJRaft](consensus-library.md) owned its threads, clocks and locks. A payment changed thread many times, about 2,200 lines adapted
or fought the library, and nothing in consensus or recovery could run in a simulation. With every fsync removed, all the tests passed.
That code also lost data: a virtual machine restored with its witness elected a replica that lacked 30 acknowledged payments.

The cure for that loss changes what a quorum is ([sure and unsure](sure-and-unsure.md)). So we needed a core that our loop drives, and
whose quorums we define.

## Options

The two libraries were judged by reading their source. Neither was run again.

| option | driven by our loop | our quorums |
|---|---|---|
| Keep SOFAJRaft | No | No |
| MicroRaft, at fcd3b73 | Yes: the builder takes an executor, clock, random source, store and transport | No. A commit is an order statistic of the match indexes, and an election a count. Four voters still commit on two, by design, which lost a write in our earlier trial |
| x-raft-lib, a port of etcd's core | Yes | No. `MajorityConfig`, in an internal package, sorts match indexes and counts yes and no. Its `Config` has no hook for either |
| **Our own, in etcd's style** | Yes | Yes |

Hiding an unsure replica's answers from either library would give "a majority of sure voters". It could not give "or all of them", without
which a power loss never ends, unless the transport forged and held back votes. That is the kind of fight that we were leaving.

## Choice

The protocol is 1,700 lines. The module as a whole is as large as before, at 5,900, since driving a core is work too.

- **Elections.** A vote names a random ballot and not a node. That one field covers a candidate that forgets and stands twice in a term.
- **No probing state.** A heartbeat names the last entry that was sent, so a follower that missed anything rejects it, and the leader
  starts again from the hint. A mismatch can waste one window of 4 MiB.
- **One counter for reads and for stale rejections.** Every turn in which a leader sends is a round.
- **Installing a checkpoint restarts the replica.** Opening its files already has to cope with a checkpoint that is ahead of the log, so
  there is no second path. It costs one more scan of a log that is about to be dropped.
- **Old files are read in place.** New records share the old framing under new tags, so an upgrade is one more batch and cannot be half
  done. Old entries have the hash 0.
- **One timeout.** 0.3.0 waited up to 500 ms for a leader that had stalled lately. That broke the goal of 0.3 s, so it went. A replica's clock
  advances by at most 75 ms in a turn instead, so that its own stall is not blamed on the leader.
- **Thrifty sending stayed** ([fewer packets](fewer-packets.md)), at 80 lines where it had taken 240. In simulation 200 entries take 200-250
  appends, in place of 400.

## Evidence

There are two simulations, because each is blind where the other sees. `SimulationTest` runs whole replicas on a faulty disk, network and clock,
with realistic timing. `AdversaryTest` runs bare cores under a scheduler that holds any message for any time. 8,000 seeds of the first passed for
each of 1, 3 and 5 replicas, and 200,000 seeds of the second for each of 3 and 5.

The first found two real faults, after 60 seeds had passed and the real cluster's tests too:

| seed | fault | cure |
|---|---|---|
| 101 | An fsync fails, and the process dies before it cuts the batch off. The next one reads the batch from the page cache, where it counts as clean. A power loss then leaves a hole | Every start writes the last batch again. The cutting went |
| 3,340 | A directory is made, and the sync of its name fails or is never reached. Later runs find it there and sync nothing. A power loss takes all the checkpoints | Names are synced at every start and every checkpoint |

We then planted 38 bugs, one at a time. Each figure is the first seed that failed, for 3 replicas and for 5. Bugs of the disk and the driver ran
in the whole simulation for 700 seeds, and bugs of the protocol under the adversary for 20,000. A dash means that no seed failed.

| planted bug | 3 | 5 | a scripted test fails |
|---|---|---|---|
| No fsync of the log | 0 | 1 | yes |
| No sync of a new segment's name | 13 | 37 | yes |
| No sync of a reused segment's name | 0 | 7 | yes |
| The last batch is not written again at a start | 11 | 4 | yes |
| No sync of a checkpoint's rename | 0 | 1 | no |
| No sync of a checkpoint's folders | 0 | 1 | yes |
| No fsync of a copied file | 2 | 10 | yes |
| No sync of the checkpoints' directory at a start | - | - | yes, added |
| No sync of the log's directory at a start | - | - | **no** |
| A disk is trusted after a reboot | 12 | 168 | yes |
| The witness's age is ignored | 12 | 224 | yes |
| An unsure replica keeps a witness | - | - | yes, added |
| All drafts of checkpoints share a name | - | - | yes, once strengthened |
| A peer that agreed to a forced quorum may force its own | - | - | yes, added |
| No quorum of all voters | 0 | 0 | yes |
| A removed replica may not stand | - | - | yes |
| A stale disk's answers count as sure | 0 | 0 | yes |
| A read needs no quorum | 15 | 32 | yes |
| A read rides on an earlier round | 15 | 42 | yes |
| All voters but one are a quorum | 1 | 239 | yes |
| No undamaged majority is needed | 30 | 121 | yes |
| The mark of damage is forgotten | - | - | yes |
| No roster of nonces | - | - | yes |
| An even group does not need its learners | 600 | 18,051 | yes |
| A voter is dropped in one step | 18,265 | - | yes |
| Any entry makes a replica sure | 613 | 52 | yes |
| Its welcome need not be committed | 1,141 | 1,438 | yes |
| Its welcome need not be synced | - | - | yes |
| A vote need not name the ballot | 3,944 | 6,241 | yes |
| A vote leaves before its sync | 257 | 5,175 | yes |
| A candidate counts itself before its sync | 6,277 | 14,634 | yes |
| A leader counts itself before its sync | 1 | 120 | yes |
| A follower acknowledges before its sync | 514 | 5,087 | yes |
| An earlier term's entry is committed by counting | - | - | yes, added |
| Members change before a commit in the term | - | - | yes |
| Two changes of members at once | 15,087 | - | yes |
| A follower's match outlives its nonce | 14,240 | - | yes, added |
| No hash chain | - | - | yes |

Random schedules caught 26. They missed Raft's own best-known trap, the commit by counting, so the scripts are not optional. One bug is caught by
nothing. We believe that it is harmless on a disk that keeps one directory's changes in order, as the simulated one does, and kept the sync.

In simulation a new leader acknowledges within 150 ms of a kill and 300 ms of a silence, in each of 40 seeds. One real run of each, at 5,000 payments
a second on a machine with a load average near 50, gave longest waits of 246 and 376 ms.

## What is not met

An idle node's loop used 1.8% of a core, with three shards, over 30 s soon after its start. It woke about 90 times a second, at about 190 µs each.
Heartbeats every 50 ms account for about 60 of those, so they alone are over the goal of 1%. Fewer would slow failover or make needless elections likelier.

## Pacing, files and damage in 0.6.0

At the end of a loop's turn, all the waiting requests become one entry and all the waiting reads one round, unless the last entry is still on its way to a majority. Where a round trip
takes over 6 ms, a leader instead sends up to 16 times in each. A replica has at most one write of its log in flight, and applies entries for at most 3 ms in a turn.

A heartbeat is due every 50 ms, and those of a node's shards share packets. A leader sends entries and
rounds at once only to a bare majority. Each other follower is a **spare**, and gets its entries together with its heartbeat,
or at 64 KiB. If the majority takes 2 ms more than twice its usual time, the spare gets them at once, and takes the place of
a follower that it overtakes.

Members change one at a time. A node is a **learner**, which gets the log and has no vote, on its way in and on its way out. It gets its vote once it has applied the log, or has had it for 30 s.

A follower that is over 1 MiB behind on a busy shard catches up at a pace: twice the rate at which the log grows, and 4 MiB/s more. On an
idle shard, or when the others have no majority without it, it goes as fast as it can.

| Path | Holds |
|---|---|
| `log/` | Entries, votes, the commit index and the node's number, checksummed, in files of about 16 MiB that are zeroed ahead or reused. Each entry has a hash of all those before it |
| `checkpoints/<index>/` | Hard links to the store's files, and a manifest of their sizes and checksums |
| `lineage` | After a forced quorum, which one the log belongs to. It is a copy, for when the log will not open |
| `order`, `order-answer` | An order to [force the quorum](../docs/internals/loss-recovery.md) until the replica takes it, and why the last one was not obeyed |
| `order-ids` | The orders under which it has answered other shards, until its log has them |
| `origin` | After it has copied a checkpoint, whose state that was. It goes once [all replicas have been compared](../docs/operating/audit.md#digests) |
| `leftovers/` | The log and checkpoints of a damaged replica, until it has checked a replacement and caught up. A rebuild needs room for both |

A checkpoint is taken after about `checkpoint_log_mb` of log, 3 s spent applying entries (1 s while the shard cannot spare the replica, since another is benched, and [less while it has time to spare](hardships.md#less-to-replay)), 10 minutes, or as many entries as the replica's share of the heap can index, and does not
stop writes. The log is kept back to the checkpoint before the latest, so it takes up to about three times
`checkpoint_log_mb` on disk. A follower that is further behind copies the leader's checkpoint. It skips the files that
it has, resumes after an interruption, and takes at most 64 MiB/s for each of its cores, up to eight. During a copy the
leader's log may grow to 32 times `checkpoint_log_mb`. Nothing is kept for a follower that is down, or has not begun its copy.

| Damage is met by | Until it is rebuilt, the replica |
|---|---|
| A look-up | Refuses it as retryable, so that the next leader may answer |
| A write, on a leader | Has read its rows before logging it, and refuses it as retryable, with any that travel with it |
| A merge | Merges its other files |
| A read of old entries for a follower | Sends a checkpoint instead |
| An entry that it must apply | Halts for about 3 s and replays its log. If it meets the damage again, it keeps its log and its vote, but applies and answers nothing. Its log grows meanwhile |

A read that the disk fails is tried again twice a second. If it still fails after 3 s, it counts as damage. A leader whose merges
fail until it has to refuse new requests, as on a nearly full disk, says so in `payledger status` and hands over.

A copied checkpoint replaces nothing until the store has checked each of its files, and the replica has found its own last transaction in it. A replica that cannot open its files leaves them alone, unless elections have failed for a second without its vote. The old files
wait in `leftovers/` until the new ones have caught up.
