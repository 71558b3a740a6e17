# Where the time goes

The benchmark ran at the target size for machines, accounts and rate: 24 virtual machines of one core and 4 GiB, eight shards, 60 million accounts, and the mix at 25,000 payments a second
through the Java client, with a flash sale of 6,000 more in the second half of the measured minute. **It did not have the target's 65 billion keys,** since a machine had 8 GiB of disk. There was no TLS and no archive.
`tools/drills/machines.sh peak` made the load from one machine of eight cores, and [a script](trials/time-budget/sample.py) read each machine's counters every second. Every answer and final balance was right.

## At d5cbf585

This is one run. Release 0.7.0 then had a median of 47 ms and a p99 of 154 on the same machines, which one pair of runs cannot tell apart from it.
With no load, a bare round trip took 1.8 ms on the median pair, with a p99 of 4.3. An fsync took 0.42 ms, with a p99 of 1.4. The machines' packets pass through tunnels that run on their own cores.

| Phase | The limit, and how it is counted | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| Nodes start, until they listen | About 1 s, for a JVM to start and three replicas to elect | 12.9 s | 14.0 s | 16.4 s | All compute: they load classes, and then rehearse for 6 s. The last has a slower machine |
| 60 million accounts are opened. The shares are of accounts | About 23 s, estimated: three replicas at 3 µs a row on 24 cores | 53 s | 95 s | 103 s | No tail. The cores are full, at first with the compiler |
| A payment | 9.8 ms: five round trips and two fsyncs | 43 ms | 76 ms | p99 138 ms, and 670 at most | See below |
| A notification | 5.8 ms: three round trips and one fsync | 25 ms | 50 ms | p99 93 ms | The same |
| A customer's read | 5.4 ms: three round trips | 24 ms | 47 ms | p99 81 ms | The same |
| A merchant's read | The same, to the slowest of eight shards | 43 ms | 76 ms | p99 157 ms | It waits for the slowest shard |

So the typical payment takes 4.4 times its limit. These are the shares of each machine's time in the measured minute, in percent. The machines are grouped by the role that their traffic shows, eight to a role.

| | Gateway nodes | Leaders | Other followers |
|---|---|---|---|
| Computing: the node's loop, with its sockets | 27.5 | 20.6 | 15.7 |
| Computing: flushes and merges | 4.9 | 2.4 | 2.6 |
| Computing: the compiler, the collector and the audit | 4.2 | 2.5 | 2.4 |
| On disk: the node's threads that write the log | 1.9 | 4.9 | 4.9 |
| Sending and on disk, outside the node: mostly the tunnel, and the kernel's work for fsyncs | 31.1 | 24.6 | 18.2 |
| Waiting for the disk | 0.5 | 2.4 | 3.7 |
| Waiting for the host | 8.3 | 2.3 | 3.3 |
| Idle: waiting for a packet, or for its own pace | 16.0 | 35.9 | 48.4 |
| Beside these, the loop is ready and has no core | 26.9 | 20.3 | 14.4 |
| Packets a second, in and out | 2,730 | 3,330 | 1,310 |
| Writes to the disk a second | 320 | 1,080 | 910 |

The kernel counts by samples, so the first eight rows add up to a few percent less than 100. The machines were busy for 550 µs a payment, where the ledger's own work needs about 11.
By a profile of the loops, applying entries is 18% of a leader's, and system calls are 29%. **The machines are busy with packets and fsyncs, and not with payments.** Most of the median is the pacing that keeps those few.

**The slowest payments had three causes.**

1. **A slow machine had the heaviest role.** A shard's gateway node was always its first follower, whatever its speed. Three of them were 95 to 100% busy, and their hosts then took 13 to 15%. Payments took 52 to 60 ms there on average, and 38 to 41 on the others.
2. **The client left the gateway nodes, and then stayed away.** It did so with 768 unanswered calls for each. Going through all nodes doubles the wait, which by itself keeps more than that unanswered. That held the median at 100 to 160 ms for a minute of the warm-up.
3. **Leadership moved ten times in the minute.** Once it went to the shard's gateway node. That second had a p99 of 524 ms, and set off the second cause.

## A loss of all power, at 4099deb5

This is one run on 24 other machines, with 60 million accounts and 25,000 payments a second from two generators. The nodes were started again within 2 s, as after a reboot. Release 0.7.0 was not run beside it.

| Phase | The limit | It ended after | What the machines did |
|---|---|---|---|
| The JVM starts | 1 s | 3 s | They computed, half of it in the compilers |
| Accounts are loaded, and the log is checked | None, if accounts were mapped | 13 s | A worker had 50 to 60% of the core, and nobody asked for votes |
| Election and replay, until the first answer | 0.3 s | 17 s | They computed, and were idle for a tenth of the time |
| The backlog is cleared | About 10 s more, at the 65,000 a second that warm nodes drained | About 105 s | Every core was full: the loop had 30%, the optimizing compiler 17%, the tunnel 18% and the host 11% |

The goals of 5 and 20 s are far off. Cold code served no more than was offered for a minute, and the compiler needs about 20 s of the one core. [Some calls starved](recovering-in-order.md#what-stands-in-the-way).
`verify` found the ledger correct, and so were all 6 million customers' balances. The generator flagged 125 merchants, which we put down to [a bug of its own](bugs/generators-hand-in-only-acknowledged.md). Two [later runs](figures-of-0.8.0.md#separate-machines) with that fixed had no mismatch.

## Questions, in the order in which clusters were borrowed

1. At the target size, what do the machines do with their time, and why are the slowest payments slow? One machine cannot answer that, since its packets are nearly free and its cores do not stall apart.
2. Which of the waits on a payment's way can go, and does it help if clients spare a slow gateway node? A trial build changes its rules every five seconds, on 24 machines.
3. The hosts were too uneven for that. Do steps of two seconds, compared in pairs, tell the rules apart, and do the heavy roles now leave the slow machines?
4. After all 24 machines lose power at the peak, with 60 million accounts, when do they answer, and when is the backlog clear? Only separate machines lose unsynced writes.
5. Does a cluster in three regions lose or double anything when each in turn loses power and its links, at the peak, with TLS and an S3 archive? Three machines of four cores answer that.
6. What is this release's ratio to TigerBeetle on three machines of one core, and of four? On one machine the replicas would share a disk and pay nothing for packets.
7. At the target size, how do the release and 0.7.0 compare in three alternating pairs, and are all balances right after a loss of all power now that the generator is mended?
8. What rate do 96 machines hold with p99 within 100 ms?
