# A replica's word was turned down if ledger time had run slow

**0.6.0 takes no such word, and [the hold waits](../hold-ages.md).** **Found by** the fixer of [the bug before it](witness-tells-of-one-outage.md), a model, who left it open.

**How it showed.** Two replicas restarted while the third was cut off, and all clocks went back 2 s before it returned. A hold kept its funds for the length of the outage after both `expires` and its time.
If the clocks were behind already, the outage made no leap and the third noticed nothing. The hold was then as late once the clocks had been put right.

**Cause.** There were three. The shard could not tell how much of the time since an entry it had left out by running slow, so it took no word about that time. Both sides looked only for leaps. And a replica dated the entries that it had
missed by its own date, so they all seemed new once that had gone back.

**Fix.** A word says how much slowing the shard had counted at its entry. While time runs slow, a step ahead of the clocks counts like a leap, for the replica and for the shard. A replica that catches up counts from the last entry before its backlog.
If time has run slow, a word ages only the holds from before the first leap or step that it covers.

**What failed.** The first version aged every hold from before the leap that it filled, unless a step back lay between. A trial placed 2,400 holds on whole nodes, amid random outages and steps of all clocks, and timed their ends.
That version ended more holds early than the code before it had. Most came from [an older bug](outage-counted-at-later-election.md), which late ends had hidden. The rest came from clocks that were set back during a stop.

| Version | Over 1 s early | Over 2.5 s late |
|---|---|---|
| Before | 187 | 1,211 |
| The first | 315 | 546 |
| The first, with the older bug fixed | 40 | 645 |
| The last | 15 | 846 |

In that trial the replica is mostly away and the clocks are mostly wrong, so most holds are of the two kinds below.

**What is left, and why no fix is possible.** The replica knows only the sum of the outages that it missed. Take two stops of 20 s with a hold between them, while the clocks are behind. The log and the word are the same after one stop of 40 s in
which the clocks are set back by 20 s, the hold, and a quick restart that puts them right. Ageing the hold would end it 20 s early there, so it ends late here.

If ledger time has not run slow, the shard takes the leaps for stops, since a hold would otherwise end late with every clock right. A hold from after a stop in which most clocks were set back then ends early by up to that step, if they are put right before the
replica returns. So does one after a stop that such a step hides altogether. Neither ends before ledger time has reached `expires`. All of the trial's 15 came after such a stop, and were up to 3.6 s early. Ten of them had ended late before.

**Tests.** `LedgerTimeTest.andThoughItRanSlowDuringTheOutage`, `andThoughClocksThatWereBehindHidTheOutage`, `andThoughTheClocksWentBackWhileItWasBehind` and `itsWordShortensNoHoldFromAfterAHiddenOutage`, and
`ClockJumpsTest.whatRanSlowIsNotTakenForPartOfALeap` and `whatAWitnessSawAgesNoHoldFromAfterTheClocksWereSet`. `itAgesOneFromBetweenTwoStopsThoughTheClocksAreBehind` and `itAgesNoHoldFromAfterAStopThatTheClocksLeftOut` are expected to fail.

**Cost.** Two small objects for each log entry. A few holds from between two outages end later than they did, since the replica's word now starts earlier.
