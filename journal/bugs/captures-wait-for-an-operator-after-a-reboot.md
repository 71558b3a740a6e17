# After a loss of power, captures waited for an operator

**Found by** a developer, a model, as the cost of [an earlier fix](clocks-set-back-hide-a-full-stop.md).

**How it showed.** All machines rebooted with right clocks. Every earlier hold's capture got 503 until `cluster advance-time`, though a shard is to recover by itself.

**Cause.** Only an operator could say that the clocks had measured the whole stop.

**Fix.** The leader asks [its machine's time daemon](../time-daemon.md) instead (`ClockCheck`). Machines with none still wait.

**Test.** `LedgerTimeTest.aTimeDaemonEndsThatWaitOnlyIfItBearsOutLedgerTime`.

**Cost.** On a synchronised machine, a leader reads one register a second.
