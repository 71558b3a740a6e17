# One log for each shard, or one fsync for each node

## Problem

An fsync costs a hundred times a payment's arithmetic, and a node holds several replicas that each sync their own log.
On a 3-node cluster with 6 shards and the standard mix, the threads that write the logs took 7-11% of the servers' CPU
(from `/proc`, per thread, four runs on a busy machine). So we expected one fsync for all of a node's logs to pay.

## Options

1. **The library's RocksDB log.** About 1 ms of CPU on each node for a 16 KB entry, in the library trials. It was ruled
   out anyway, since it [loses entries to a flipped bit](consensus-library.md).
2. **Our own log for each shard.** Batches are aligned to pages, in files that are zeroed ahead or reused. In a loop of
   4 KB writes, an fsync that does not grow its file took 165-258 µs and 67-103 µs of CPU, against 298-552 and 98-175.
3. **One journal for each node** (commit 9833e1c). Each batch goes to its own log unsynced and to a shared journal, which
   the first thread to arrive syncs for all that wait.

`ReplicationBench` runs three nodes in one process over loopback, with 6 groups and one entry in flight in each. These
are three runs of each design in turn, 3 s a step, on a 32-core machine that was busy with other work. CPU is for all
three replicas, and is steadier than the rates.

| entry | log per shard: CPU, µs | journal per node: CPU, µs | log per shard: entries/s | journal per node: entries/s |
|---|---|---|---|---|
| 2 KB | 760-799 | 889-1,014 | 3,985-5,292 | 2,615-5,170 |
| 16 KB | 913-1,062 | 1,100-1,219 | 3,037-3,834 | 2,646-4,130 |
| 256 KB | 3,110-3,370 | 3,894-4,362 | 857-1,218 | 640-849 |

One pair of runs of `payledger bench` on a real cluster showed no difference: 6.6% of CPU in the log threads against
6.8%. The machine was saturated then.

## Choice

A log for each shard. The journal was dearer in every run. Our reading is that an fsync here is short beside a round of
replication, so few find company, and a thread that waits for another's fsync costs a wake-up of about the same price as
its own. The journal also writes each byte twice. A single log that held the entries themselves would not, but that cannot
explain the loss at 2 KB. And with separate logs, damage stops one replica, and an idle shard pins no one else's files.

The result may differ on a disk whose fsync takes milliseconds and admits no overlap, or with dozens of shards on a node.
Neither was measured.

## The library's threads

An entry passes through the library's appending thread, its disk thread and its applying thread. Any design needs the last
two. What is the library's alone (the appending thread, its timers, and a pool that sent entries) came to 4-5% of the
servers' CPU in the first profile. That is no large gain to set against a Raft of our own, so none was built. We took out
the hand-offs that we could reach:

- Appends and their acknowledgements run on the network's thread, and the appending thread sends to followers itself.
- **Reads ride on the next entry** while the log is busy, in place of a quorum round of their own. With about 27,000 reads
  a second beside 2 KB entries, CPU for each entry went from 25% above that of entries alone to no measurable difference.
  Such a read waits for an fsync, as a write does.

An entry of 16 KB costs only a quarter more than one of 2 KB, so what remains is fewer, larger entries, which is the shard host's
policy. Direct I/O saved a further 20-50 µs of CPU for each fsync in the loop above. We left it, since the JDK offers it
only through an unsupported option that some file systems refuse.

## A second look at what an entry costs

We expected waste in Java around the library, and perhaps a case for a Raft of our own. A profile of three one-core nodes
under the standard mix showed neither. As shares of all their CPU, a third of which was still the JIT compiler:

| | share |
|---|---|
| The log's threads: `fdatasync` 5.7%, `pwrite` 1.3%, being woken 0.9% | 10.1% |
| The peers' event loop, which also carries payments: half is the kernel | 13.1% |
| The applier, apart from the ledger's own work: half is being woken | 2.2% |
| The library's appending thread | 2.0% |
| Timers, heartbeats and supervision | about 3% |

A replacement would pay for the same fsyncs and packets, so it could save about a tenth. Three changes were made instead:

- Followers learn of commits only by heartbeats or after 48 KiB, so their appliers are woken less.
- The proposer's thread appends and sends. This reached a private method of the library, in `Shortcut`, and was
  [later removed](fewer-packets.md).
- Log files are zeroed in the background. Before, all replicas grew their files at the same entry, so no majority hid it.
  Its effect was not measured apart.

CPU for an entry over three replicas, in µs, by `ReplicationBench` with three groups: median and range of eight
alternating runs on five cores of a busy machine.

| entry | before (d5f094d) | after (4a907c2) |
|---|---|---|
| 2 KB | 613 (458-720) | 572 (446-764) |
| 16 KB | 795 (720-1,125) | 707 (551-1,087) |
| 256 KB | 3,173 (2,289-3,361) | 2,758 (2,121-3,689) |

The ranges overlap, so the gain is about a tenth at best. The first pairs of runs had suggested a third. `Shortcut` alone
was cheaper in 11 of 14 pairs. On three one-core nodes at 2,000 payments/s, wake-ups of the appending and applying threads
fell from 4.9 to 2.7 an entry. CPU changed by less than the noise, and p99 was 4-17 ms higher, at about 80 ms, in each of
three pairs. Those nodes made 1,200-1,600 entries a second, so fewer entries remain the larger lever.

The last two of these were [built later](fewer-packets.md).

| also considered | why not |
|---|---|
| `O_DSYNC` in place of `fdatasync` | No difference in a loop of 4 or 16 KB writes: 42-53 µs of CPU either way |
| Sending to the second follower only in batches | Saves up to a third, but a majority could no longer hide one follower's pause. Reasoned |
| No heartbeats while entries flow | About a tenth of the messages, and a mistake in telling them from a read's round would serve stale reads |

A new member copied a 2 GiB checkpoint in 5.8 s in the same benchmark (`-Dbench.checkpointMb=2048`, one run). Larger ones
were not tried.
