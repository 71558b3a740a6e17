# `payledger up` moved ledger time to a clock that was a year ahead

**Found by** a tester, a model, before the release that would have brought it.

**How it showed.** A cluster was reopened once under a wrong clock. With the clock right again, transfers were dated a year ahead.

**Cause.** `up` had begun to confirm the date, with no limit. Release 0.7.0 followed no leap of over seven days without an operator.

**Fix.** `up` keeps to those seven days, and beyond them names `cluster advance-time`.

**Test.** `UpCommandTest.confirmsNoLeapOfOverAWeek`.

**Cost.** With no time daemon, a cluster that is reopened after over a week needs that command. `up` still follows a clock that is wrong by less.
