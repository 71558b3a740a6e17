# Ledger time follows a majority of wrong clocks at a start

**Open.**

**Found by** a developer, a model, who had stated it as a limit.

**How it shows.** Most of a shard's clocks are up to seven days ahead when its nodes start. Ledger time follows them for good, with no alarm.

**Cause.** After a reboot, the nodes read just what they would after a stop of that length.

**What was considered.** None of these was built.

| Option | Why not |
|---|---|
| Ask for `advance-time` after a far shorter stop | After every longer power cut with right clocks, payments would be backdated or refused until an operator came. |
| Compare with the archive's date | A directory's date may be the same machine's, and a start would wait for the archive. |
| Compare with the monotonic clock | It would decide only if some machine has not rebooted. The same holds for [clocks that go back during a stop](../indistinguishable-histories.md#a-stop-during-which-the-clocks-go-back), so this is the next thing to try for both. |

**Test.** `LedgerTimeTest.clocksThatAreDaysAheadAtAStartDoNotMoveLedgerTime` is expected to fail.
