# Seeds on the way to 0.6.0

The aim was 50,000 new seeds of whole nodes that all pass on the final code, with forced quorums crossed with second losses, growth and wrong clocks, and as many of bare shards.
The first attempt missed that aim: fewer ran, the nodes' code changed several times meanwhile, and the seeds below failed. [The second](#the-second-attempt) ran them all on one commit. [The manual](../docs/internals/simulation.md) has the totals, how often each
crossing was met, and the share of orders that were declined. Bare shards have no consensus and force no quorum, so their seeds have none of the crossings.

## The runs

| Kind | Nodes' code | Seeds | Run | Failed |
|---|---|---|---|---|
| Whole nodes, losses | a23c55c3 | 1,140 to 1,200 from each of 30100000, 30110000 and so on to 30220000 | 15,220 | 4 |
| Whole nodes, losses | 85da576b | 300 to 360 from each of 33000000, 33010000 and so on to 33050000 | 1,920 | 3 |
| Whole nodes, losses | d00ade6d | 240 to 280 from each of 38100000, 38110000 and so on to 38290000 | 5,180 | 2 |
| Whole nodes, losses | ef2eca76 | 60 to 940 from each of 40100000, 40110000 and so on to 40290000 | 11,280 | 2 |
| Whole nodes, losses | ef2eca76 | 720 to 760 from each of 43100000, 43110000 and so on to 43170000 | 5,960 | 2 |
| Whole nodes, losses | 439d91cf | 280 to 300 from each of 44100000, 44110000 and so on to 44160000 | 2,040 | 0 |
| Whole nodes, all faults | a23c55c3 | 840 from 30900000 and 820 from 31900000 | 1,660 | 1 |
| Whole nodes, all faults | d00ade6d | 200 from 39000000 | 200 | 0 |
| Whole nodes, all faults | ef2eca76 | 700 from 41000000 | 700 | 0 |
| Bare shards | a23c55c3 | 18,500 from 32000000 | 18,500 | 0 |
| Bare shards | 85da576b | 4,400 from 34000000 | 4,400 | 0 |
| Bare shards | d00ade6d | 4,460 from 39100000 and 4,880 from 39125000 | 9,340 | 0 |
| Bare shards | ef2eca76 | 11,940 from 42000000 and 11,580 from 42025000 | 23,520 | 0 |

## Every failure in them

Each cause has been mended, unless its row says otherwise. A change makes a seed play differently, so a replay that passes shows little unless only the judge changed. No seed paid a key twice.

| Seeds | In | Cause |
|---|---|---|
| 30160322, 30210927 | The product | A half-founded shard was not asked when a rival survivor was forced. It remembered the lost forced quorum, and the mending never ended. Since fbb08339 such a shard remembers only its own |
| 38180138 | The product, [as a review showed](indistinguishable-histories.md#lost-nodes-that-return-with-their-data) | **An acknowledged write was lost.** After two forced quorums, two lost nodes ran with their data from before both, and the first survivor with an empty disk. They elected a leader, which answered for 0.2 s before the later lineage overruled it. The runbook forbids starting lost nodes with old data. At first only the simulated operator changed, to give such a node an empty disk |
| 30220003, 38240106 | The judge of orders | It missed a forced quorum whose survivor never served |
| 30900362 | The judge | It did not know of an earlier fault's order, which still bound a peer. It then missed a refusal that only the answer's file had |
| 33010164, 33010187, 33050341 | The judge | An unread order was set aside with its replica, and the refusal before it was taken for its own |
| 40200098, 40290745, 43140112 | The judge | It looked every 40 ms, and missed a leader that was still catching up and a leap of a clock that lasted 20 ms |
| 43120577 | The judge | **Mended afterwards.** An order was still open during the next loss's partition, and rightly found a shard out of reach. The judge knows only of the operator's own cuts |
| 30131157 | The operator | It waited for an order that the command had refused |

## What the seeds found before

About 8,000 seeds ran while the crossings were being built.

| What happened | Now |
|---|---|
| A lone survivor [waited for a second clock](bugs/lone-copy-needs-two-clocks.md) for ever, in one seed of a hundred | Fixed |
| A replica that [was never opened](bugs/unopened-leftover-holds-up-order.md) held up an order for ever. It had moved away, or was half founded, or its deletion had failed | Fixed |
| An order was declined because a leader lacked the id of an order that had never been obeyed | Fixed |
| A restored shard took over a doubt with some slots, and never searched | Fixed |
| A capture was dated a tenth of a second after its hold's expiry | Fixed |
| A notice of files that were set aside hid why a leader refused everything | Fixed |
| Of two shards that were ordered together only one obeyed. The other's lost nodes returned with a move that the first lacked, and those slots had no owner | The forced shard now stays in doubt and lists `stranded_slots`. That needs a restore, so the operator erases such replicas |

## Wrong guesses in the simulation itself

- **Most losses lost nothing.** A machine that loses power keeps what it has sent in the network, and the survivor got it when the partition healed. That was so in 0.5.0 too. Resetting the
  connections first raised the seeds that lose an acknowledged payment from 27% to 48%.
- **The bait missed the tails.** With the cut of a tail taken out, 900 seeds passed, and 300 more that had only the likeliest shape. A deposed leader logs one entry, and in a young
  cluster that paid nothing, since a shard's first payment to an account takes several. Nodes outside the partition also carried the first body to the new leader. Only the seeds from 43100000 on have the mended bait.
- **The operator may not bring every node back.** Lost nodes return with old data because that finds more, but an obeyed order rests on their being gone. Three rules say which replicas are erased first, and
  each came from a failed seed. `Lineages.isAbandoned` has them. We took them for limits that no system could avoid, and [a review refuted that](indistinguishable-histories.md#lost-nodes-that-return-with-their-data).
- The simulation does not compare replicas as the audit does. So a copy stays uncompared there, and its shard asks for the node that is away more often than a real one would.

## Planted weakenings

Each ran alone on the seeds of losses from 510000.

| Weakening | Seeds until one failed | How |
|---|---|---|
| A copy that holds a handover is declined | 4 | The judge found the reason false |
| A copy that lacks a handover is obeyed | 5 | The slots never agreed with the map |
| A copy that lacks an arrival is obeyed | 9 | The cluster never settled |
| A copy that lacks a forced quorum is obeyed | 32 | The cluster never settled |
| The mending searches no other shard | 30 | The check of resent keys failed |
| The mending walks no account | 31 | A request was never answered |
| No tail is cut | 5, in seeds of four or six nodes, two shards and one loss. Of the usual seeds, 400 passed | A key had two transactions |

## What a seed costs

A seed with all faults takes about 1.7 s of a core, and one in 39 has a loss. So seeds of losses have a plan of their own, with a small cluster and no faults before, and take 1.1 to 1.2 s. They leave
the probes before rare changes of a disk to the others, and compare replicas at every 256th entry. Their profile is flat.

A JVM spends one to two minutes of a core on compiling. Its memory stayed under 3.5 GB, so it now runs 2,500 seeds and not 600.

## The second attempt

At least 30,000 seeds of losses from 41000000 ran on cd42cc54, and only 41015960 failed, since [two orders waited for each other](bugs/orders-wait-for-each-other.md). We stopped that run when a review showed that the operator's
erasing of returning replicas hid two avoidable losses. After their fix, 50,400 seeds from 45000000 ran on a524422e, at about a second of a core each. Of them 50,394 passed, and 40 of those ended in the listed wait for a restore.
Six stalled. Each passes when its fix alone is put on that commit, but for 45042170, which then ends in the listed wait, as 45004275 does.

| Seeds | In | Cause |
|---|---|---|
| 45033948 | The product | Emptied replicas kept an abandoned lineage with more forced quorums, and never joined the serving one. A tester found the same on real processes |
| 45042170 | The product | A forced shard waited for good, with no exception listed, beside one that had come back without its own forced quorum |
| 45004275 | The judge | A caller had closed the exception that it looked for |
| 45009454, 45018782, 45043799 | The operator | It repeated orders that were rightly declined until the wait ended |

The stories of the mending ran until 10,000 of each kind passed on one commit. Every failure needed an older release's entries. The three other kinds passed all 90,000 seeds each.

| Seeds of each kind | Failures | Cause |
|---|---|---|
| 35,000 from 8000000 | 8015976, 8027289 | [Moves of 0.3.0 through a third shard](bugs/old-moves-through-a-third-shard.md) left a slot with two owners |
| 15,000 from 8100000 | 8113030 | [An old mending searched too little](bugs/old-mending-searches-less-than-promised.md) |
| 10,000 from 8200000 | 8201294 | A copy lacked an old arrival and the handover after it |
| 10,000 from 8300000 | 8306524, 8308069 | [A key paid twice](bugs/rebuilt-claim-hides-a-renewal-after-a-move.md). The last fix declined a whole copy |
| 10,000 from 8400000 | 8404068 | The same fix declined another |
| 10,000 from 8500000 | None | |

So the two kinds with an older release failed once in about 26,000 stories, and that rate has not been shown to fall. More such faults probably remain. Each so far needed several lost quorums, with copies or results from before the upgrade.

After one round trip, benching, sealed keys and the archive had been added, 6,000 seeds with all faults ran from 46000000 on aa053ffd. In 46001661 and 46002559 [a shard's archive never began](bugs/archive-never-begins.md).
In 46005235 the judge did not know which object a deleted chunk leaves missing. No seed below 1,000,000,000 makes card payments.

## How much the seeds reach

JaCoCo counted these lines over seeds 0 to 999. Real sockets and threads are most of what `net` and `runtime` miss, and ribbon filters
most of what `storage` does.

| `consensus` | `ledger` | `storage` | `net` | `runtime` | `host` | `routing` | `cluster` | `node` |
|---|---|---|---|---|---|---|---|---|
| 96% | 90% | 88% | 59% | 63% | 84% | 99% | 82% | 94% |

The seeds sync from 20 places. Removing the sync is caught within 200 seeds at 17 of them. The other three are in the store's working directory, and the store's own crash test catches those.

These were the latest large runs of new seeds before [the last ones](#the-last-runs-before-the-release). The sections above have the ranges, the earlier runs and each failure's cause. A seed plays differently once the code changes.

| Kind | Code | Run | Failed |
|---|---|---|---|
| Whole nodes, losses | a524422e | 50,400 | 6 stalled. Each cause is mended, and none broke a check of money |
| Stories of the mending | 9430a2ca | 10,000 of each of five kinds | 0 |
| Whole nodes, all faults | aa053ffd | 6,000 | 3, in the archive. Each cause is mended, and none broke a check of money |
| Bare shards | ef2eca76 | 23,520 | 0 |

The other simulations had these runs on 0.5.0.

| Kind | First seed | Run | Failed |
|---|---|---|---|
| Replicas, in three sizes each | 27000000 | 100,000 | 0 |
| Bare cores, in two sizes each | 27000000 | 100,000 | 0 |

Of the seeds of losses that passed, 98% forced a quorum and 45% lost an acknowledged payment by it. These shares of all of them did so and also met something else.

| A further loss | Growth | Wrong clocks | All three | A loss during a mending | A rival survivor | A deposed leader as survivor | A paused node |
|---|---|---|---|---|---|---|---|
| 32% | 34% | 34% | 20% | 12% | 9% | 22% | 8% |

They gave 317,819 orders, and 33.5% were declined. Of those that were obeyed or lacked a milestone, 6.8% lacked one. The seeds aim at
moves and rivals, and their operator picks copies at random and repeats orders, so these are no forecast for a real loss.

| Outcome | Share |
|---|---|
| Obeyed | 59.7% |
| Void, since its node stopped or its copy was overruled | 6.8% |
| Declined: a forced quorum is missing | 2.3% |
| Declined: a handover or an arrival of slots is missing | 2.1% |
| Declined: the copy is empty, or a peer has more | 4.9% |
| Declined: the shard has a leader, or a peer has the order | 13.4% |
| Declined: a node is silent, paused or back | 10.8% |
| Declined: another shard has no replica running | 0.1% |

The journal has [the earlier runs](seeds-of-0.5.0.md) for 0.5.0, [a run of 806,000 seeds](seeking-windows.md) on 0.4.0, [the planted bugs](whole-node-simulation.md), and
[which removed fixes the seeds find](removed-fixes.md).

## The replicas' own seeds, and compared copies

On feaf980d, the 50,000 seeds from 81000000 all passed in both simulations of the `consensus` module: `SimulationTest` with one, three and five replicas each, and `AdversaryTest` with three and five.

Once the whole nodes [compared their copies](freeing-a-copy.md#in-the-simulation), 3,000 seeds of losses from 71100000 all passed on 0e04db50. These had failed on the way, or in runs with all faults.

| Seeds | In | Cause |
|---|---|---|
| 71000010 and four more | The product | Our first fix of [an earlier survivor's map](bugs/earlier-survivor-spreads-its-map.md) kept such a survivor from rejoining |
| 71000326 | The product | [An order was set aside unanswered](bugs/order-is-set-aside-unanswered.md) |
| 71001499 | The product | A time that two lineages shared was restored from the abandoned one |
| 61011209 | The product | [A restore forgot a new shard's forced quorum](bugs/restore-forgets-a-new-shards-forcing.md). Seed 61018853 showed the same symptom, and was not replayed |
| 61012854 | The product | [The only confirming follower fell behind](bugs/confirming-follower-falls-behind-retries.md) |
| 71000045 | A stated limit | Wrong clocks made an abandoned survivor's archive look like the later |
| 61000444, 61010020, 2000013675 | [The nemesis and the operator](loosened-tests.md#two-faults-of-the-simulations-own) | Two disks forgot, and orders were given up or repeated against the runbook |

## The last runs before the release

**The aim of 50,000 seeds of losses on the final code is missed.** The machine was full, and the release candidate, 80a84682, had 1,020. The operator had just been [made stricter](loosened-tests.md#undoing-the-looser-changes-before-060).
A cell gives the seeds that ran, and in brackets those that failed. Batches that were stopped before their first count are left out, though one of those found seed 92000622.

| Kind | 29a3ff7e | e7d1ec2a | c699a0cf | 105e7f34 | 80a84682 | The candidate's first seed |
|---|---|---|---|---|---|---|
| Losses | | 440 (1) | 1,000 | | 600 (1) | 97000000 |
| Losses, always with an archive | | 700 (1) | 1,510 | 330 | | |
| Losses with eviction | | 10 | 60 | 930 | 420 | 2097100000 |
| All faults, with cards | | 100 | 410 | | 520 | 1097000000 |
| All faults, with eviction | | 70 | 250 | | 290 | 2097000000 |
| All faults, each with a forced quorum that loses nothing | | 40 | | 510 | | |
| Stories of `ForcedQuorumTest` | 35,000 | | | 10,000 | 10,000 | 9600000 |
| Stories of `OldOrderSeedsTest` | 120,000 (1) | | | 96,000 | 24,000 | 9700000 |
| Both simulations of `consensus`, in each size | | | | 8,000 | 8,000 | 97000000 |

The losses under c699a0cf ran on a draft of it, with the same rules for forced quorums. From there on, 92 seeds lost power beside an earlier survivor, 42 asked an archive beside a rival with a later date, and 2 ended in the listed wait for stranded slots.

| Seed | In | Cause |
|---|---|---|
| 92000622, 93200054 | The product | [An empty replica](bugs/empty-replica-claims-more-log.md) held up an order, and then had the only copy set aside. Fixed |
| 93100112 | The product | [A refusal sent the operator to an abandoned copy](bugs/refusal-points-to-abandoned-survivor.md). Fixed |
| 9210163 | The product | [A key paid twice](bugs/lost-claim-returns-with-its-slot.md) after orders of 0.5.0. Fixed. That is one in 240,000 such stories, so more may remain |
| 97000057 | The judge, and then a listed wait | A rival had answered another shard's order, and was lost. An empty node took the first survivor's copy from the archive, which set the rival's aside when it returned. Every copy then lacked that order, so the shard waits for a restore. The judge is mended. The operator [now restores there](loosened-tests.md#a-seed-that-needs-a-restore), and the seed passes on that commit's nodes |

Scripted tests show the first two fixes. Their three seeds were not replayed, since they now play differently.

## Further seeds, and seeds that end in a restore

With `-Dsimulation.restore=true`, every machine is lost amid the forced quorums, and the archive's latest time is restored. Each run was stopped, so its count is that of its last report.

| Code | First seeds | Losses, some always with an archive | Ending in a restore | Failed |
|---|---|---|---|---|
| c6f53b81 | 101000000 | 7,000 | | 3 |
| A draft of b71e61f6 | 102000000 | | 1,160 | 2 |
| b71e61f6 | 103000000 | 1,500 | 1,000 | 5 |
| c73ef1e0 | 104000000 | 2,500 | 1,500 | 6 |
| 8a77c482 | 105000000 | 2,500 | 2,000 | 0 |

None paid a key twice. Each passes with its fixes laid over the commit that it failed on.

| Seeds | In | Cause |
|---|---|---|
| 101007786 | The product | [A restore left out a shard that had slots](bugs/restore-leaves-out-a-rivals-new-shard.md) |
| 102001891, 103100300, 103200143 | The product | [The restore was stranded too](bugs/restore-is-stranded-too.md) |
| 103200926, 103200929, 104201050 | The product | [A restored mending asked a missing shard](bugs/restored-mending-asks-a-missing-shard.md) |
| 104200754 | The product | [The search for the latest time gave up](bugs/newest-time-gives-up.md) |
| 101015506, 103200250, 104100302 | A listed limit | An earlier survivor's copy from the archive overruled the present one, and [the operator restores](loosened-tests.md#a-seed-that-needs-a-restore). For the second, the archive's damage is first undone |
| 101005844, 102002166, 104101142 | The operator | It did not stop a node, as the runbook says to |
| 104200015, 104200956 | The judge | It called a true refusal false, and a right 503 a stall |
