# Fast clocks released money that payout terms withhold

**Found by** a review of the known issues, by a model.

**How it showed.** If most clocks jumped ahead by days while the nodes ran, ledger time followed after ten minutes, and
a payout took sales of that same day.

**Cause.** A sale's age was the difference of two ledger days.

**Fix.** From cluster version 9, each shard keeps the leaps by which its time has outrun a monotonic clock by over ten minutes (`FalseTime`). A merchant's
home lengthens the delay and the reserve by them, and they move with it. See [the options](../one-date-and-one-version.md#what-ages-a-sale).

## The first try

It was taken out again. An independent tester (a model) broke it in three ways on real nodes, and showed that its judge was too loose.

| What was wrong | What is done now |
|---|---|
| It believed the dates across any stop. A leader that had restarted during the doubt took the leap for one | A stop is as long as a monotonic clock saw it last, whoever confirms the date. Only if none ran do the dates count, less any leap that the shard had already seen |
| A shard with slots and no record was taken to have no past. That test was there to spare imports | Only a shard's first time is no leap, and an import says that it is one |
| A leap of 200 days pushed every day of sales out | Rows are placed by the days in which the shard's clock has stood (`DayNumbers`). That needs no read, and holds whether the shard took the leap for a stop or not |
| The model did not know which shard had taken which leap, and accepted any amount between two ages | It is told each home's leaps, and keeps its one exact check |

Keeping the start of the doubt in the log would have mended only the first case, and not a restart of every node. Counting all that a merchant earned before
its oldest row as withheld would have been safe, but would have refused right payouts for half a year.

## The judge

With no leap in a run, `TermsCheck` judges as it did. Otherwise it goes by the clock and the leaps of the account's own home, where it used to accept any shard's day.
Bare shards at first worked the leaps out from their own logs, and [now judge them by the true time](real-stop-taken-for-a-leap.md). Whole nodes report theirs. They
may have none unless clocks were set ahead, and without them ledger time may not be ahead of the truth unless most machines have rebooted.

Seven errors were planted in turn, and run with bare shards whose dates jump. The first seed caught `delayed` off by one after a leap, `reserved` off by one, a leap that is not noted, and leaps that do not move with a home.
The second caught a stop that is taken for a leap. The 25th caught the bug itself, and rows that are placed by ledger days. The right code passed 1,300 such seeds.

`PayableOverDaysTest` restarts a shard and lets days pass. Its simulated monotonic clock said that each stop had lasted a microsecond, which is now a leap. There it tells the true length, as a node's does. The seeds and the
expected amounts are the same.

`LedgerTimeTest.theFirstReadOfAnIdleShardAfterMidnightIsOfTheNewDay` used a leap of nearly a day to get close to midnight, which now puts that day's sales off. Its clocks start there instead. Counting only the midnights
that a leap crosses would have passed it unchanged, but would let each leap release sales up to a day early.

**Test.** `PayoutTermsTest.aLeapOfTheClocksReleasesNoSale`, `LeapsAndTermsTest` and `LeapsAndRestartsTest`.

**Cost.** A few comparisons for each log entry, and none for a payment. After a leap, a payout sweeps twice for as long as the terms reach back over it, and sales of the leap's own day may be
released up to a day late. Time for which all machines were suspended is a leap too, since their monotonic clocks stood still.

**What no shard can tell.** If all of a shard's machines are off when their clocks leap, that looks exactly like a longer stop.
So it does to the survivor of a forced quorum that was off meanwhile. In the simulation, a survivor that had lost power missed a leap of three days, which only the two lost replicas had logged. Once it was forced and the wrong
date confirmed, its sales were three days older. One that had only been killed kept them, by its monotonic clock. The first sees just what it would after a real stop of three days with two disks destroyed, where the money is due.
Taking that time for a leap would withhold money after every such disaster, with no wrong clock. Where another shard saw the leap, the two histories do differ, so that case is **open** (`LeapsAndRestartsTest.aForcedSurvivorThatWasOff…`). The mending
could bring that shard's leaps as a move does, with `FalseTime.allowFor`. That needs a new query and command, and was not tried.
