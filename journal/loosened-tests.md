# The excuses in the fault tests

Several fault tests were loosened after seeds had failed. A reviewer who wrote none of those changes, a model, took each excuse out and ran seeds that include its faults.
**None hid a fault of the product as it is now.** Four are gone or narrower as a result. The stricter seeds for losses are in [another entry](removed-fixes.md).

## Taken out or narrowed

| Excuse | Without it | Now |
|---|---|---|
| A founder that missed its founding counts as an empty disk | 800 seeds with growth, kills and empty disks passed. It also counted any node that was merely down, so it spared more than it said | Gone |
| A restored ledger may have extra transactions from before the backup's time | 600 seeds with backups and jumps of all clocks passed. A restore now sets each shard's clock to that time | Gone |
| A late capture is excused if the clocks may go back | The same seeds passed, and 2,000 on bare shards | Only in runs that start at cluster version 4 |
| No quorum is forced while a disk may hide damage | 5 of 200 seeds waited for ever. We read two, and in both the survivor had the damage, so no sound copy was left | Only if a survivor may have it. 200 such seeds passed |

These had gone already: the forgiven halt for another history, the node that may stop after a loss, the wait before a jump of the clocks, and the rule against losing a disk while a shard is short of voters.
A seed that loses writes now sends every key again, runs the audit and restores a backup. A story with stranded slots now checks its balances and keys.

## Kept

| Excuse | Why it is sound |
|---|---|
| After a loss the model is off, and so is the check of key expiry | The model allows no loss. With keys that last minutes, a second payment is right, so one loss seed in 101 checks no keys |
| The audit waits a minute, and skips paused nodes | A timeout only ends that round of the audit, so more patience means more checking. With 100 ms and no skipping, 150 seeds passed |
| Only a stopped node's disk is erased | No accident empties a disk under a process that goes on writing to it. We did not run this one without |
| At most two slow accidents in a seed | It saves time and forgives nothing. With eight, 100 seeds passed |
| `bench` accepts a first answer that is marked as a replay in a step that resent something | The promises allow that during a fault. The fault test's model still allows at most one answer without the mark |
| `AdmissionTest`'s three bounds | Each follows its rule: a run that is 600 ms shorter, a horizon of 300 ms for 250, and a sixth of the time for an eighth. Another test has the longer stall |
| `FrameCountTest` has one sweeper | A real cluster has one for each 128 leaders, and the test has 32 |
| Revocations have their own connections in the fault test | HTTP answers in order, so a slow request delays those behind it on its connection whatever the ledger does |

## Planted bugs that had no verdict

| Plant | Caught by |
|---|---|
| Each of the three syncs of the store's working directory | The store's own `CrashTest` |
| A debit on a home whose slot is leaving | Seed 393 of the bare shards. No scripted test of the gateway does |
| A vote that is given before it is on disk | None of the core's tests did, so `QuorumRulesTest.aVoteInATermThatIsKnownAlreadyOutlivesARestart` is new |
| A new field that is taken before it is switched on | `RollingUpgradeTest`, which times out at the request that should have been turned away |

Why two tests once failed in a timed run of the suite is still not known, since the record does not name them.

## The model's check of refusals

It is looser than in 0.4.0, in step with the product. It accepts `refund_exists` for a refund with no id if a free notice of that amount may have arrived, and for a label whose refund may have failed.
It does not know the cluster version, so it neither demands that refusal at version 5 nor forbids it at version 4. With the rule removed, 400 bare seeds passed. We left it so, since a run may be finalized at
any moment, and scripted tests catch both mistakes: `RefundNoticesTest` the missing rule, and `NoticeOrderTest` the missing gate.

## Tests that the later fixes changed

A reviewer that wrote none of them, a model, read each change to an existing test or checker from 4e86b4f1 to e4f571c1, and ran the doubtful ones. Most were stricter. These were looser.

| Change | What was done |
|---|---|
| `MendingTest` lost an expected failure of version 4 whose story still pays twice | It is back, with its warning in the manual |
| `LastCopyTest` stopped its node gently, and waited longer | It kills the node again, and waits as long as before. Its one failure came in a run during which the machine's own clock leapt |
| Two expected failures passed once their orders carried a fresh map | One is back, with a stale map |
| `KeysAfterLossTest` waits for an admin key, where it used to demand it at once | It now checks that no revoked key works meanwhile. The key gets 401 until the review ends |
| No test shows that the recovery of the map waits for the keys to be marked for review | Nothing yet |
| The fault test waits up to 90 s for its backlog before two timed faults, so they never meet one | The wait is gone, and the timing is that of 0.4.0. It [can fail](bugs/fault-test-counts-earlier-backlog.md) on a full machine |
| No replay reached a restored ledger before its slots were in place, no dated fact reached a key in its first use, and a test of healing checked a balance for a state | All three are checked again |
| `RestoreTest` demands `id_lost` where two expected failures demanded that the id lead to its replacement | It stays. This is a limit that was accepted, and no fix |

## Three tests of forced quorums

Testers, who were models, judged these looser than they had been. A developer that wrote none of the changes, a model, read them again.

| Change | What was done |
|---|---|
| `ForcedMapTest.unlessNoOtherNodeIsLeft` starts node 3, where the growth used to end without it | The old demand was wrong. To the survivor that story looks like `nodesThatWereBeingAddedMayBeLeft`, where such a node holds the new shard's payments. The test now also demands the wait, and that `status` explains it |
| Three expected failures of `MendingAtVersion4Test` passed once their orders finalized | An order of this release does finalize there, so those tests stay. One that 0.4.0 obeyed does not, so the three old stories are back as expected failures, and in the README |
| `Resending` excused an acknowledged request if another body under its key was answered with its id | The old check was wrong, since a deposed leader's transaction can have the same id. But the excuse trusted the answers. It now needs the feed to hold the other transaction and not the first. What must survive, and every replay, is compared with the feed's whole transaction and not only its id |

## The last changes

Another reviewer that wrote none of them, a model, read each change to an existing test from f68a23e0 to 8eee8546. No checker of the fault test had changed. These were not as strict.

| Change | What was done |
|---|---|
| `StripeRefundsTest` lost a story in which a fetched success ends a return that is 100 s old | The fix that removed it is safer, since such a fetch may have come before the return. The story is back as an expected failure, and passes with a return that is 400 s old |
| `ForcedMapTest.unlessNoOtherNodeIsLeft` no longer started its three nodes together | It plays both ways |
| `ArchitectureTest` lets `server.http` use `runtime` | It stays. Other layers have that edge, and it is no fault test |
| `MovedNoticesTest` waits 0.7 of a day, where it waited 0.9 | It stays. The old timing relied on a notice that outlived its day, and `eachFactKeepsItsOwnDayThroughAMove` covers the overdue case |

## 0.6.0: `root` goes off after a forced quorum

| Test | Change | Reason |
|---|---|---|
| `LastCopyTest`, the scenarios and Stripe tests that force a quorum, and `EarlierReleasesTest` for the two archives with a forced quorum | The operator turns `root` on with the rescue key before going on. No check of money changed | [The rule](bugs/root-revoked-for-good-returns.md) turns it off |
| The scenario `rival-orders` | If an order was accepted, it turns `root` on with the printed key, and waits until each survivor takes it before it offers the payouts. Its checks of money are the same | The same. Every payout would otherwise get 401 |
| `AdminKeyAfterLossTest`: three cases that expected 200 for `root` or 401 for the rescue key | They expect 401 for `root`, and the rescue key works at once | The same. Fewer old keys work than before |
| Three cases in which the other shards keep the keys on | They hand over a rescue, as every order since 0.5.0 does | Without one, the keys now go off |
| `KeysAfterLossTest`: two cases of a lost or late review, and the one in which the operator shows the revoked key; `ForcedMapTest.theKeysAreMarkedForReviewBeforeShardZeroHasASecondCopy` | Deleted | The review no longer reads that register, the number of copies or the operator's key, so each had become the same as a case that stays |

## 0.6.0: every shard answers an order

[The rule](checking-an-order.md) declines some orders that tests expected to be obeyed. Where it does, the test now demands the refusal and its reason, brings the lost nodes back, and makes the same checks of money.

| Test | Change |
|---|---|
| `ForcedMapTest`: the survivor that missed moves, and the drained node beside empty or old disks | Declined. They still demand that the survivor answers for no moved account |
| `ForcedMapTest`: the cases in which the other shard is stopped | Declined until that shard runs, and then obeyed. The wait for the map is still shown, by stopping it again |
| `ForcedMapTest.norIfTheOrdersMapIsOutOfDateToo` | Renamed, and pinned to its symptom. Three new cases show that one informed node is enough |
| `GrowingPastATailTest` | Declined. It demands that the growth ends, where one case demanded that it waits |
| `ReplacedSurvivorTest` | The two cases of a lost tail are declined. The three that keep a committed tail now grow first, and use a deposit. `ForcedTogetherTest` has the check of `set-aside/` |
| `ForcedGrowthTest.movesThatBothTheirSidesHaveLostAreMadeAgain` | Its story is declined, since a third shard remembers. A story with two shards has taken the name |
| `ForcedAtVersion4Test`, now `ForcedBeforeFinalizingTest` | Every order finalizes, so the case that stayed at the old version is reversed. The case of a missed move is gone, and `ReplacedSurvivorTest` checks that opening balance |
| `UnknownSurvivorTest`, two cases | The orders are given together, and one case grows before the survivor stops |
| `ReshapingTest` and `LostTargetTest`, one expected failure each | They pass, with an order from the operator. Nothing else can tell lost founders from ones that are cut off |
| A tester's script, `forced-map-forgets-shard` | It demands that a copy which missed a whole growth is obeyed in the end. `LastCopyTest.aCopyThatMissedAGrowthIsDeclinedAndNoPaymentIsLost` plays it on real processes, demands both refusals, and checks every payment once the lost nodes are back |
| `ForcedTailTest` | Rewritten for the new check. Stories in which the payer had moved are declined |

## 0.6.0: no payment is chosen by a guess

| Test | Change | Reason |
|---|---|---|
| `ReusedKeysTest.noChargeGoesToAReusedKeyThoughThePaymentsShardHasBeenDown`, the reused key of `StripeTest`, and `ExceptionCheckTest.noSuccessReachesAKeysSecondPaymentWhateverItsDate` | A young charge or success under a reused key is `unmatched`, where it was applied. `StripeTest` then names the id, and checks the same money as before | [The rule](reused-keys.md) |
| `StripeRefundsTest`: `twoReturnsAreCountedThoughTheSuccessBetweenThemIsLate` and `andWithinAMinuteOnceThatSuccessComes` | Replaced by `returnsWhoseSuccessNoFetchHasShownAreOneException`, with the same balance and one exception for all returns | [A closed one returns only after a fetched success](objects-describe-themselves.md) |
| `StripeReturnsTest.aSecondReturnIsListedThoughTheFirstWasClosed` | The success is delivered before the next return happens. It now runs without `api_key` too | The same |
| `StripeReturnsTest.aFetchedSuccessHidesNoReturnThatOvertakesIt` | The stand-in gives the stale success once, and no longer to every fetch | A fetch that begins after the return cannot be stale |
| `StripeBouncesTest`: `underVersion4ItSaysThatARecordedRefundCountsAgain` and `anExcessIsWithdrawnThoughTheEarlierReleaseHasRewrittenItsFile`; `StripeLossesTest.theEarlierReleaseCannotReadAFileOnceItsDismissalHasGivenMoneyBack` | Deleted | Nothing is served at version 4, or beside 0.4.0 |
| The model's `UnmatchedCheck` | It accepts a closed `unmatched` under a charge, if it names a fact that was sent for that charge. An open one still fails | A refund is listed while it waits for its charge, and the load's operator may close it then |

## 0.6.0: a copy confirms nothing

`DivergenceTest.aCopyAndItsSourceServeWhileTheThirdIsAway` is reversed, as `aCopyAndItsSourceWaitForTheThirdAndSaySo`, since a sound copy and a wrong one look alike. Its two checks of money now follow the third's return,
and are also made with the third away in two new cases: after the copy has been compared, and when the third was a copy too.

## 0.6.0: nothing is served at version 4

| Test | Change | Reason |
|---|---|---|
| `MovedKeysTest`: two cases of a growth at version 4. `NoticeOrderTest`: two of refunds. `RestoreTest.aLostIdThatCarriesNoKeyRecordsNothingAtVersion4`, and all of `StandInsTest` | Deleted | Each sent a request to a cluster at version 4, which [no node now takes](ending-version-4.md). `FullStopTest` and `EarlierReleasesTest` check that |
| `ForeignIdsTest`: the cases that announced version 4 | They store what that version stored, and expect the same replays | The same. Its keys outlive it |
| `BackupTest.theReleaseBeforeCanRestoreThatBackupUntilTheUpgradeIsFinalized` | Deleted | It needed a growth before `finalize`, which `FinalizationTest` sees refused |
| `GuessedTagTest` and `RestoreTest` | They end the backfill before they move slots | No slot moves until then. `BackfillTest` keeps the case in which version 5 had moved one |

## 0.6.0: a hold's two ages

[The rule](hold-ages.md) turns these answers into waits. `assertWaitsUntilVoided` demands that the capture gets 503, that a void then succeeds, and that the capture's retry gets `hold_ended`.

| Test | Change |
|---|---|
| `ClockJumpsTest`: `aHoldThatAJumpHasCarriedPastItsTimeMustBePlacedAgain`, `anotherShardsJumpEndsNoHold`, `aRestartWithClocksTwoHoursAheadEndsNoHold` | The capture waits, where it succeeded |
| `HiddenStopsTest`: the cases whose names say that holds wait, `aJumpThatHasBeenUndoneHidesNoLaterStop` and `clocksThatWereBehindBeforeAnUpgradeHideNoLaterStop` | The same. Each still demands that no late capture succeeds. Those with an upgrade go from version 5 to 6, where they went from 4 to 5 |
| `ClockJumpsTest`: five cases of a replica's word about a stop | They are now three, in which the hold ends later by the stop. They check the held funds on both sides of that time |
| `ClockJumpsTest.onceIgnoredClocksAreBackAHoldRefusesDebitsAgain` | The clocks jump a year, where they jumped a day. Ledger time follows a day, and the debit then waits |
| `LedgerTimeTest`: the cases that use `assertHoldWaitsFrom` | After an outage that only a cut-off replica saw, the hold ended on time. Now its capture and a debit get 503, and the debit must succeed within 7 s for each outage |
| `UnfinalizedJanitorTest` | It no longer checks that a replica has an outage to tell of, since none does |

## 0.6.0: the shared horizon

| Test | Change |
|---|---|
| Every test that lets a key expire at version 6 | It has the shards forget, as [the janitor](shared-horizon.md) would. No check changed |
| `MovedKeysTest.anOldTargetBringsNoExpiredKeyBack` | The key has had 33 days before another shard's stop, where it had 30, since that stop now keeps it |
| `MovedKeysTest.aKeyThatMovesToAnOldTargetAfterAStopLastsTheRestOfItsLife` | It no longer demands that the target's horizon stands still, since that is never ahead. The key must last just as long |
| `MovedKeysTest`: three tests of a key that its target had passed | One now demands a replay, where it demanded 503. The other two have the key passed at version 5, and move it to a founding shard |
| `ReusedKeysTest.noChargeGoesToAReusedKeyThoughThePaymentsShardHasBeenDown` | It tells the other shards to forget, as version 5 would have. No check changed |
| `EmptyRestoredShardTest` | It compares the two shards' own counts, which used to be their horizons |

## 0.6.0: `reconcile` can be undecided

No report that these tests refused now passes. `VerdictsTest` is new, and demands that one run over all periods fails each wrong row.

| Test | Change | Reason |
|---|---|---|
| `JudgeTest`: the ten expected failures, most of them renamed | Nine expect `undecided`, and those that a longer run decides check that too. The tenth agrees as it asked, and is undecided if only the failure gave an amount | [Three verdicts](three-verdicts.md) |
| `JudgeTest`: eight assertions on a debit that was under way at an edge, and one on a capture that was heard of just after `--from` | `undecided` for `differs` or `missing in report` | The debit may have been booked late or never, and the capture in two pieces |
| `JudgeTest`: twelve assertions on a refund with a `refund_failure` row, and two cases of `aRefundThatIsPaidAgainMayHaveNoRowMissingRepeatedOrWrong` | `undecided` for `differs` | It may have come back unheard, or its rows have no dates |
| `JudgeTest.aDisputeMayBePreventedInOnePeriodAndReopenedInTheNext` | `undecided` for `missing in report` | The dispute is still open |
| `JudgeTest`: the three tests that a missing charge, capture or dispute row fails one of its reports | A run over both periods must differ, for the dispute once it has ended | Each report alone is also a right one |
| `ReconcileTest.aRefundsReturnIsJudgedByNewsFromAfterThePeriodToo` | Exit 3 for the period, and 4 for the run up to the present | The refund may fail once more just after `--to` |

## 0.6.0: the independent check

A reviewer that wrote none of them, a model, read each change to an existing test or checker from 799eb6ad to bd61184a. A rule implies each change in the sections above, and their checks of money stand, but for these three.

| Change | What was done |
|---|---|
| The callers of `payledger chaos` voided a hold after 16 attempts to capture it. None of its faults may leave a hold in doubt for long, so that could hide a wait | They no longer do. A run with both faults of the clocks, partitions and losses of all power passed |
| `UnmatchedCheck` accepted a closed `unmatched` for any of Stripe's facts | It accepts one only for a refund or dispute that was sent before a full capture of its charge was acknowledged |
| Two declined stories of `ForcedTailTest` ended at the refusal | They go on to force the later copy, and check the balance as before |

These had not been recorded. Each stays.

| Change | Why |
|---|---|
| The simulations' callers void such a hold in every plan | Ledger time follows some of their jumps. So the seeds cannot show that right clocks delay no hold, which `HoldTimingTest` and `HoldAgesTest` demand |
| After a loss, a seed waits up to two minutes for the mending, where it ran for 15 s and went on | There may now be several losses, and the end of the mending is demanded |
| A seed's operator finalizes before it grows, and `Invariants` forgets the states of a lineage that a rival has replaced | No growth comes before finalizing, and the old seeds had no rivals |
| The model lets a capture be late by a step back of most clocks near a restart | No ledger can see that. Its other allowances for holds and dates fell from an hour, or 30 s, to a second |
| `TimekeeperTest` lost the case in which the date limits what a peer's stopwatch adds | Monotonic clocks are assumed to keep their rate. A new case has the leader's word take such a jump back |
| The old stories of `ForcedQuorumTest` and `RivalSurvivorTest` are now `OldOrderSeedsTest` and `OldRivalSurvivorTest`. Some of `MendingTest`, `GuessedTagTest` and `ReturningHomeTest` begin at version 5 | Only an older release obeys those orders. Their chosen seeds and checks of money stay. The kept tails are checked by the new stories |
| Three expected failures of `RivalSurvivorTest` and one of `MendingTest` demand a refusal. `MendingTest.aRestoredLedgerMovesSlotsAndMendsItsOwnFirstLoss` keeps its move | Those copies lack a milestone. Each then checks its money |
| `MendingAtVersion4Test`, `AwaitedUpgradeTest`, `GuessedTagTest` and `FinalizationTest` lost their cases that stayed at version 4, and `PausedMoverTest` left that version | Nothing is mended or served there |
| `RescueKeyTest` and `ForcedQuorumOrdersTest` no longer check a noted revocation or an order's silent nodes | `root` always goes off, and every order finalizes |
| `Aftermath` takes 503 for 402 from a debit of more than an account shows, in a seed whose clocks jumped by days and if the reason is a hold in doubt | That is the wait of a hold's two ages. The debit must still not be paid |
| In a seed that loses no write, the operator starts the lost nodes if a shard's running replicas are copies of each other | ~~Such a shard answers no order~~ Gone, since such a shard now answers |
| A seed's caller gives up on the statement of a missing account | Only after a loss, and the opening is still checked |
| `Survivors` does not demand obedience of a deposed leader whose log parted before version 6 or before the last loss | It may lack or remember a milestone. Its committed entries must still be kept |
| `ReconcileTest.aDisputeMayComeBackInPart` sends the charge first | A dispute's label no longer names its charge's payment |

Keys now expire only when the shards are told to, so a test that a key lasts might pass for that reason alone. With the gaps left out of a key's age, each test of the ledger's keys that failed in 0.5.0 still fails, or its successor does.
Only the two of version 4 are gone.

## 0.6.0: a copy that lacks a milestone is declined

In the ledger's tests, every loss at version 6 now goes through a judged order.

| Test | Change | Checks of money |
|---|---|---|
| `RivalSurvivorTest`: `whatWasMadeAgainOnAnotherShardPaysOnce`, `aMovedAccountWhoseOpeningComesBackIsNotPaidAgain` | They were expected failures. They demand the refusal, and then force the whole log | The same |
| `allStayListedIfTheOtherShardsThenLoseThatMending` is `aRivalIsDeclinedThoughTheOtherShardsHaveLostTheFirstMending` | The rival has no mending to lose, so the others lose the first survivor's. It has no move, which they could not lose | It had none. It demands one payment for each key, and no exception |
| `MendingTest.orIfItsNewHomeThenLosesThatMending` is `aCopyThatLacksTheOpeningOfAMovedAccountIsDeclined` | It demands the refusal, so opening again is a replay. `MilestonesTest` has the old story and demands, with the first order under version 5 | The same |
| The rest of `RivalSurvivorTest`, now `OldRivalSurvivorTest`; the rivals of `GuessedTagTest`; `ReturningHomeTest`; three lost moves and the unknown committed time in `MendingTest` | They run under version 5, since only an older release obeys such an order | The same |
| `MendingTest.aRestoredLedgerMovesSlotsAndMendsItsOwnFirstLoss` | Its loss begins after the move | The same |
| The old `ForcedQuorumTest` is `OldOrderSeedsTest` | It has the same seeds under version 5, and upgrades in the last mending. `aSurvivorKeepsAllOfItsLastEntriesThatWereCommitted` obeyed declined orders, so it is gone, and every judged story makes its check | Transactions are compared with the keys' results, and not only counted |

`Survivors` demanded that a forced copy keep every entry that had ever been committed. It now demands those that the shard still had, which is the same for every copy but one that an earlier forced quorum had overruled.
So the expected failure `aRivalOfAnOlderReleasesSurvivorKeepsTheEntriesWhoseClaimsWereLost` is now `aRivalOfAnOlderReleasesSurvivorKeepsAllThatTheShardStillHad`, with both seeds and every check of money. [The argument](milestones.md#the-long-run) is with the seeds.

After the moves of 0.3.0, `JudgedStory` now ticks every shard, as real shards do each second, and `Survivors` demands obedience only of a copy that knows that tick to be committed. [The rule](bugs/old-moves-through-a-third-shard.md) declines an earlier one. No check of money changed.

`JudgedStory` places holds only in seeds whose clocks are within 0.1 s, since a clock that goes back during a stop makes a hold wait. It lets an older mending repeat its lost moves before the next loss.

## 0.6.0: the seeds of losses

| Change | Why |
|---|---|
| If some clock jumped by days, `Aftermath` lets a debit of more than is available get the 503 of a hold in doubt, where it demanded 402 | That debit needs the hold's funds, and a stop looks like a jump. It must still never be paid, and a debit of what is available must be |
| After a loss, a list of an account's rows may find no account, and is then given up | The opening may be lost. Every opening is sent again, and the final lists must all be read |
| The operator erases a returning replica that an obeyed order took for gone | The runbook lets no lost node return with old data. [The seeds' entry](seeds-of-0.6.0.md) says what happens otherwise |

## 0.6.0: floods

| Test | Change | Why |
|---|---|---|
| `AdmissionTest.answersAllOfALargeFloodWithinThreeSeconds` | It was an expected failure. The same flood now comes on 1, 100 or 2,000 connections, and one that is cut off costs a refusal. It also demands the peak, a bound on the time spent refusing, and that no request waits 3 s | Its 270,000 separate refusals took 6.75 s of the 6 s allowed, so nothing could pass. No line is that long: a connection has one request in it |
| `QueuedCallsTest.aStreamWithMoreLateCallsThanThereIsTimeToRefuse…` | Its refusals are slowed, and it sends 5,000 calls, not 100,000. It demands the same | It reads nothing until the stream is cut off. Where refusals were quick they filled the socket first, and the node rightly waited for the test |
| `spendsASixthOfItsTimeOnRefusalsHoweverIdleItIs` is `spendsAQuarter…` | It demands a quarter, and ends before any request is cut off | The rule has changed |
| `answersEveryConnectionWithinThreeSecondsThoughEachAsksAgainAtOnce` | The longest wait is at least 1.5 s, where it was at least 2. It is still at most 3 | A quarter refuses sooner than a sixth |

## 0.6.0: the second independent check

A reviewer that wrote none of them, a model, read the changes to existing tests from bd61184a to d6f38117, and the three above.

| Change | Verdict |
|---|---|
| The operator erases a returning replica | **It hid two losses that the product could avoid**, and applied in 40% of the seeds of losses. [The refutation](indistinguishable-histories.md#lost-nodes-that-return-with-their-data) has the fix, and what is left of the excuse |
| `Aftermath` takes a 503 for a 402 | It was wider than its reason. The account must now show held funds. Nothing showed that the debit stayed unpaid if no funds were available, so the balance is now read again |
| A list that finds no account is given up | It hides nothing. It fails a seed that lost no write, and every account is opened again and read at the end |
| `ReshapingTest.anOrderWaitsForANewShardThatRunsThoughTheMapDoesNotShowIt` is gone | As strict. It demanded a wait that the product no longer needs, and checked no money. Its successor in `ForcedGrowthTest` plays the history that the wait was for, with a balance. `ReplacedSurvivorTest` still demands the wait for a founded shard |
| `StripeRig` turns `root` on after it has forced shard 0 | As strict. No assertion changed, and the tests now also need the rescue key to work |
| The stand-in for 0.3.0 greets twice | As strict. Beside the real release a node exited within 3 s in ten starts of ten, and changed no data. But [it missed one that had been paused](bugs/paused-old-release-goes-unnoticed.md) |
| The judge of orders knows of earlier orders, a loss's partition, a leader that has yet to serve and a brief leap | As strict. Each accepts a refusal only while its reason is true, and a leap must now be on the ordered node |
| The bait, and the survivor of a half-founded shard that returns with its data | Stricter |
| The split of `JudgeTest`, and `LonePort` | No assertion changed |
| `Survivors` demands only the committed entries that the shard still had | It hides no loss. What is due is taken from the shard's last log before any order, so cutting an entry of that log still fails, and a copy that was never overruled owes what it did before. It was wider than its reason, so a copy at version 6 owes all its committed entries again |
| `Survivors` demands obedience only of a copy that knows a tick after the moves of 0.3.0 | It hides no loss. Earlier copies are still offered, and every check of money follows if one is obeyed. It gives up the demand to obey a copy that stopped before that tick, which is the rule's stated price. The tick makes the two failed seeds play differently, so `OldMovesTest` alone holds that history |

One history is outside those stories, which have only one order of an older release, and comes from reading alone. That release forces a survivor, a retry pays on another shard, and it then forces a rival that has the first payment.
A third copy with that payment in its tail is cut there, though the shard last served with it and with the entries after it. The key had then been paid twice, which is [a listed limit](../docs/using/fault-model.md).

The reviewer then wrote `Stranding` and the narrower erasing in `Rescue`. `Stranding` is a new excuse: it ends a seed in which the old operator would have erased a replica and gone on to read the books.

The simulated operator no longer repeats an order on a copy that lacks a forced quorum while lost nodes may yet return. In seed 45009454 it retried every such copy after each of four nodes, all were rightly declined,
and the wait of two minutes ended before it had started the right node. No limit changed.

## 0.6.0: the check of `Stranding`

Another reviewer that wrote none of it, a model, read the test changes of a524422e and e9617831.

| Change | Verdict |
|---|---|
| `Stranding` | **It was wider than the listed case.** Once any orders had parted, any `stranded_slots` excused any wait: also that of another shard, a shard with no leader, or the exception that is meant for 0.3.0's moves. Now every shard must have a leader, only forced shards may be unmended, and each that is listed must itself have counted on an order that its shard went on without |
| Its checks of money | It judged only answers, and a shard that refuses gives none. It now reads every leader's journal. Each success that no loss can have taken must be there, and no key may have two transactions among the shards that serve, or within one that refuses. A shard that refuses may hold a key's second transaction, since that is a reason to refuse |
| `Rescue` and `Lineages.isAbandoned` | Stricter than before, and what is erased is the listed limit. But `canBeWarned` and `isDisputed` call the product's own comparison of lineages, so a fault in it would widen the excuse, and a disputed copy is erased after 4 s without a look at its status. Only `ReturningNodesTest` demands that status |
| `Survivors` at version 6 | Stricter |

A stranded seed still ends early, with no check of balances, of the audit or of a restore, and a second forced shard may wait beside the stranded one for a reason that nobody checks.

Seed 62000724 no longer strands, not even at a524422e. So we tried the new checks there with an operator who brings the lost nodes back as soon as one order of several is obeyed. Of 60 seeds of losses 4 stranded, and all 60 passed,
with the journals of the others read too. That operator is not in the simulation, so no test of the build is known to reach `Stranding`.

## Sealed keys

[The third check](#060-the-third-independent-check) has the verdicts.

| Change | Why |
|---|---|
| `NeverBlocksTest.newWorkIsRefusedWhileIndexesFillTheirMemory` is gone, with the end of `ShardHostTest`'s test of a full member | The refusal is gone. `PagingTest` demands instead that memory stays within its limit and nothing is refused. A leader still refuses for a full follower on 0.5.0, and that is still tested |
| The storage `Model` also writes uses of keys, and `LsmModelTest`, half of `CrashTest`'s seeds and half of the whole-node seeds have little memory for indexes | So that they reach paging and seals. The same seeds now draw other rows |
| `DamageTest` does not expect damage to a summary to be thrown, and `CrashTest` leaves summaries out of its count of bytes | A summary is made again from its runs. `SealTest` damages it in six ways, and demands every key |

## 0.6.0: the operator's memory, closed exceptions and the console

A reviewer that wrote none of them, a model, read these changes. It replayed no seed.

| Change | Verdict |
|---|---|
| `Rescue` remembers the copies that lack a forced quorum (6e22ead1) | As strict. The first order on each copy is still given, and its refusal must still be true. The wait is unchanged, and every copy is tried again once no node is stopped. It gives fewer repeated orders on such a copy while only some lost nodes are back |
| `Stranding` also reads the closed exceptions (03ba3b46) | Its reason is sound, since closing an exception frees no slot. **But it was looser by a race.** It judged as soon as either list had named a shard, so a rightful closed exception could hide a wrongful open one. The reviewer made it wait for both lists |
| `ConsoleTest` reads a statement newest first (e0518387) | Stricter. It demands the same exact final balance, now in the first row, and also the exact amount in the 51st |
| `ConsoleTest` and `CommandsTest` change their currencies (e0518387, f3cba8b3, e6fcd24e) | As strict. Only the currencies' codes changed. The tests share a ledger, and `CommandsTest` picks rows by their currency |

Tests were also renamed so that each name makes sense alone, and four long test files were split by topic. No assertion changed.

## 0.6.0: reads in one round

`QuorumRulesTest.aReadDoesNotRideOnAnEntryThatWasSentBeforeIt` delivered all of a leader's messages, since a read then waited for the entry in flight before its round was sent. A round now leaves at once,
so the test delivers only what was sent before the read. It demands the same. `ViewReadsTest` checks that no view is left, where it counted calls of a hook that is gone.

`ReshapingTest.aReplicaThatCouldNotBeDeletedHoldsUpNoOrder` looked for a replica's closing every 20 ms, and so could kill the other nodes too late to make the deletion fail. It now looks after every event. No check changed.

## With the archive

[The third check](#060-the-third-independent-check) has the verdicts.

| Change | Why |
|---|---|
| `RescueKeyTest` turns the archive off first | Its survivor must have missed a revocation, and `force-quorum` now gives it that from the archive. No assertion changed |
| `BackupTest` no longer expects `s3://bucket/x` to be refused | It is now a location. The other remote forms are still refused |
| `ArchitectureTest` lets `archive` and `shipping` see inside a shard | They replay and export one. Both are now under the rule against threads and clocks |
| In seeds of losses that have an archive, half of the orders first take its copy | Those lose less. The seeds without one, and the other orders, are as before |

## 0.6.0: the third independent check

A reviewer that wrote none of them, a model, read the changes to existing tests and to the model from cd42cc54 to 7f2614a9. It ran only the tests that it made stricter, and planted no bug in the product.

| Change | Verdict |
|---|---|
| `CrashTest` leaves summaries out of its count of bytes | **Looser than its reason.** A summary that a crash had left behind would have passed. It counts them now, and passes |
| The store's `DamageTest` passes over summaries | The reason is sound, but that test then demanded nothing of its own summaries, which hold uses of keys. It now flips their bits and demands every row |
| The tests of the refusal for memory are gone | As strict. So is the refusal, and `PagingTest` demands the bound that it kept. The refusal for an older member is still tested |
| The model accepts records of type `account` | **Looser, and not listed.** It asked for no request and took any entries. It now demands that they move no money. It still does not demand one such record for each account |
| The model knows of `processor:` accounts, `allow_owed`, `up_to` and splits | Not listed, and as strict for every older kind of request. For a payment with splits it accepts a refund's refusal if any order of the facts could explain it |
| `ApiTest`, `SizesTest`, `NextRelease`, `checks.txt` | As strict. `ApiTest` leaves out only the exact values `0` and `active` |
| `RescueKeyTest` turns the archive off | As strict, since it keeps the history that it was written for. We found no test of that history with an archive that lacks the revocation |
| `BackupTest` takes `s3://`; `ArchitectureTest` lets the archive see inside a shard | Both follow the feature, and the other refusals and rules stand or are wider |
| Orders first take the archive's copy | It excuses nothing, since the same judge follows. A third of the seeds have an archive, so about a sixth of the orders lose less than they did |
| `QuorumRulesTest`, `ViewReadsTest`, and `Bench` reads at the leader's `readIndex` | As strict. A read is still compared with all that was committed before it began |
| `AdversaryTest` and `Storm` bench voters | Stricter. The adversary skips only changes that would leave most voters benched |
| `AdmissionTest`'s flood | It is a weaker demand than the expected failure made, since an ended connection counts as an answer. [The known issues](../docs/known-issues.md#requests-that-wait) say so. Its other demands are new |
| `chaos overload` waits 3 s for an answer, where it waited 2 | Not listed. A refusal is due after two seconds, so the old wait counted right ones as unanswered. It fails only for wrong answers, and now prints the longest wait. Its counts of unanswered requests cannot be compared with older ones |
| `Stranding.isListed` waits for both lists | Stricter. It excuses nothing if a list does not come |
| `ReshapingTest` looks after every event | As strict. It reaches its moment more surely, and still fails if the closing never comes |
| `StreamsTest` follows named gateways, and `ReadsTest` asks for one partition | Not listed, and as strict. Each follows a changed feature, and new tests cover a dead gateway, another cluster's, and all partitions |
| `RoutingTest` pauses node 50; `SlowMachineTest` reads a slow machine from another list | As strict. Each keeps its limits and its demands |
| `QueuedCallsTest` ends a stream of 5 times its usual calls, where it sent 100 times | Not listed, and as strict. Each refusal is now slow, and the demands on the answers and the ending are the same |
| `Archives.namesDamage` accepts a missing chunk beside one that was deleted and written again (266e44da) | Its reason is sound. In seed 46005235 entries 26 to 71 were deleted, a new leader wrote 26 to 32, and the restore named 33. It accepts only a failure, and never a wrong restore. It first accepted any missing chunk of that folder, and now demands an index within the deleted chunk. The seed passes with that on the commit where it failed |

The archive, benching and small memory for indexes change how a seed plays, so a whole-node seed that once found a bug may no longer reach it. Only seeds from 1,000,000,000 on have card payments.

## 0.6.0: card payments

`ApiTest` leaves out `pending` and `status` when it compares a read of an account with its creation, and counts two more records in the feed, which are the accounts' creations. `SizesTest` leaves those records out of what it measures.
`NextRelease` calls its imaginary field `memo`, since transfers now have a `reference`. The hashes of six records in `checks.txt` changed, since each gained a field. No limit changed.

## Tests that named the old shape of the grid

With [gateways as relays](short-path.md), node 2 is no longer between nodes 50 and 0. So `RoutingTest`'s paused node is now 50, on the way from node 48, with the same
limits and the same assertion that it is on the way. Its check of the box's sides became one of the grid's columns. `StreamsTest`'s test that a client finds followers
went with that code. One that a client follows the named gateways through a change and a death took its place.

`ReadsTest.followsCursorsPastAnEmptyPageAndKeepsLargeBalancesExact` now lists one partition of one, with the same pages and assertions, since
the whole listing is read as four partitions. Two new tests beside it cover the whole listing.

## The simulated operator and an archive of a rival

The operator no longer has a replica take the archive's copy when wrong clocks have dated an abandoned survivor's order after the present one's. The archive then holds a lineage that
[looks exactly like the later](indistinguishable-histories.md#lost-nodes-that-return-with-their-data), so the present survivor's files are set aside and every order is declined until they are put back. The operator already erased such a survivor's own disk.
Seed 71000045 of the losses showed it, just before this change.

## Two faults of the simulation's own

- The operator gave up after five orders, even if an aimed kill had voided each (seed 61010020 on 6a49b070). A round in which any running node died no longer counts. Five that are not so disturbed must still do.
- The nemesis emptied a second disk while a replica that could not read its files had given them up (seed 61000444), which is the stated wait for an operator. Such a replica now counts as one of the minority that may forget.

Both seeds pass on that commit with only these changes.

`SlowMachineTest.aClusterGrowsOntoNodesWhoseDisksAreFarSlower` demanded that a shard's members be listed as 3, 4, 5. That is the order in which they happened to join, so it now demands the same three in any order.

The operator of a forced quorum without loss kept ordering a copy whose refusal asked for a later one, and so held the other back (seed 2000013675). It now leaves that copy out, as the runbook says, and the seed passes.

`OpenFileTest` demanded a small index row of every charge whose file had moved. That was the cause of [a loss](bugs/charge-file-forgets-what-waited.md), so it now demands it only where the first event found its payment.

## A busy node's answers

`PacingTest.aBusyNodeIsNotFloodedByIdleNeighboursAndServesThemAll` allowed the busy node 1,050 writes, and since 7bd0576c allows 2,100, because [answers now count as half](small-machines.md#choice).
Its calls are routed, since no others are paced. Its limits on the neighbours' writes and on every call's wait are unchanged. It is no fault test.

The simulated operator left its request for the archive's copy on a node that had died, which then served it after the order and so voided that (losses seed 2000000105). It now withdraws the request, as `force-quorum` does.

In seeds where history leaves the nodes, the archive went on failing during the calm in which every request must be answered. Those requests need it, so its faults now end with the others. Other seeds are unchanged.

`chaos overload` now keeps a flood's backlog as a count once its connections are full (dd823700). Waits still count from the due time, and a payment that it cannot send for 3 s is still unanswered. But one that has joined a connection's queue gets 3 s more there, so it may
count as a long wait where it counted as unanswered. `tools/drills/hardship.sh` now lets nodes make their archive of classes before it kills them, as any node that has run for 90 s has. Both apply to either release that is measured.

## The changes from 6a49b070 to 41243a91

A reviewer that wrote none of them, a model, read the changes to existing tests, checkers and the load generator. It ran none of them, and found none that hides a loss or a wrong answer. Those not listed add checks or follow a signature.

| Change | Verdict |
|---|---|
| The generator sleeps between ticks, and collects less often | As strict. The mix and its checks are the same, and latency still runs from the due time until the loop sees the answer |
| A flood's backlog is a count | Waits are as strict. Its cap is for all nodes together, so one node that hangs takes load off the others |
| The operator repeats a round in which a node died | Slightly looser, since any running node's death counts. It ends at 20 rounds, and a stall still fails |
| The operator heeds a refusal, and withdraws its request for a copy | Sound, since every shard must still get a leader. No seed now keeps ordering the outdated copy |
| No copy is taken from an archive that may hold a rival with a later date | It avoids a real wait for an operator, which needs wrong clocks and two forced quorums |
| A replica that gave up its files counts as forgetful | Sound. The promise covers a minority, and the mark ends once the cluster is well |
| The archive's faults end with the others | Sound, and only in seeds that evict |
| Replicas are compared above the floor | As strict where nothing is evicted |
| The simulation compares copies | It tests more, but takes a random generator of its own, so earlier seeds may play differently. It runs a model of `RowComparison`, not that class |
| `PacingTest` allows 2,100 writes | Twice as loose, in step with the product's budget. The limit on waits is the same |
| `SlowMachineTest` takes members in any order, and `OpenFileTest` allows a larger row | Sound. Another test keeps the limit on the usual row |
| `checks.txt` has three new digests | The rewritten checks accept the same values |

## Undoing the looser changes before 0.6.0

| Change | Now |
|---|---|
| Any node's death excused a round of orders (07fd512a) | It must be a node that got an order, had not declined it, and whose shard still has no leader |
| The flood's cap was for all nodes together (dd823700) | It is for each node, and a full node's payments go to the others. The wait for a connection runs from the due time again, so nothing gets 3 s more. `FloodTest` fails with the old cap |
| The operator withdrew its request for the archive's copy from a dead node (751f3a74) | Undone, since the command dies with its machine. The node was right to serve the request and to void the order, but the judge did not know that reason. It now accepts it once, and only if that replica has taken the archive's copy for such a request. Losses seed 2000000105 passes with that on the commit where it failed |
| The operator left out a copy that had been declined as outdated (feaf980d) | Undone, and [the product is fixed](bugs/outdated-copy-holds-back-its-peer.md) |
| `PacingTest` allowed 2,100 writes for 1,050 (7bd0576c) | A node that also makes calls is held to 1,050 again, and makes 1,029. One that only answers still has 2,100, and makes 2,041, since that price was [chosen on real machines](small-machines.md#choice). Its callers' longest wait must now be 15 ms, where it was 30. It handles 5,179 packets in all, where the first limits allowed 4,550 |
| The operator took no copy from an archive that might hold a rival with a later date (cf8b237c) | Undone, and it now always asks there. **This had hidden [a loss](bugs/archived-rival-replaces-the-survivor.md)**, which is fixed for an order on the survivor |
| The operator emptied an earlier survivor before any loss of power could meet it | Survivors now reboot and are forced again, and all nodes lose power while such a survivor runs. The shard waits until the operator empties it, and every check of money follows. `ReturningNodesTest` pins the wait. **These seeds found two more losses,** through [an empty replica](bugs/empty-replica-claims-more-log.md) and [a misleading refusal](bugs/refusal-points-to-abandoned-survivor.md). The judge accepts the new refusal only beside such a rival, or a peer that has since been emptied |

We did not end that last wait. The shard would have to elect beside a lineage that was forced more often, on the strength of its own later date. One wrong clock would then let returning nodes serve beside the true survivor.

The judge of orders took a node to hold an order that another shard had counted on, even after its copy had been set aside with that order's id. So it called a true refusal false in seed 97000057. Such an order now goes with its copy. The seed still fails, as a stall.

## The expected failures of 0.6.0

Of the ten that there were, eight pin the five limits that no system can tell apart, and two pin waits. Thirteen more now pin the other lines of the known issues, and `KnownIssuesPageTest` demands that the page names exactly those tests.
These lines have no such test.

| Line | Why |
|---|---|
| A key pays again after its retention, most disks are lost, or a restore lacks something | They are the terms of the promises, and ordinary tests demand that behaviour |
| A flood on one core, a shard that fell behind on 24 machines, and the wait after all nodes lose power | They are matters of speed, which no test asserts |

## 0.6.0: the log is kept for an absent voter

| Test | Change |
|---|---|
| `OfferTest.noLogIsKeptForABenchedFollowerThatCopiesNothing` | Its bound of three stretches now starts at the benching, in step with [the rule](kept-log.md). `KeptLogTest` bounds the time before |
| Nine tests of copies in `ComingBackTest`, `HaltTest`, `OfferTest`, `ReplicationTest` and `TracelessRestoreTest`, and the copies in `DivergenceTest` | They write more, or wait for the benching, so that a copy is still needed. No assertion changed |

## 0.6.0: the fault test's long statements

`payledger chaos --seed 10000731905 --evict` failed, since eight statements had not ended 90 s after the traffic. Every page had been answered, in about 100 ms. By a slip, the back office reads a whole history of some
25,000 rows in pages as small as five. Once the traffic has stopped, it now reads the rest in full pages. No limit changed, and nothing while the traffic runs. A reviewer that did not write the change, a model, found it as strict:
every row and both balances are still judged. It no longer bounds the total time of thousands of tiny pages, which no promise names.

## The changes since 29a3ff7e

A reviewer, a model, read every change to the product and its tests, and found none that hides a loss or a wrong answer. It wrote only 91c813ee, 937093db, 369f2bc5 and 2c61005e, which add checks and remove none.
Those not listed add checks or follow a signature.

| Change | Verdict |
|---|---|
| The operator's excuses and the flood's cap are undone | Stricter. The seeds of losses now draw differently, so only the scripted tests are sure to tell the old stories |
| `PacingTest` | As strict as at first for a node that makes calls. One that only answers keeps twice the writes, with half the wait |
| The judge accepts an order that a late copy from the archive voided | Sound, since that copy must really have been taken |
| The judge accepts a refusal beside a rival | Slightly wide, since after a silence it also accepts one beside any peer that has forgotten. That can hide a needless refusal, but no loss |
| The log is kept for an absent voter | Sound. The reviewer counted the copies in the tests of `consensus` and in five classes of the simulation, with the rule and without. No older scripted test lost one, and the quick seeds of `consensus` make 88 where they made 101 |
| The table of disputes that the ledger cannot follow | Stricter. All eight rows stay, and those that are now followed have their money checked |
| The tests of a withdrawal that undoes a win | They went with that rule, which was never released and broke the promise that a dispute only moves forward |
| `ReplayTest` hashes only the records above the floor | As strict for earlier releases, which evict nothing |
| The fault test ends its statements in full pages | As strict for answers. Its trial balances and newest-first statements still never have a period, so only the simulation checks those under faults |
| `OfferTest`'s bound starts at the benching | Looser for those 10 s, in step with the rule. `KeptLogTest` holds them to nine stretches |
| Early charges come again after a short window | Sound. No check changed, and it touches only seeds whose window is under 3 s |
| The judge lets a counted-on order go with a copy that is set aside | Sound. It excuses only refusals, and a copy that obeys keeps the order |
| `formats.txt` and `checks.txt` | Released bytes are unchanged, and so is every earlier release's recorded data |

## Early charges and short windows

The story `Acquirers.earlyCharges` sends notices by key before their payment, and again by id if the payment takes so long that they may have been given up. It took that to be 3 s, but some bare seeds have a window of 0.3 to 2 s.
In seed 10000003185 the window was 0.92 s and the payment came after 1.02 s. The ledger rightly listed the notice as `unmatched`, and the model still counted it. The story now uses the lesser of 3 s and the window.
No check changed, and a notice that is lost within its window is still not sent again.

## A payout that is sent again

`LostMajorityTest.anUpToPayoutThatIsSentAgainAfterALossMovesTheSameAmount` was expected to fail. It sent the unchanged body while the account had 100, and wanted it to succeed with 200. No ledger may do that, since it
overdraws the account, and the same bytes as a first request must move 100. Two tests now send it with `exactly`, as the manual says. In the old order it must get 402, move nothing, and leave the same final balance of 0 after the manual's step 4.
With more funds than at first it must move just 200, and replay for both bodies.

## An event that is listed over half a day late

This known issue's test moved from `HealerTest` to `LateEventsTest`. It waited for the pass at 12 hours before it looked at the money, which now races with the later sweeps.
It waits for every pass instead, allows an hour more, and tries delays of 14 to 717 hours.

## Files with no final line end

A last cell that [may have been cut off](bugs/cut-csv-looks-whole.md) is now refused. The files of five tests in `SpreadsheetCsvTest`, of `ReportTest.namesDamage`, of `ExpiredKeysTest` and of `CommandsTest.aBadFileCreatesNothing` ended in
such a cell, so each got a line end. No check changed. `CutFileTest` and `ReportTest` list the files that still need none.

## Disputes whose money moves after a win

`aWithdrawalAfterAWinIsListedInAnyOrder` wanted an exception, as did two rows of converted disputes and one test of a refund that was taken for a release. The ledger [now follows these](whole-dispute-reports.md#money-and-state-apart),
so the same steps have their money checked instead, and the disputes still their exceptions under cluster version 5. In `stories/0.6.0.gz`, the logs with a win among balance transactions keep their entries and have new hashes.
`checks.txt` has a new digest for `Notice.Dispute`, which gained a field and no check.

## A seed that needs a restore

Seed 97000057 of losses demanded that some order be obeyed, where the manual says to restore. Every copy of shard 0 lacked an order that shard 2 had counted on, and remembered a forced quorum of shard 1 that no disk or archive
still held. So not even a rule that forgave unobeyed orders would have let it serve.

A stall is now accepted if a replica has taken the archive's copy, and the disks show that an earlier survivor's lineage has overruled the counted-on copy on every node. The operator then restores the archive's latest time, and the seed fails unless that
works. Every key is sent again, and the books are checked as after any restore. A seed that ends in `stranded_slots` does the same if it has an archive, after its earlier checks.
That is looser for progress in this one listed state, and stricter for money. Each restore after a loss must now also keep every success from before its time that no loss can have taken, which it never had to.

In seeds 102002166 and 101005844 the operator repeated orders for two minutes, though the runbook says to stop a node whose longer copy lacks a forced quorum. It now does that, gives the order on the survivor again, and later starts the node with its data. For ten minutes it erased the copy instead, which a reviewer found looser. No check changed.

`RepeatedKeysTest` now waits for [the review of old losses](reviewing-old-losses.md) before it takes a claim away, since the review could give that back. Its checks are the same.

## Payouts of failed charges

The ledger [now lists these itself](charge-files.md#what-the-adapter-still-decides). Four rows of `payment-stories.csv` and one of `NoticeOrderTest` expected no exception, and now expect that `excess`, with the same money.
`anExceptionWhoseWithdrawalWasLostIsWithdrawnAgain` needs one that a file has listed, so it begins before an upgrade. The logs in `stories/0.6.0.gz` that have such a payout or an open dispute's report have new hashes.

In seed 104200015 a replica declined an order since it was loading the copy that a dead command had asked of the archive. The judge looked half a millisecond later, before the request had its last answer, and called that reason false.
It now also accepts a request that is still being fetched.

Seed 104100302 reached the wait for a restore in a second way. With the clocks a year back, the archive's copy of an earlier survivor overruled one that had obeyed and led, which is the listed limit of `RivalInTheArchiveTest`.
The restore now covers that too, and the operator gives up once a copy has twice been declined in that state. It also looks at the shards once more after its last order, since it had left while that survivor still led.

In seed 104101142 the longer copy was empty, and the operator now stops that node too. In 104200956 every machine was lost with its clock two minutes ahead, so the restored cluster started behind its own ledger.
A debit that needed a hold's funds then rightly got 503. Such a restore now has the excuse that jumps of days have, for that one answer. No other seed gets it.

## The changes from c6f53b81 to 96d31522

The independent tester, a model that wrote none of them, read these changes. Those not listed add checks or follow a signature. It did not decode the recorded stories, whose hashes changed four times.

| Change | Verdict |
|---|---|
| The resent `up_to` payout | As strict, since the old test demanded an overdraft. ~~A caller that leaves `exactly` out can still get another amount~~ Without `exactly` it now gets 503 until the resending has ended |
| The late event; disputes after a win; payouts of failed charges | Stricter |
| CSV files got a final line end | As strict. A cut between rows stays a known issue, with no test |
| A sole source's wrong row is refused, and not shown right | As strict for answers. ~~A new expected failure pins the lost key~~ The lost key is now refused too |
| A seed may end in a restore (8c55f755, 80291d65) | ~~**Looser for progress**, in one listed state that was widened after a second seed failed. Stricter for money~~ Mended. That stall fails a seed again |
| A stranded restore is made again as of an earlier time | Sound. ~~If the archive holds no such time, the seed passes with its money unchecked~~ It must now hold that time, unless the seed has damaged it |
| The operator erased a rival, and a story lost two thirds of its seeds | Looser, and both were undone in c73ef1e0 |
| The operator stops a node with a longer copy, and looks once more | Sound, since the runbook says so |
| The judge accepts a copy that is being fetched | Slightly wider. It excuses only a refusal |
| A restore behind its own ledger's time may answer 503 for a hold's funds | Sound, since the promises allow that answer |
| `RepeatedKeysTest` waits for the review | As strict |
| The generator's Stripe waits a second before it retries | A lighter load under refusals, so figures from before and after it cannot be compared |

## The changes since 0.6.0

A developer, a model, read each change to an existing test, judge or simulated operator from aab5d8b0 to 2684817c. It wrote none of those below. Those not listed add checks, or follow a
signature, a message or the new cluster version. No check that a confirmed payment is kept, or made once, was weakened. These are looser.

| Change | Verdict |
|---|---|
| The seeds' operator gives every order with `--archive none` or a location | **It avoids the default order**, which only scripted tests now give. That can hide a needless refusal, and the listed case of a map that missed its archive |
| The judge accepts a refusal for the archive's sake | Wide, since one damaged object excuses it for the rest of the seed. It excuses no loss. Its new demand, that an order keeps all that was archived, is stricter |
| The model lets a refund overdraw if its success may have been reported first | Wider than the rule, which matters only for a payment with several splits |
| `SimulationTest` runs up to 60 seeds of losses until one reaches the rare state | The first twelve still run and must pass, so no failure is hidden. That state may become five times rarer unnoticed |
| `ArchiveCopiesTest` was rewritten, and `ShippingTest` lost its nodes that see different archives | Nothing shows that `--prefer` reaches the node, or that the status names the two groups |
| `StripeDisputesTest` lost the won dispute that returns 88.00 of 90.00 at no stated rate | It demanded all the money back. Such a return now counts in proportion and is listed, even if only the rate fell |
| `LateEventsTest` demands a gap for a day whose event was applied | ~~A false alarm is accepted. It still demands that nothing moves~~ Mended. It demands no exception again |
| Two stories of `HealerTest` have a processor that states its time, and one of `StripeHealingTest` refuses only `/v1/events` | The checks stand, but the former stories are no longer played |
| `ConsoleTest` demands a refusal for a statement that begins in the future | In step with the rule. It no longer checks the opening balance of an empty period after the last entry |
| `LedgerTimeTest.aHoldKeepsItsLifeWhenTheThirdClockProvesTheLaterOneRight` | ~~Unchanged, but by its author's account ledger time no longer lags in it, so it shows less~~ Mended. A new case demands a lag of 8 s |

These are as strict, or stricter.

| Change | Why |
|---|---|
| The model expects `unmatched` for money reported for a card's hold that ended with no capture | It demands the row once the hold has ended, and rejects it before. `ExceptionCheckTest` shows both |
| The scenario `destroyed-cluster` names its cluster | It compares the same feeds. Its new demand of a refusal checks the exit code, and not the reason |
| `LastCopyTest`, two stories of `ShippingTest` and the set-up of `RivalInTheArchiveTest` force without the archive | Each story has no archive, or one that is out of reach or must be passed over. Their checks of money stand |
| The status of a replica may name a damaged object of the archive | Only that object's name is passed over, and only after the seed has damaged one |
| The operator stops an empty node in fewer cases | Stricter |
| `ReadBackTest` sets an emptied archive again | The ledger no longer starts one by itself, since it may be a lost mount. The same objects must return |
| `NoticeOrderTest` and `SplitsTest` expect a refund where they expected a refusal, and no exception for a corrected label | They end with the same balances, and the one excluded order is played |
| `PackingWorkTest` gives its keys one tag | That keeps all its notices in one move, as before |
| `MedianClockTest` lets the clocks agree first | The same demands follow, and without that it demands no time at all |
| `FinalizationTest` lets a version be skipped | Every node must still support it, and `EarlierReleasesTest` finalizes the data of 0.5.0 |
| `BackupTest` keeps three files, and its later backup is the same cluster's | A damaged backup no longer displaces a sound one |
| `ReconcileTest`, `JudgeTest`, `ImportTest`, `SpreadsheetCsvTest` and `ListingsTest` | Less input passes than before. One charge needs no excuse in its own period, and the period before must now answer for it |

The reader itself enlarged three oversized bodies in `HttpServerTest` and `BadInputTest`, when [the limit rose](bugs/batched-payment-cannot-be-repeated-alone.md). Another
developer, a model, read that change and found it as strict.

### What was done about them

The same reader went on to 6eb48cee. It judged by reading, and ran no seed with an excuse taken out.

| Change | Verdict |
|---|---|
| The seeds' operator gives the default order again | Mostly mended. With an old map after a loss it names the archive, and an expected failure in `ShippingTest` pins the case that this avoids. A failed fetch is now judged. It still goes on with `none` after any refusal for the archive's sake in a seed that loses nothing, without judging why |
| A refusal for the archive's sake is judged by its words | Narrower. It must name a timeout, damage in a damaged archive, or a leader that there was, unless the copy does lack something |
| The model frees only a request that follows its success in the feed, with the same amount, and gives the payer nothing | As narrow as the rule |
| `--prefer`, the return of 88.00, the undated processor and the account that is refused everywhere | All are played again. The 88.00 now demands 97.78 of 100.00 and an exception. `ArchiveIdentityTest` has the nodes that see different archives |
| A late event whose key has not paid lists its day, where it was `unmatched` | Less exact, but still listed. The old row could say that nothing had moved of an event that was then applied |
| `StripeNamesTest` and `StripeLossesTest` expect `pending` for a payment whose key a charge has left | As strict. That charge is another payment's, so it fails nothing |

## Changes of 0.6.0 that nobody had checked

A developer, a model that wrote none of them, read these and mended what it could.

| Change | Now |
|---|---|
| The tests of the quicker hand-over went with its rule (d6473480, aab5d8b0) | All are back, with the limit of 500 ms and the cut stream. [The rule is mended](bugs/slow-leader-keeps-the-lead.md) |
| The release check allowed a payout of 3% from a rich account | It was [a bug](bugs/rich-account-pays-out-a-sliver.md), and the suite has the check |
| It allowed thin events to miss a dispute's win | The suite demands the same merchant's balance at once, and the same end. Meanwhile the money is in another account, which an expected failure pins. A fetched dispute shows money that came back and left again, but a dispute that never closed can show that too |
| It let a dispute that 0.5.0 had listed wait for its next event | Sound, since it stays listed until then. `StripeDisputesTest.aDisputeThatVersion5OnlyListedIsFollowedFromItsNextEventAfterTheUpgrade` demands both |
| The model took 200, 202 or 404 for a notice that names a hold (6847edc3) | Too wide. It now demands 202 exactly while the hold is open. That range's two failing seeds were [the model's fault](bugs/model-forgets-voided-holds.md) |
| `hardship.sh` waited for the nodes' archives of classes | It kills young nodes again, unless `AGED=1`. The published figures say that they used that, and none was measured again |
| The fault test waited for copies to be compared, since `status` does | It goes by the nodes' health and their replicas' logs again |
| `NewDiskTest` skipped itself after a slow start | It kills the other node at once however slow the start was, and makes the same checks |
| 20d209a5, c3bd23cf, 81300d29, 8b6d3eeb, a890d1f8 | As strict. One looks for the same kinds in more seeds, one computes the same map once, two add tests, and one follows a default |

## The changes that came with the archive's claims

A developer, a model, who did not write them read each change to an existing test, judge, simulated operator or drill from b62f86c7 to 2305a939. It ran none of them.
Those not listed add checks, move tests or follow a signature. These were looser, and their authors have narrowed them.

| Change | What it would have missed | Now |
|---|---|---|
| The seeds' operator ended the resending or confirmed the clocks whenever a 503 asked | An ordinary fault that makes requests wait for an operator | The first needs an order or a restore, and the second that or reboots of most replicas. Those need not have been at once, and bare shards may always ask |
| `LossStory` let any request be put off until the resending ends | A wait for one that would succeed | It must then be refused |
| The operator corrects tied clocks after 20 s, since seed 70000500008 stalled | A false tie | The node must have one running neighbour, whose clock is over 1 s away. **The seeds still avoid that wait** |
| `JudgedStory` awaited the review before it sent keys again, since 234 seeds met the new 503 | A second payment or a needless refusal during the review | It also sends every key during the review. Only one with no result may wait |
| The model let a lapsed fact go unlisted if any attempt had no answer | A fact that is neither applied nor listed | It needs an acknowledged repeat. A fact that only may have lapsed can be applied late only if it was sent again |
| `TwoHistoriesTest` offered disks that went back no second payout | A node that reports them and pays | It offers one before the order and one after |
| The judge accepted a refusal beside any rival with no claim | A needless refusal before claims begin, or with an archive that answers | It needs the newest map, and a missing claim or a request that really failed |
| After one refusal for the archive's sake, every shard's orders did without it | A wrong default order on another shard | Only that shard's do. In a seed that loses nothing, that refusal is still not judged |
| The operator stopped a node with an empty "longer" copy in any shard that was never forced | An empty replica that holds up an order | Only where it did before. **That older excuse remains** |
| The fault test never waited for copies to be compared | A copy that is never compared | It demands that, except between two faults |

A seed that ends in a restore still passes with that restore's money unchecked if the archive never caught up, or if damage spoils every time that it tries.
`SimulationTest` runs up to 40 seeds, where it ran four, until a dispute's money has moved four times. The first four must still pass, but that state may become rarer unnoticed.
It has since gone back to the four. Two of them reach that state, as did four of six that we counted, so a shift of timing can still fail it.

These are as strict, or stricter.

| Change | Why |
|---|---|
| The excuse for an overruled survivor, the repair of the archive before a restore, and the erasing of a copy that a claim bars are gone. A failed fetch is judged | Stricter |
| The judge accepts "still gets uploads", and a rival that was there when the order was given | Each needs its reason in the simulation's own record, and excuses only a refusal |
| The operator prefers no archived lineage that it gave up, and stops a longer copy that was declined | The manual says so, and the same checks of money follow |
| Expected failures of `TwoHistoriesTest`, `RivalInTheArchiveTest`, `DivergenceTest`, `LostMajorityTest` and `StripeCapturesTest` demand a refusal | Each then checks its money |
| `OldRivalSurvivorTest` demands that an older release's double payment is listed once and never repeated | It was made before the upgrade. By its author's account the test passes without the fix, which `OldLossReviewTest` shows |
| `HiddenStopsTest`'s expected failure reboots, where it restarted | `LedgerTimeTest` plays the stop that one monotonic clock saw |
| `LedgerTimeTest` demands a tie of two restarted clocks that are 5 s apart, where it demanded service | That wait is the fix's price. The late capture is still refused |
| `HoldTimingTest` demands `hold_ended` where it demanded a wait | The hold had expired. A new case keeps the old demand |
| `DivergenceTest` has a copy and its source serve again, and `ProofTest` refuses until the check ends | Stricter |
| `ComingBackTest` damages the last log file, where it damaged an old one | The old story stays, and demands the repair with every entry |
| `Bench` allows unsure votes, and `ReadBackTest` waits for the archive's identity | The bench always had them, and the race must still end both ways |
| `StripeOrdersTest` tells its stories through `CardStory` | The old ones keep their checks, and gain one of each refund |

## What 10,000 further seeds changed

The developer who ran [those seeds](seeds-of-0.7.0.md), a model, made these changes. These are stricter.

| Before | Now |
|---|---|
| The operator stopped a node with an empty "longer" copy | Gone. [The product is mended](bugs/orders-declined-for-stale-reasons.md) |
| In a seed that loses nothing, a refusal for the archive's sake was not judged | It is, as in the others. A refusal from an earlier loss no longer makes the operator do without the archive |
| The operator confirmed even wrong clocks | Only those that the command would accept |
| Any damage excused an archive that could no longer be restored | One that does not open needs a damaged origin, and one with no time needs a damaged object of a shard |
| A seed that could restore nothing had no check of its money | No key may have been answered with two transactions, unless a loss took the first. Such a seed does not count as a restore |

In these the test itself was wrong. Each accepts something that it did not.

| Seeds | What was wrong | Now |
|---|---|---|
| 90001001521, 90001003957, 110002211, 114000118 | A survivor was given up for a rival, and later forced again without the archive. The judge demanded the rival's payments of it | A lineage lacks what is answered after it was given up |
| 115000254, 116000269 | A leader answered in the turn in which a leap of its clock deposed it. The judge never noted that entry, so it took the survivor to have it | It notes that turn too |
| 90001004255 | The seed deleted the archive's last chunk while an order was open, which leaves no trace | The order must keep all that the archive still has or shows to be damaged |
| 90002001641, 90002001209, 111000687 | The judge called three true reasons for a failed fetch false: a first chunk that came only afterwards, a lost origin, and a replica that had moved away | Each needs that fact in the simulation's own record |
| 115000579 | The archive had only ever held times of a survivor, which was then given up for a rival. The judge demanded that those stay restorable | Only in that case may a sound archive hold no time |
| 90002000057 | A debit may wait for a hold after clocks went back during a stop, but the judge allowed that only after jumps of days | It is allowed after any step back. Wherever a debit waits, the holds are now voided and an exact 402 is demanded, which is new |
| 110002110, 90001003977 | A survivor that could make no claim stopped once the archive was back with its rival's, as it must. The operator had left | It stays until each survivor has claimed or stopped, and gives the order again |
| 110001361 | The operator erased a rival, but never tried the copy again that the rival had declined | It does |

These remain.

- **The operator corrects tied clocks after 20 s.** Without that, 4 of about 1,500 seeds that end in a restore stalled: 115000518, 90006000331, 90006000483 and 90006000686. All pass with it.
  An order needs every shard's leader, and one whose two clocks are tied has no time. To take either clock [was a bug](bugs/slightly-slow-clock-wins.md), so that wait is listed.
- **The reboots that allow a check of the clocks need not have come at once.** Even so, a seed found [a needless check](bugs/quick-restarts-need-a-check-of-the-clocks.md).
- **A fifth of the seeds that should end in a restore cannot.** In 200 of them, damage spoiled every time in 21, took the origin in 6, and left no time in 3. In 5 the archive had never caught up.
- **The test of disputes still ran up to 40 seeds** until their money had moved four times. It runs four again.

## A second reading of those, and of the changes beside them

An independent reader, a model, read each change to an existing test, judge or simulated operator from 603e0c56 to 1009fcb4, and six older commits. It did not replay the seeds that led to them.
Those not listed add checks, move tests or follow a signature. These were looser, and the reader has narrowed them.

| Change | What it would have missed | Now |
|---|---|---|
| `EvictedUsesTest` repeats an order if the archive failed for its node within those 15 s | An order that hangs, or is declined for another reason | The refusal must name the archive |
| `CardStory` sends a refund's request again after a 503 | A needless 503, or one that never ends | The sale must have a release, and the second answer must be final |
| `StripeLimitsTest`'s second return comes after 62 s, where it came after 2 s | The old story, which still fails | That is an expected failure again |
| An order may keep less than the archive held, if any object of its shard was damaged | A log that is cut short beside a damaged checkpoint | The seed must have damaged a chunk of that shard. A survey that fails then still counts as a short log |

These are looser, and stay so.

| Change | What can slip through |
|---|---|
| After a loss, a debit may wait for a hold if any clock ever went back | A needless wait after one node's small step with no stop. The money is still checked exactly once the holds are voided |
| A sound archive may hold no time if it first held one after a forced quorum, and a rival was forced | The loss of the rival's own times, since the judge does not ask whose times the archive held |
| A lineage that was given up lacks all that is answered afterwards | If it becomes the latest again and is forced later, the loss of what it answered in between |
| A cart's refund may be refused if the fee account lacks the largest possible share | A false 402 while that account holds between the true share and that bound. The old judge called true refusals false |
| `BackupTest` does not demand the wait for a check of the clocks beside a time daemon | On such a machine, a restore that never begins that wait, or never ends it by itself. `TimeRoutesTest` has the refusal of a wrong clock |
| The operator also confirms the clocks when a debit says that the time is in doubt (2cdb315f) | A debit's needless wait after reboots or a recovery |
| `aRefundThatIsTakenBackAsALateReleaseIsListed` is gone, since its story now ends with the right money | In the story that still fails, **the wrong balance is not listed.** The reader tried the old demand on it, and found no exception. It has [since been fixed](bugs/unproven-release-is-not-listed.md), and its test demands both the money and the exception |
| The new test of a takeover in `OverruledTransactionsTest` stops its node, since it failed with a kill | After a crash, a shard with one replica does not list its last write. The manual says so, but no test shows it |

These are as strict, or stricter.

| Change | Why |
|---|---|
| The model tries every choice of up to 12 open events of a payment | It accepts more, but a refusal still needs one possible state in which it was true |
| The judge notes a deposed leader's last turn, and accepts three more reasons for a failed fetch | Each needs its fact in the simulation's own record |
| The operator awaits each survivor's claim, tries a copy again after erasing its rival, and confirms only right clocks | The wait is itself a demand, and the bounds are the command's |
| The other changes that the section above calls stricter | They are |
| Expected failures of `OneHistoryTest`, `ResendingTest`, `MovedNoticesTest`, `NetworkScenariosTest` and one of `StripeLimitsTest` must pass | Their stories and demands are kept |
| `SimulationTest` demands again that few seeds read the disk on a loop | The seeds and the limit are the same. It passes by a shift of timing, so the next shift may fail it |
| The fault test sends no signal to a node that has ended | Such a node still fails the trial |
| `TakeOverTest` begins the successor's archive | The command does so, and the old set-up has a test of its own |
| A labelled refund that may be the release is listed (a9ccfc5f), and an old one stays listed (001f4b06) | Both demand an exact list, and the first the same money. A true refund's needless exception is the fix's price |
| 5aa09883, 139ee336 and the rest of 2cdb315f | They narrow or delete excuses. The review shares the old limit of sweeps |
| d1eb8bdf | The old story demands the repair, and the old demand has damage that cannot be repaired. An expected failure gains one write |

Later, bd08ab78 undid a fix of the Java client. Its case in `NetworkScenariosTest` is an expected failure again, and the two newer stories there no longer run with Java.

Since a customer's 402 [waits for the end of a resending](../docs/operating/backup.md#sending-requests-again), seed 22 of losses stalled: the simulated shop, unlike the other callers, never told the operator. It now does after a key's third such answer.
Another independent reader, a model, found the test wrong and its replacement as strict. As with the other callers, a wait that wrongly begins again after a recovery is just ended again.

## What was made strict again

The developer who explained the last [failing seeds](seeds-of-0.7.0.md), a model, narrowed these.

| Excuse | Now | What can still slip through |
|---|---|---|
| A debit may wait for a hold if any clock ever went back | It also needs a stop of a shard, after which some clock read less than one did before. A restored ledger may wait if its time is ahead of its clocks | The stop and the step need not concern the debit's shard. A jump of days still excuses a wait |
| A sound archive may hold no time if a rival was forced | It must hold one if it ever held a time whose lineages were all kept | It is asked only once between two forced quorums |
| A lineage that was given up lacks all that is answered afterwards | Only until it is the latest again, and once more if another leads after that | Nothing that we know of |
| A cart's refund may be refused if an account lacks the largest possible share | The model works out what the refund would take from each account, in every state that the payment's open facts allow (`RefundDebitsTest`) | The old bound remains with over 12 open facts, and in a run that begins before the upgrade is finalized |
| A stranded restore whose earlier time is gone passes with its money unchecked, after any damage | Its journals may hold no key twice. The damage must be to a shard's object, and the seed does not count as a restore | Its balances cannot be read, since it answers 503 |
| A seed that ends in a restore accepts any stall once the cluster is given up | That had already gone. Only the loss of every machine, or a listed stranding, ends a run early | |

One story was itself wrong. Bare shards paid the key of each notice that had got 202, and a notice that names a hold has none. That crashed 20 of 722 seeds from 92000000000 on. It now passes those over.

One demand could not be met. In seed 92001001816 the archive was first set after the orders had parted, and the judge still demanded that it hold the time before them which the stranded ledger names.
It may now lack a time before the first one that it ever held, if it held none yet when the first of those orders was obeyed. The stranded ledger's answers and journals are checked as before, and such a seed does not count as a restore.

An independent reader, a model, found that damage to the archive's note of its reach, or to a claim, excused an archive with no time to restore. The note now excuses nothing, and that excuse needs an object in a shard's folder.

## The last reading before 0.7.0

An independent reader, a model, read each change to an existing test, judge or simulated operator from 19aede19 to e80463c2. It ran only the three stories that it put back, and replayed no seed.
Changes that are not listed add checks, move tests or follow a signature. These were looser, and have been narrowed.

| Change | What it would have missed | Now |
|---|---|---|
| The seeds could damage the new note of a log's reach, which spoils nothing | An archive that never catches up or holds no time, in such a seed | That damage excuses nothing |
| `ReshapingTest` forces its new shard in another story, since the old one needs no order | A replacement that never ends in the old story | That story demands its end again |
| A removed label was judged only after its events had come twice and a fetch | A wrong result that a repeat mends | It is also judged after one delivery |
| The late release in `StripeLimitsTest` got more kinds of event once it had to pass | The story of the expected failure | That story is back, and passes |

These are looser, and stay so.

| Change | What can slip through |
|---|---|
| A stranded restore may name a time from before the first that the archive held | The old demand could not be met. But the bound is the product's own word, so an archive that begins needlessly late is excused, and so is a time that is named needlessly early. That restore's balances then go unchecked |
| `ImportTest` and `SpreadsheetCsvTest` no longer demand that an empty unknown column and an unknown title pass | Nothing by accident. Both are now refused on purpose, and other tests demand that |

These are as strict, or stricter.

| Change | Why |
|---|---|
| The five excuses that the section above narrows, the kills in `OverruledTransactionsTest`, the clocks of `BackupTest`, the refunds of `CardStory` and the four seeds of disputes | Stricter |
| A restored ledger's debit may wait whenever its time is ahead of its clocks | Such a seed had put a clock back or given its cluster up, which excused the wait before |
| Tests and seeds that need lasting damage destroy the spare too | The demands are the same. No seed meets a bad object beside a sound spare, so only scripts show that repair |
| Bare shards pay no key for a notice that has none, and the recorder of releases ends the resending | The first only crashed, and the second follows the manual |
| A request for an unproven release demands an exception | The money and the answers are the same |

No new test asserts nothing, and no new expected failure depends on real time. Four show less than their names say.

- `aNewShardThatLostItsFoundersAsItStartedNeedsNoOrder` and `anOrderThatWasCountedOnWithoutTheArchiveCanBeRepeatedWithIt` need a fault within a short window. They repeat exactly, but a shift of simulated timing can end their symptoms with no fix.
- `returningNodesThatAreSlowToReadTheClaimElectNobody` plays an archive that fails, so a longer wait for a slow one would not make it pass.
- `theOperatorIsAskedThoughNoArchiveCanBeComparedWithTheReplica` also takes a refusal for its symptom, and a refusal loses nothing.

The reader checked the new arguments that no fix is possible, by reading.

| Argument | Verdict |
|---|---|
| [An archive that went back as a whole](bugs/lost-end-of-archive-passes-for-a-stop.md), [an old notice after a partial capture](bugs/old-notice-stays-unmatched.md), and [a refund in its capture's second](bugs/unproven-release-is-not-listed.md) | They hold, the last where events name no API request. Each has two histories that look the same and need different answers |
| [A flood](bugs/flood-gets-no-answer.md), [a slow archive](bugs/blind-voter-revives-replaced-cluster.md) and [the loss of both copies](spare-volumes.md) | They hold, given a deadline for answers, service during an outage, and one store |
| [A key with no claim](reviewing-old-losses.md#making-every-new-key-wait-built-and-dropped) | It holds that only a walk tells that key. That shows that a fix costs a wait, and not that there is none. It is a failed attempt |
| [A sole source's row that goes wrong later](a-sole-source.md#fingerprints-of-the-rows-built-and-dropped) | It is too wide. The trial checked only in the rehearsal. A check of the very bytes that an entry reads, which halts before any answer, should catch those five runs, and was not tried. It is a failed attempt |

## Two late changes of 0.7.0

An independent reader, a model, read these and ran nothing.

84085ffe with dea79c10 is looser than the judge before both, though dea79c10 alone is stricter. If the archive held no time yet when a shard that parted was first forced, a stranded restore may name any time
before the archive's first. So a time that is wrongly early, or an archive that is wrongly late to hold one, is no longer caught there, and no second restore is checked. The judge goes by that shard's first order, which may be earlier than the one that parted.

In e96f49fb, `RolledBackDisksTest` is stricter. It takes a refusal where it wanted `UNDECIDED`, but it is no longer an expected failure, and it checks the words and the balance. `ArchivedCopies` is looser.
The refusal "If that is only behind" used to fail a seed unless it named a fault. Now the operator prefers the archive, provided only that the copy does not hold the archive's end. Nothing checks that the archives really lack the entry, or that the copy
is only behind. So that judge no longer catches a needless refusal, and the operator prefers the archive even for a copy that served last. A check that no sound chunk holds the copy's last committed entry would catch the first.

The reader saw no bug in that commit's change of the product, but two limits. A replica of another lineage, or one whose last committed mark has no hash, is still not compared. And one `--prefer archive` covers every shard
of a command, so following the new advice for one shard also answers for the others.

`ArchivedCopies` then gained a check that the archive's sound log does not span the copy's. No second reader has seen it, and the release's seeds ran without it.

## Changes on the way to 0.8.0

### Limits that became ordinary tests

These were expected failures. Each now asserts what does happen, as the [fault model](../docs/using/fault-model.md) states it.

| Test | Asserts |
|---|---|
| `TracelessRestoreTest.theRestoredMachineHelpsToElect…` | Only the last entry is lost |
| `TrailTest.aForkLiesBeyondTheTrail…` | The fork is not noticed at that distance |
| `ReturningNodesTest.returningNodesServeWhile…` | The survivor's history stands, and each lost deposit pays once when sent again |
| `ForcedMapTest.aDrainedNodeTakesLaterShardsKeysForNew…` | Each key pays once more, and then replays |
| Both in `LostMajorityTest` | The exact balances before and after sending again |
| `NoticeOrderTest.aSeparateRefundIsTaken…` | The balance before and after the second notice |
| `SoleSourceTest.aSoleSourceTrustsARow…` | The second reversal is applied |
| `OneWrongClockTest.besideADeadNodeAClockThatIsSlewedBack…` | The hold is late by no more than the slew |
| `StripeFetchedDisputesTest.aDisputeThatOpensAgainHoldsItsMoney…` | The merchant's balance, and what is held |
| `ArchiveIdentityTest.itListsAGap…` | The gap is listed and refused, and a later time restores |
| `CutFileTest`, `JoiningTest.aLinkThatWasCutOnlyJustNow…` | The rows before the cut; the answer at once and 4 s later |

Three were deleted, since an ordinary test already asserts the same case: `LiveClaimsTest.aPageThatEndsAmongExpiredRowsIsNotComparedAndLosesNoClaim`,
the row `won, 8800, 9778` in `StripeDisputesTest`, and `ArchiveRepairTest.aLostPieceOfOldHistoryIsReportedUntilItIsBack`.

### No longer serving versions 5 and 6

Deleted, each because it tested a node serving at cluster version 5 or 6, which no node now does:

| Test | What it checked |
|---|---|
| `JoiningTest.noTokenIsMadeBeforeFinalizing` | No token at version 5 |
| `JoiningTest.theLedgerDoesNotKeepATokensSeal` | `JoinTokens` is no longer given a seal, so it cannot keep one |
| `ForcedArchiveTest.anArchiveIsNotMovedBeforeAnUpgradeIsFinalized` | No move of the archive at version 6 |
| `CardsApiTest.whatIsNewRecordsNothingUntilTheUpgradeIsFinalized` | Version 6's fields got 503 at version 5. `RollingUpgradeTest` still tests that gate with a new field |
| `SplitAccountsTest.noListGoesNewestFirstBeforeAnUpgradeIsFinalized` | A gate at version 5 |
| `StripeCapturesTest.aReleaseCannotBeRecordedBeforeTheUpgradeIsFinalizedButARefundOfItsAmountCan` and `aRetryOfARequestThatMayBeTheReleaseIsAnsweredBeforeTheUpgradeIsFinalized` | `UnknownReleases`, the API's stand-in at version 6 |
| `ShardHostTest.newWorkIsRefusedWhileAMemberOfAnOlderReleaseHasNoMemoryForIt` | A signal that only 0.5.0 sent |
| `CanStopCommandTest` (one test) | Reading the status of a node of 0.5.0 |
| `EarlyCommitTest.everyFollowerWaitsUntilTheUpgradeIsFinalized` | No early commit at version 5 |

Changed:

- Simulated upgrades (`Fault.UPGRADE`, `Plan.beforeFinalizing`) start at the oldest served version, which is now 7 and was 5. Their code, judges and
  operator are unchanged, but for a dropped empty argument of `JoinTokens.issue`.
- `EarlierReleasesTest` takes 0.5.0 and 0.6.0 through the full stop, with the same checks of their data, and no longer demands that they can go back.
  `FullStopTest` has the new numbers. Both have more cases.
- Six `@KnownIssue` tests now assert the stated limit:

| Now | Asserts |
|---|---|
| `BackfillTest.aSuccessWithNoTimeAndTheSameAmountConfirmsTheNextPaymentOfAnUntracedKey` | It is applied, and both balances show one payment |
| `OldLossReviewTest.aKeyThatIsLeftWithNoClaimPaysOnceMoreBeforeTheReviewWhichListsIt` | It pays exactly twice, is listed, and does not pay a third time |
| `OldRefundsTest.aRefundThatWasRecordedUnderBothIdsCountsTwiceAndIsListedWhileNoEventComes` | The exact balance, and the `contradiction` |
| `OldRefundsTest.aPartialCapturesNoticeThatWasListedBeforeTheUpgradeStaysListedThoughItIsApplied` | The exception, and the exact balance |
| `StripeDisputesTest.aPartialWinThatWasOnceReadAsWholeIsNeitherCorrectedNorListed` | The exact balance, and no exception |
| `ForcedArchiveTest.anArchiveThatTheClusterCameBackToAtVersion6IsTakenAsItIs` | The fetch ends as done. It never had a check of money |

### Confirming the date

- simulation `Operator.finish`: waits up to ten minutes while a running node doubts a jump ahead, and only then starts its two minutes. No join token is judged during that doubt.
- simulation `Callers.callOperatorIfAsked` (judge): the new 503 "the date is unconfirmed" is allowed only after reboots or a recovery, or if over half as many clocks as a shard has replicas have been set. The demand on the old answer is unchanged.
- chaos scenario `clocks-ahead-at-restart`: an operator now confirms the wrong date, so that the same leap happens and the same hold is checked.
- `LedgerTimeTest.theFirstPaymentAfterAStopOfDaysHasTheRightDate` demands the 503, and then the right date after `advance-time`. `aTimeDaemonEndsThatWaitOnlyIfItBearsOutLedgerTime` expects the new 503 at 700 s, and has a new case of 500 s with the old expectation.
- `ClockJumpsTest.restartWithDates` and `HiddenStopsTest.stop`: an operator confirms the clocks after a long leap, so that the unchanged assertions meet the same states as before.
- `HoldStory`: while the date is unconfirmed it judges reads of every open hold, and confirms at random.
- `SynchronisedStartTest` is deleted with its class. Its test of the kernel's answer is now `TimeDaemonTest`.
- `ReusedKeysTest.downtimeAloneCastsNoDoubtOnALargeAmount` and `SharedHorizonTest` (`stop`, and the restore): the operator runs `advance-time` after a stop of days. No assertion changed.
- simulated operator, `KeyExpiry.restartAllTwoDaysLater` and `ArchiveScript.passDays`: confirms the clocks (`DateConfirmation`) after these scripted leaps of days, so ledger time leaps as it did. No check changed.

### Spares of the log

Reason for all of the first group: a chunk now has two copies, so damage to one would no longer reach what the test checks. Each now damages both, and keeps its assertions.
- `Archives.damage` (simulation): draws among the same objects as before, and hits a chunk's spare too. No judge changed. So the seeds do not damage one copy alone; only `ArchiveRepairTest` does.
- `ArchiveRepairTest`: `aBadChunkIsWrittenAgain`, `...ThoughNoLeaderLastsAMinute`, `damageThatTheLogCannotRepair...`, `aTimeBeforeTheLatestCheckpoint...`, `chunksOnBothSides...`.
- `ForcedArchiveTest` (the damaged chunk, and all that remove shard 0's objects), `MixedHistoriesTest`, `PruningTest.aDamagedFile...`, `DamagedSourceTest` (two tests),
  `PartialArchivesTest.theTimeBeforeAShardWasAdded...`, `RestorePurposeTest.noAsOfIsOffered...`, `OverruledTransactionsTest.itAlsoLists...`.

Others:
- Both `ArchiveRepairTest.aLostChunk...` tests lose `@KnownIssue`, and pick the first copy by `chunks()`, since the last name with `/log/` is now a spare. They lose one object, as before.
- `RolledBackDisksTest.itDoesSoThoughTheTermsAgree...` loses `@KnownIssue`, and its forged chunk now names another first entry for the term. Before, the forgery said nothing of how its
  term began, so no head could have told it apart. The same case with real disks that go back, and no forgery, is the new third row of `disksThatWentBack...`. `aShardWithOneHistoryServesOn...` is the control.

### Requiring Stripe's key

- `StripeRig`: `withApi=false` now means that the stand-in answers 404, and the rig has no spacing between look-ups.
- `StripeStoriesTest`, `StripeOrdersTest`: the keyless rows keep their seeds and counts, and run with look-ups. So their payouts are bounded by what Stripe has captured, as in the keyed rows, and no longer by what events have told.
- Keyless variants were dropped from seven parameterized tests, whose keyed variants stay: four in `StripeCapturesTest`, one in `StripeRefundsTest`, two in `StripeTest`.
- About 16 tests that relied on the proof by the second now let Stripe answer, from the start or before their late events (`StripeCapturesTest`, `StripeLookAlikesTest`, `StripeLimitsTest`, `StripeLossesTest`, `StripeRefundsTest`, `StripeTest`). Their assertions are unchanged.
- Four tests that used 403 for "absent" use 404, and `StripeLookUpsTest` expects 503 for a 403.
- `StripeReturnsTest.returnsWhoseSuccessNoFetchHasShownAreOneException` is now `…AreEachListed`, and demands the repeated alarm.
- Fault tests: `Testbed` and `RestoreScript` give each node a `stripe` section that points to `StripeStandIn`, so Stripe's healers now run in chaos. No judge changed.

### What an independent reader found

An independent reader, a model that wrote none of these changes, read every change to an existing test, judge, simulated operator and chaos scenario. The reader found one
check of money that had become weaker, the bound on payouts, and two tests that did not show what they claimed. Nobody else has read the reader's own changes.

| Change | Finding | Now |
|---|---|---|
| `Archives.damage` | No seed needed a spare, since both copies were hit and the damage was then excused | Seeds with archive faults and no other damage also lose or alter one copy of a chunk, which excuses nothing. The draws for both copies are unchanged. With spares left unread, 2 of 12 seeds failed |
| `Callers`, "the date is unconfirmed" | Any reboot of a majority excused it, and so did steps of a millisecond, or backwards | It needs ten minutes of steps ahead on a majority. After reboots or a recovery, one such clock or ten minutes of the run will do |
| `Operator.finish` | Every command got the ten minutes, though only a join needs them | It waits only while a join with a token is unfinished |
| `CardStory`, the bound on payouts | A payout could take what Stripe had captured, though the ledger had no way to know of it | Until a story's first look-up, the bound is again what its events have told. That now holds for the keyed rows too |
| `RolledBackDisksTest`, third row of `disksThatWentBack…` | It passed without the fix. The leader handed over before the second chunk, so the terms were 4 and 3 | Chunks are shipped sooner, the terms agree, and it fails without the fix |
| Both `ArchiveRepairTest.aLostChunk…` | Their restores read the spare, so neither showed that the chunk came back. In a crash loop it does not | Both demand the chunk. One is renamed `aLostChunkIsReadFromItsSpareWhileNoProcessLastsAMinuteAndComesBackLater` |

These stay looser than before, or narrower:

- `StalledCommandTest` lost `@KnownIssue` because the operator now waits, which the account above does not say. A join can still stall for ten minutes after clocks jump ahead.
- The forged chunk is a fair test of the new field, and fails without the fix. The old forgery had no such field, as in a chunk that 0.7.0 wrote. That case is still not noticed, and has no test now.
- After a story's first look-up, its payouts are bounded only by what Stripe has captured. No random story has a Stripe that finds nothing.
- `DateConfirmation` and its like in the ledger's tests confirm the clocks unasked, even wrong ones. That brings about the leap that the unchanged assertions need, but they say nothing of the wait before it. `LedgerTimeTest`, `HiddenStopsTest` and `HoldStory` do.
- The limits that became ordinary tests assert their outcomes exactly, but no longer count as open bugs. Some pin wrong money, such as a second reversal, a key that pays twice and a refund that counts twice.

The ten tests of versions 5 and 6 covered states in which no node now serves, so their deletion is justified. The three deleted expected failures do have the ordinary twins that are named above.

The reader also read these later changes:

| Change | Finding |
|---|---|
| `JudgedStory` confirms the clocks if writes wait | Sound. The mending must end first, the seed must have clocks that are over ten minutes wrong, and every check follows. Its keys are sent again only after the confirmation |
| `AuditTest`, `EarlierReleasesTest`, `EarlierHistoryTest` and `EvictionAfterUpgradeTest` confirm the date, and old configurations get a key for Stripe | No assertion changed. They no longer show that an old release's data serves with no step by the operator |
| `DamagedSourceTest` damages a piece's spare just before the restore | As strict |
| `MeshOverSocketsTest` has new rows | They follow the handshake's new version, and keep both sides of each boundary |
| `StripeNamesTest.aMoveThatWasSaved…` runs at version 7 | The behaviour changed at version 8, which `StripeDeparturesTest` covers with exact balances |
| `ArchiveIdentityTest` compares copies before its move | A real node does that too. No assertion changed |
| `TakenOverTest.returningNodesThatAreSlow…` and `StripeEarlyChargesTest.aPaymentThatIsMadeWhile…` lose `@KnownIssue` | Their bodies are unchanged |
| Orders name their archive, and takeovers accept a loss | No judge changed. The seeds' operator now names the right archive or none, even with an old map, and never a stale one |
| `aRestoreNoticesThatTheWholeArchiveWentBackInTime` and `aRestoreLearnsOfAMoveThatLeftNoNote` give way to two tests of takeovers | Narrower. A takeover is refused until its loss is accepted, but a restore that is no takeover still notices neither case |

These tests had never been seen to fail. Each failed once the reader took its fix out, or put a fault in:

- The first four of `GuardedStoreTest`, and all five of `BucketHabitsTest`.
- In `CardsApiTest`, the generated refund id and the refund to a paid-out seller. In `StripeLookUpsTest`, all three cases of a 403.
- In `LedgerTimeTest`, the five tests of an unconfirmed date, except for the row of a nine-minute stop, which is a control.
- The five new tests of spares in `ArchiveRepairTest`.

### Changes after that reading

The reader saw these too.

- `HiddenStopsTest.aHoldOnANewShardWaits…` and `MovedKeysTest.theSourcesStopsDoNotAddUp` passed only because a new shard followed an unconfirmed leap. The operator now confirms the clocks, and no assertion changed.
- The changes to `StripeNamesTest`, `StripeEarlyChargesTest`, `StripeUnlabelledTest` and `AllowanceTest` were undone with [their fixes](trials/stripe-races/README.md).

The scenarios changed last. A model that did not write these changes read the one to the judge.

| Test | Change | Reason |
|---|---|---|
| `UnmatchedCheck` | After a scenario has made shard 0 lose its quorum and forced it, it requires exactly one `healing_gap` for `list stripe-connect` that starts "forced quorum N of shard 0 may have lost connected accounts", for each such loss. The script counts the losses, and waits up to 90 s for the last entry before it reads back. Any other gap fails as before, and so does this one in any other run | The scenarios' nodes now heal from a stand-in for Stripe, and healing lists this loss on purpose |
| The scenario `stale-order` | Once all nodes are back, the operator runs `cluster advance-time` on a machine whose clock is an hour ahead, like the nodes'. Its checks are the same | The runbook asks for it after a reboot with a leap of over ten minutes |
| The scenario `rival-orders` | Once all nodes are back, it sends each unanswered write again, and runs `cluster end-resending`. Its checks are the same | The manual asks for it after a forced quorum. Until then a payout that does not fit gets 503 |
| The scenarios `restored-backup` and `destroyed-cluster` | The operator runs `cluster advance-time` once the restored nodes have started. Their checks are the same | The manual asks for it, since no restored hold can be captured until then |

## With regions, proofs and catching up

Models that wrote none of these changes read them, except where a row says otherwise.

| Test | Change | The reader's verdict |
|---|---|---|
| `Lineages` | It dates an entry by a leader that is handing over too ([why](bugs/two-misjudged-seeds.md)) | As strict |
| `ArchivedCopies` | A request for `--prefer` may have been right one look earlier, if the bucket is damaged | Wider by that look, and excuses no loss |
| `StripeNamesTest.aMoveThatWasSaved…` | It saves its move at version 7 | The same assertions. Its successor at version 8 moves only between keys |
| `Callers.awaitEachPage`, with regions | A page may take up to four minutes, and a list twelve | Sound |
| `Shop` and `SimulatedComparison`, with regions | Their patience covers the distance | Sound |
| `RegionRules.awaitFirstRegion` | The first region stops stumbling before the lead is demanded there | Sound, but it hides that `cluster regions` waits beside such a machine |
| `WrongRowInAMoveTest` | It looks for the fourth voter every 0.5 ms, since that moment had become shorter than its 20 ms | As the reader proposed |
| `AccessTest` | It asks `can-stop` before each kill, where `cluster wait` had passed too early | As the reader proposed |
| `ProofTest`, `DamagedStoreTest`, `DownloadTest`, `EvictedHistoryTest` and the store's `Model` | Their set-up follows new interfaces | As strict |
| The audit's tests of notes | One overflows the notes with holds, and one checks a further round | As strict |
| The invariant "A store keeps its proof" | It excuses a shard with a copy from the archive, and one test's planted finding | A reader found a wider excuse, which was narrowed to this. A later reader found it **looser** than at first, and sound |
| `Plan.logRoomBytes` | Only seeds from 100,000,000,000 keep old log | As the reader proposed, since half of the earlier seeds had stopped making copies |

## With payout terms, early restores and HTTP/2

Models that wrote none of these changes read them, except where a row says otherwise.

| Test | Change | The reader's verdict |
|---|---|---|
| `LostFirstMoveTest`, `ForcedGrowthTest` | A count of shards now includes a forced one without slots, so their set-up looks at the slots | As strict |
| `ImportCrashTest` and its `Move` | Stand-in nodes report that they hold the final states | As strict, but its crash points now vary with timing |
| `Durability.checkStore`, `Backups.check` | A stub may stand for a file that is still remote, and half of the seeds also restore early | As strict, and stricter |
| `RemoteHistoryTest` | It is new, and excuses read errors because its source goes down | The excuse was never lifted. It now holds only while the source is down, which a second reader found stricter |
| The judges of refusals and payments | They know payout terms, `keep_fee` and `confirmed` | As strict without those. A reader found four gaps with them, which were closed later, and another reader found the result stricter |
| `UnmatchedCheck` | A refund that was answered as an exception must stay listed if nothing tells its charge's outcome ([why](bugs/judge-refuses-a-waiting-refund.md)) | Sound |
| The benchmark's final check | Other generators hand in ranges ([why](bugs/generators-hand-in-only-acknowledged.md)) | As strict if nothing was given up |
| `StripeMovesTest`, `UntriedRowsTest`, `SoleFuzzTest` | Known issues were fixed, and a tester's fuzzer joined the suite | As strict, or stricter. The fuzzer passed if nothing answered, and now demands an answer |
| `ArchiveIdentityTest.itListsAGap…` | It asked for the status under 10 ms before the leader had heard of its own upload, and got the earlier, true range. It now waits until the leader reports that time | As strict |
| `RegionsTest.aPaymentTakesTwoRoundTrips…` | Its third quartile went from 34 to 35 ms, past its limit. Six seeds gave 34 to 41 at d5cbf585 and 34 to 43 now, with the same mean. The limit of 34 is now on the median, and the quartile's is 35 | **Looser by 1 ms,** as a later reader confirmed. The quartile still rules out a third round trip |

## Before the release of 0.8.0

Most of these had failed on a host that lost a third of its processor time. [The entry on CI](ci.md) has the causes. Models that wrote none of the changes read them.

| Test | Change | The reader's verdict |
|---|---|---|
| `HardshipTest.aNodeThatKeepsStalling…` | Its nodes ignore stalls under 500 ms, so that the host's own load does not make the neighbours look stalled | **Looser.** The reader added a simulated case with the same throttle. Short stalls of real processes are no longer checked there |
| `Http2Test.eachOfManyInterleaved…` | It resends what gets 429 | **Looser.** A new test demands 4,096 open streams with no refusal. That a burst gets no 429 is unchecked |
| `Http2OverTlsTest` | It resends what gets 429 or 503 | **Looser,** and sound. Bodies, replays and the balance are checked as before |
| `ManyShardsTest.aNodeWithASmallHeap…` | Its limit went from 240 s to 1,200, with 60 s for each batch | As strict on the heap and the answers. **Looser** on time |
| `Http2Test.unreadAnswersStayWithinTheMemory` | It hung when the server stopped reading a full socket, as it should. It is now two tests | As strict |
| `HealerTest.anotherNode…`, and the audit's `Rig` | They wait before their fake clocks leap | As strict |
| `StripeNamesTest.aMoveThatWasSavedBeforeVersion8…` | It had expected a bug, and now has two cases | As strict |
| `BalanceCheck`, `TermsCheck`, `ListingCheck`, `BackOfficeCheck` | An `up_to` payout that took half of what was due had passed. They now demand all of it, and `owed` and `pending` | Stricter |
| `CutOverTest`, `RegionCommandsTest` | They expect exit code 3 where an import cannot tell that it was overtaken, and `down` for a dead region | As strict, for changed promises |

## Judges of archives and imports that were made strict again in 0.9.0

No second reader has seen these yet.

| Test | Change |
|---|---|
| `DamagedSourceTest` | For an archive that was moved or put back, `restore --copy` must name the true end and fence nothing, and the started copy must hold exactly what came before that end |
| The seeds' operator | From seed 160,000,000,000, half of the fetches first name an earlier copy of the archive. If the node accepts it, the force request names it too, and must still keep all that the present archive holds. A refusal for a missing origin, or for a shard with no log, counts as true if that copy has none. Each of the two was added after seeds had failed |
| The invariant "A copy from the archive gains a proof" | It is new, and ends the excuse of "A store keeps its proof" after 20 s. Lone replicas, disk errors and planted wrong rows are left out |
| `ArchivedCopies` | With a damaged archive, a request for `--prefer` is judged as the node writes its answer, and no longer at either of two looks |
| `ImportCrashTest` | A crash goes by the change, its path and how often that has come. Two runs chose the same 136 points. What other threads have written by then can still vary |

## The other tests that changed before 0.9.0

Two readers, models that wrote none of the changes, read each change to an existing test or judge from ff9906f5a to 627cb80b2. Neither found a loosened test that hid a loss or a wrong balance.
Where this section differs from an earlier one, it has the present state.

| Test | Change | The reader's verdict |
|---|---|---|
| `HardshipTest`, `ManyShardsTest`, `Http2Test`, `Http2OverTlsTest`, `StalledCommandTest`, `DateConfirmation`, `CardStory`, `UnmatchedCheck` | Each has its old demand back, and no property exists for a test of stalls or of the time daemon | Stricter |
| `RegionsTest.aPaymentTakesTwoRoundTrips…` | We put its quartile back to 34 ms. That passed, and then failed after an unrelated change: 4 of 24 seeds give 35, even with no stumbling. It is as it was in 0.8.0, and a new test holds twelve seeds together to 34 | Not read in this form |
| `UntriedRowsTest.theArchiveHoldsNoRow…` | It passed by a check that only fitted the test | That check is gone, and the test is expected to fail again |
| `ForceRequestJudge` | It excuses archived entries after a move that a jointly forced shard has lost, since [the product now gives those up](ending-a-joint-force.md) | **Looser,** and at first wider than that rule. It was narrowed, and not read again |
| `Losses.leadsATiedShard`, `Archives.skipWhereAsked` | The operator corrects two tied clocks, and skips an archive whose origin and identity are both damaged | Both waits are by design. The first now acts only on the status's own line |
| `Callers.awaitChain` | Across regions, the last reads have a limit for each, in place of two minutes for all | **Looser** in total. Their number is now bounded too |
| `JudgeTest` | One case is excused where it was missing | **Looser,** since [the old demand was wrong](bugs/reconcile-rejects-unlabelled-debit-across-periods.md) |
| `BackupTest` | Part of one case is skipped on a machine with a time daemon | Looser there. `TimeRoutesTest` has the same demand everywhere |
| `ExpectedLeaps`, `TermsCheck`, `Stranding` | They judge by the true time, by records' times, and by balances | Stricter |

No second reader has seen these: `Lineages.isAboutToBeLost`, [the network's late copy](bugs/judge-forgets-the-networks-copy.md), the simulated monotonic clock, `KeyExpiry`'s second branch,
`SweepsTest.aDownShardGetsFewFrames…`, and the new cases of `PausedMoverTest`. `RegionRules.awaitFirstRegion` still stops the first region's stumbling.

**A seed that still fails.** Restore seed 160200000474 says that a write did not survive. Its survivor was forced without the archive, on a clock a minute behind the lineage that it replaced, and the cluster was lost
within seconds. The restore seems to be of the earlier lineage, while the judge finds its demands by ledger time alone. We have not proved that.

`WaitingForceRequestTest.twoShardsThatHaveYetToObey…` needs an old shard to obey before the new one, which its seed stopped giving. It now takes the first seed that does, with the same demands. No second reader has seen that.
