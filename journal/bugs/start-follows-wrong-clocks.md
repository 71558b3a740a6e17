# Ledger time follows a majority of wrong clocks at a start

**Found by** a developer, a model, who had stated it as a limit.

**How it shows.** Most of a shard's clocks are up to seven days ahead when its nodes start. Ledger time follows them for good.

**Cause.** After a reboot, the nodes read just what they would after a stop of that length.

**What was considered.** The first was [tried](../time-daemon.md#options).

| Option | Why not |
|---|---|
| Ask for `advance-time` after a far shorter stop | After every longer power cut with right clocks, payments would be backdated or refused until an operator came. |
| Compare with the archive's date | A directory's date may be the same machine's, and a start would wait for the archive. |
| Doubt a date that the monotonic clock contradicts | It helps only if no reboot came between, and only for the ten minutes after which any lasting jump is followed. |

So the two histories need different dates for the first payment, and any rule misdates one of them unless it stops all payments after every long power cut.

**Fix.** Cluster version 8 makes that stop, and [a time daemon](../time-daemon.md#no-unconfirmed-leap) or an operator ends it.

**Test.** `LedgerTimeTest.clocksThatAreDaysAheadAtAStartDoNotMoveLedgerTime`, the tests after it, and `HiddenStopsTest.nothingIsRecordedUnderAnUnconfirmedDate`.

**Cost.** With no daemon, a power cut of over ten minutes needs an operator. A leap of under ten minutes is still followed.
