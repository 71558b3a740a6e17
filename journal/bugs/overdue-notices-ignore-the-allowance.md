# Overdue notices were listed outside an entry's allowance of work

**Found by** a developer, a model.

**How it showed.** Thirty keys with 1,000 overdue notices each were paid in one batch. One entry went through 8 MB of
rows.

**Cause.** A claim or a new notice first lists all that its key has overdue, and that loop did not count its work.

**Fix.** Each page takes from the [allowance](../entry-work.md), in the janitor's review too. Once it is spent the
command is put off, and the gateway sends it again.

**Test.** `EntryWorkTest.keysWhoseManyFactsAreOverdueTakeSeveralEntries`.

**Cost.** Such a payment takes one more round trip for each 2,000 notices.
