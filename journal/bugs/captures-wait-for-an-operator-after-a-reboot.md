# After a loss of power, captures waited for an operator

**Found by** a developer, a model, as the cost of [an earlier fix](clocks-set-back-hide-a-full-stop.md).

**How it showed.** All machines rebooted with right clocks. Every earlier hold's capture got 503 until `cluster advance-time`, though a shard is to recover by itself.

**Cause.** Only an operator could say that the clocks had measured the whole stop.

**Fix.** The leader asks [its machine's time daemon](../time-daemon.md) instead (`ClockCheck`). Machines with none still wait.

**Test.** `LedgerTimeTest.aTimeDaemonEndsThatWaitOnlyIfItBearsOutLedgerTime`.

**Cost.** On a synchronised machine, a leader reads one register a second.

## With no daemon

`LedgerTimeTest.aCaptureNeedsNoOperatorAfterARebootWithNoTimeDaemon` stays a known issue. All machines lose power and start at once, with a hold of 100 s. In a second history they are off for an hour, and come back with clocks that are an hour behind,
as those do that restore the last saved date at a boot. The disks, the dates, the new monotonic clocks and all messages are the same. The capture is due in the first and late in the second. To refute this, name something that a node can read and that differs.

| Candidate | Why it does not help |
|---|---|
| A hold with days left | Nothing bounds the stop, so any margin is a guess. Machines with a saved date hide a stop of a week as well as one of an hour |
| The hardware clock | It is where the date came from |
| The disk's hours of power, or the uptime | Neither counts while the power is off |
| The caller's `Date` header, or a bucket's | The test has neither. A caller on the same lost power has the same fault, and an API key would gain a say in the time. A bucket's could stand in for a daemon, which was not built |
| Capture, and list an exception later | The money has then moved for a hold that had ended, which is the wrong answer that the wait prevents |
