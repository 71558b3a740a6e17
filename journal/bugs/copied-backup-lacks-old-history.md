# A backup that was copied as the manual said lacked its old history

**Found by** an independent tester, a model.

**How it showed.** A copy of `payledger-files/` and the `.backup` files was restored, with exit code 0. Every evicted transaction got 503.

**Cause.** The manual did not name the third folder, `ledger-ID/`.

**Fix.** It does now, and [`restore` refuses such a copy](restore-exits-0-without-history.md).

**Test.** `EvictedHistoryTest` restores a backup of which only what the manual names is left.

**Cost.** None.
