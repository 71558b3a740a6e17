# A time daemon that had reached no server passed the check of the clocks

**Found by** an independent tester, a model, on real processes, with a stand-in for the kernel's answer.

**How it showed.** All machines rebooted with clocks that were behind, and the kernel answered as it does just after ntpd has started. An expired hold was captured.

**Cause.** [The check](../time-daemon.md) went by the bound on the error alone, which ntpd sets to 16 microseconds at its start.

**Fix.** The daemon must also have cleared the kernel's mark `STA_UNSYNC`, and replaced that first estimate.

**Test.** `TimeDaemonTest.theKernelsAnswerCountsOnlyOnceADaemonHasBoundedItsError`.

**Cost.** Without `rtcsync`, chrony leaves that mark, and so counts as no daemon.
