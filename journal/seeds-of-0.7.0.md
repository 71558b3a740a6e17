# Seeds on the way to 0.7.0

A release needs 10,000 new seeds of losses and 3,000 that end in a restore to pass, after the last change to recoveries. **0.7.0 has not shown that.** [Its last runs](#the-last-runs) were shorter, and had failures.

```sh
JAVA_OPTS=-Dsimulation.losses=true tools/drills/simulate.sh 90010000000 10000
JAVA_OPTS="-Dsimulation.losses=true -Dsimulation.restore=true" tools/drills/simulate.sh 90011000000 4000
```

The first takes about 620 core-minutes and the second 190, on shared cores, with up to 1.7 GB for each JVM. Only the seeds that reach `RESTORED_IN_PLACE_OF_AN_ORDER` count as restores, which is 78%.

## The runs

Each was stopped early. The counts are of batches that had ended, and the failures include those of the others.

| Code | First seeds | Losses | Meant to restore | Restored | All faults | Failed |
|---|---|---|---|---|---|---|
| 603e0c56 | 110000000, 111000000, and 90001000000 to 90003000000 | 6,600 | 3,600 | 2,815 | 900 | 38 |
| A draft in which the operator left tied clocks alone | 114000000, 115000000, 90005000000 and 90006000000 | 900 | 1,800 | 1,425 | | 10 |
| A draft with all the fixes to the product that are below | 116000000, 117000000, and 90007000000 to 90009000000 | 2,000 | 1,600 | 1,256 | 400 | 4 |
| 7f0180fd | 90012000000 and 90013000000 | 350 | 350 | 274 | | 1 |

With that last draft, 150 seeds with a forced quorum that loses nothing passed too, and 150 with jumps of all clocks.

70000500008, 70000600016, 70000600050, 70000700113 and 1000700228 had failed on earlier commits. They pass on 603e0c56 both ways, but may play differently there, so their first failures stay unexplained.

## What failed

No seed paid a key twice.

| Seeds | In | Cause |
|---|---|---|
| 6 | The product | [Restored keys asked a missing shard](bugs/restored-keys-ask-a-missing-shard.md) |
| 3 | The product | [A restore mixed two histories, or refused every time](bugs/restore-mixes-two-histories.md) |
| 11 | The product | [Orders were declined for stale reasons](bugs/orders-declined-for-stale-reasons.md) |
| 1 | The product | [The index of old charges was lost](bugs/lost-index-of-old-charges.md) |
| 90003000396 | The product | A survivor stopped at the claim of its own earlier order, which it was still withdrawing. That is fixed, but the seed was not replayed |
| 5 | The model | It did not know that the fees can lack the funds for a cart's refund |
| 20 | The judge or the operator | [Each is listed](loosened-tests.md#what-10000-further-seeds-changed), but for 90005000218, which passes with the mended judge |

## Those that were left open

Each was replayed on its own commit, and then with only its fix laid over that.

| Seed | Cause | Replayed |
|---|---|---|
| 90013000487 | [A restore mixed two histories](bugs/restore-mixes-two-histories.md), through an exception that an earlier fix had made | It failed, and passes |
| 90001001583 | [The right copy was declined for what a rival remembered](bugs/right-copy-declined-for-a-rivals-memory.md) | It failed, and passes |
| 90007001548 | Probably the same | No. Its draft was not kept |
| 90009000002 | [An empty replica outlasted its move](bugs/empty-replica-outlasts-its-move.md) | No, for the same reason. A scripted story shows it |
| 90009000010 | [The model was wrong](bugs/model-doubts-refusal-of-two-charges.md) | |
| 90003000832 | [Two quick restarts need a check of the clocks](bugs/quick-restarts-need-a-check-of-the-clocks.md) | |

## Further seeds on 19aede19

| Seed | Cause | Replayed |
|---|---|---|
| 91001002049 | [A waiting order missed a survivor that had come back](bugs/waiting-order-misses-a-returned-survivor.md). The seed only stalled, but the same mistake can lose a payment | It failed, and passes |
| 91004000139, 91004001208 | [A restore mixed two histories](bugs/restore-mixes-two-histories.md), around a new shard that had no time yet | They failed, and pass |

## The release's seeds on c9da0d51

| Seed | Cause | Replayed |
|---|---|---|
| 92001001816 | [The judge was wrong](loosened-tests.md#what-was-made-strict-again). Orders parted with no archive, which is a listed limit, and the judge demanded a time from before the archive was set | It failed, and passes |
| 92001001074 | **Open.** [An order that had been counted on was repeated with the archive](bugs/repeated-order-takes-the-archive.md), which leaves only a restore | It fails, and an expected failure pins it |

## The last runs

Both were stopped for lack of time. The counts are of batches that had ended.

| Code | First seeds | Losses | Meant to restore | Restored | Failed |
|---|---|---|---|---|---|
| c9da0d51 | 92001000000 and 92002000000 | 3,200 | 2,000 | 1,558 | The two above |
| With the last change to recoveries, e96f49fb | 92003000000 and 92004000000 | 3,000 | 1,400 | 1,137 | [92003002951](bugs/command-stalls-after-a-forced-quorum.md), which is open |
