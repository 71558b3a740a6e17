# The fault test on the way to 0.8.0

| Commit | Command | Machine | Result |
|---|---|---|---|
| 62a54719 | `payledger chaos` | 16 of 32 cores. Tests ran on the others and shared the disk, with a load average of up to 200 | **Failed.** All checks of money held, over 3.8 million requests. `PAYMENTS_FIRST` failed twice: 10,634 of 18,883 payments were answered within 3 s during `long-outage`, and 16,455 of 18,980 beside `greedy-readers` |

Both windows followed a backlog from earlier faults, and the longest wait was 25 s. Whether the crowded machine or a change of this release caused it is not known. The run was not repeated.

## Where the time of settling goes

One run had taken 95 and 56 s to settle where 0.7.0 took 22, on a crowded machine. So both builds ran `chaos --faults partition --seconds 1 --warm-up 15 --rate 20 --races 1 --customers 500 --timeout-ms 10000`
side by side, on five cores each, which they swapped between pairs, and with only the quick compiler. The new build is 81e68152.

| Seed | Stolen time, % | 0.7.0 settled in, s | The new build, s |
|---|---|---|---|
| 100000000001 | 8 | 3.5 | 2.7 |
| 100000000002 | 14 | 2.5 | 2.6 |
| 100000000003 | 11 to 13 | 6.6 | 26.0 |

The new build passed all three. Release 0.7.0 failed `EXCEPTIONS` in each, over `unmatched` refunds that its judge did not expect. Alone on four cores that another run shared, with 37% stolen, the new build took 61 s.
**So there is no regression while there is CPU to spare, and one under overload is not ruled out.** In the third pair, both builds took twice as long to start. The new build's last slow requests were all Stripe's events, of up to 23 s.
An event makes four calls in turn and waits for the others of its charge, and a caller that times out adds a copy to that queue. We did not measure whether an event makes more calls than in 0.7.0.

These runs of about that commit have payout terms, as `--seed 130000000001`, on eleven cores:

| Options | Stolen time, % | Result |
|---|---|---|
| None | 28 | **Failed** `PAYMENTS_FIRST` three times and `RECOVERY`. Builds and another fault run shared its cores for much of the time. It never read the feed, so money was not judged, and `ONE_RESULT` failed for 425 keys. The five shown had no answer yet |
| None | 22 to 40, when sampled | Stopped by hand after four minutes, to free the cores. It has no verdict |
| `--faults long-pause --seconds 1 --warm-up 25 --shards 9 --races 450` | 0.6 | Passed, and settled in 8 s |
| `--faults kill-all,power-loss-all,partition,one-way,add-shard,empty-disk,cut-requests,clock-jump --seconds 1 --rate 300` | 6 | Passed. The longest wait was 28 s |

The load of the failed run is open, and came to about 4,000 requests a second. It fell behind during `add-node`, and 330,000 requests and steps were left after the 90 s allowed, in which it served 6,000 to 11,000 a second.
In one sample of its cores, the compilers of the restarted nodes had 27% of the busy time, the loops 27% and the test's own threads 19%. A node's profile was flat.

**One thing is unexplained.** In those 90 s, with nine shards and no fault, leadership changed 199 times, often for the shards of one loop together. So loops probably stalled for longer than the election timeout.
The short run with nine shards had three changes as it recovered. The long history or the deep backlog may cause it, and that is where to look next.

Since no run of every fault has passed with terms, a run without `--seed` still does not use them.

## Seeds

| Commit | Seeds | Result |
|---|---|---|
| 4d0b018b | 420 of losses from 93000000000, and 150 that end in a restore from 93001000000 | Two failed, and [the judges were wrong](bugs/two-misjudged-seeds.md) in both |
| 3b23958e | 6,000 of losses and 3,000 that end in a restore, from the same numbers | Three failed: 93000003440, 93001000634 and 93001001166 |

Those three lost nothing that had to survive, but their forced quorums never ended. Each loses most nodes during a move of slots, has one shard obey an order that counted on
the others' copies, and then loses a second node. A remaining copy later takes a move from the archive that the forced shard lacks, so every order is declined and only a restore
is left. That is the wait which `WaitingOrderTest` pins, reached by a second loss. The judge excuses only the listed way to it, and was left as it is.

At f5b558a6, 600 ordinary seeds from 94000000000 and 200 with regions from 94002000000 passed. Of 1,200 seeds of losses from 94001000000, **94001000424 failed:** the judge called the reason
for declining an order false. A source had handed slots over to a forced shard, which was lost before a leader of it was seen to own them. An older copy of that shard was then declined for lacking
their arrival. The reason looks true, since the judge counts an arrival only when a leader owns the slots, but that was not proved, and the judge was left as it is.

At d0b00fa0 these new seeds finished in a quarter of an hour, all with payout terms. That is far short of the 10,000, 3,000 and 50,000 that were asked for.

| Seeds | Passed | Failed |
|---|---|---|
| Of losses, from 130041000000 | 640 | None |
| That end in a restore, from 130042000000 | 519 | 130042000064, by [a bug](bugs/growth-makes-the-past-unrestorable.md) that is now fixed |
| With regions, from 130043000000 | 40, and some in batches that were cut off | 130043000017, 130043000025 and 130043020014 |
| Ordinary, from 130044000000 | 119 | 130044010059 |

In the three with regions, the judge's last reads took 162 to 213 simulated seconds at four rows a page, and it allows 120. In the ordinary one, the archive's origin and identity were both destroyed, and the simulated operator
did not give the documented `skip-archive`. With more time, or that command, all four passed every check. The judges were left as they are, so those seeds still fail.

## The release's run

`payledger chaos` passed with its defaults at d0b00fa0, with seed 70934028849, on 18 cores of a machine that lost about a sixth of its time to its host. It had 36 faults and 663,884 payments in 541 s, and the longest wait was 29 s.
A run with payout terms passed at about 5b2c32a6, under a light load on three cores.

## The failed seed, run again for 0.9.0

`payledger chaos --seed 130000000001` ran on 799fc38cb, on eight cores of a machine whose host at times took a third of them. Its faults took 883 s, and it again did not settle.

Twelve minutes later, its metrics showed what was left. Hardly any write was: about three came in five seconds. The backlog was all lists, of exceptions, payable amounts, statements and payments. The nodes answered about 50 of those a second, and refused 600 with 429.
There were 21,816 open exceptions, so each of the load's lists of them takes many full pages. Most changes of leader were hand-overs to the node that the map prefers, and not elections.

So the load's own lists, which it starts at a fixed rate however long they have become, outgrow slow cores. The run waits for them before it reads the money back, and so again did not judge the money.
It should give up the reads that are left once it has missed its limit, and go on. That is not built.
