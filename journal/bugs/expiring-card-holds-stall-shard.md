# Card holds that expired together stalled their shard

**Found by** an independent tester, a model.

**How it showed.** 5,000 holds with 200 waiting notices each expired in one second. Another payment waited 4 to 12 s.

**Cause.** An entry could expire 5,000 holds, whatever each had to list.

**Fix.** From cluster version 7, each waiting notice counts as a hold. The wait is now 0.1 s.

**Test.** `EntryWorkTest.holdsWithWaitingFactsExpireAFewAtATime`.

**Cost.** The feed and the exceptions hear of such expiries later, as they do of those behind them. Reads and debits
treat a hold as expired at once.
