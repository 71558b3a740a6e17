# One wrong clock and some restarts ended a new hold early

**Fixed.** **Found by** a tester of 0.5.0, a model, on real processes.

**How it showed.** One node's clock was an hour behind. It and another restarted while the third was paused. Of 250 holds of 6 s that were placed afterwards, 5 to 12 got `hold_ended` at a capture 1.5 s later.
In about half of the runs, transactions were also dated 10 s ahead of every clock.

**Cause.** The first leader knew nothing of the outage, and left it out of the stopwatch. The next had heard of it from the third replica, and added it, so time from before a hold aged it. Both guards against that went by the date.

**Fix.** A replica carries a run of the stopwatch on only if it has led in that run, or has had a prompt answer from a replica that is in step. Any other starts a new run. No date decides anything in `Timekeeper`.

**Tests.** `HoldTimingTest` and `TimekeeperTest`.
