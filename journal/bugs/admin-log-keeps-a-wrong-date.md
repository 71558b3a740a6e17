# The administrative log kept a date that the ledger had refused

**Found by** an independent tester (a model), on real processes.

**How it showed.** The nodes started with clocks a year fast, an admin created a key, and the clocks were corrected. The log was then out of order for good. A collector
that polled from the last time it had seen got nothing new for a year.

**Cause.** [An earlier fix](admin-log-backdates-changes-after-long-stop.md) showed the unconfirmed date as the entry's `time`.

**Fix.** `time` is always ledger time, and such an entry also has `clock`. A listing matches either, so that a listing from today still finds a change that was made after a long stop. If `from` is
exactly an entry's `time`, the listing goes on after that entry. A collector would otherwise get the wrongly dated entry in every poll for a year.

Showing the date until a later entry contradicts it was weighed. A collector would have taken the date by then, and an auditor's log should not change.

**Test.** `AdministrativeLogTest.aReaderThatGoesOnFromTheLastTime…`, and over HTTP `ActorsTest.theLogsTimesStayInOrder…`. Only the second sees which time is shown.

**Cost.** One more question to each shard, if a listing meets such an entry.
