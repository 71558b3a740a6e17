# After a reboot, a new hold's funds gave 503 in place of 402

**Found by** a developer, a model, as the cost of [an earlier fix](barred-hold-refuses-debit.md).

**How it showed.** All machines rebooted with one hold open. Until the clocks were checked, every debit on that shard that any held funds would cover got 503, even if the hold was placed afterwards.

**Cause.** The rows that list an account's holds do not say when each was placed, so all counted as in doubt.

**Fix.** The stop notes the journal's position, which those rows have in their keys. Only holds up to that position are in doubt.

**Test.** `HiddenStopsTest.theFundsOfAHoldFromAfterARebootAreNotInDoubt`.

**Cost.** Until the check, a debit that lacks funds reads a page of its account's holds. With over 1,000 of them, all still count as in doubt.
