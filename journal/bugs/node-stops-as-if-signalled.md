# A node twice stopped in good order, though the fault test had sent no signal

**Not reproduced.** **Found by** the developer of the [scenarios](../scenarios.md#wrong-guesses), a model, on a machine that others shared.

**What was tried.** A node stops in good order for three reasons only: a signal, the end of the process that started it, or a cluster version that it cannot serve. The fault test's own signals go to processes that it holds, and to no group. So the likeliest
cause is a signal from somebody else on that machine. No node stopped unasked in two fault runs, 22 scenarios and four half-hour runs.

**Change.** A node already logged the other two reasons, and now logs that it was sent a signal.

**Test.** `ManyShardsTest.growthRefusesMoreShardsThanTheHeapCanHold` ends by checking that line.

**Two gaps, found later by reading.** A node that was signalled while it started logged nothing. And `up` said nothing of a node that had ended by a signal, since it took every signal for its own stop. It now prints each node's reason
(`UpCommandTest.saysWhyANodeHasStoppedWhenSomethingElseSignalledIt`). It still does not start the node again, because people stop its nodes to test their programs, and start them by hand.

## Every way in which the process can end

Three independent testers, all models, later each saw a node vanish once with no cause in its log. **None of those was reproduced, so their cause is still unproved.** We then read every exit, and every signal that the project sends.

| Way | Before | Now | Test |
|---|---|---|---|
| Java crashes, or its heap is full | Java said so on standard output, and the log is standard error | The launcher joins the two for a node | `LauncherTest.aNodesLogSaysThatItsJvmHasCrashed` |
| A signal that Java does not handle | `up` gave the last ordinary line of the log as the reason, or an earlier run's reason | It names the signal, and reads only this run's part of the log | `UpCommandTest.namesASignalThatTheNodeHadNoChanceToLog` |
| An `up` ends after another has taken its directory, or the directory was made anew | **It stopped the other's nodes** | It leaves another's children, and another cluster's nodes | `leavesTheNodesOfALaterUpInItsDirectoryAlone` |
| `up` ends while a locked `pid` file has an earlier run's id, or one from inside a container | **It signalled whatever had that id** | The process must have that very file open | `signalsNoProcessThatANodesFileMerelyNames` |
| Four drills end | They sent a signal, three of them SIGKILL, to the ids of nodes that might have ended long before | They signal the shell's own jobs | None |
| The fault test pauses a node that has ended | It signalled the old id | It does not | None |
| A command asks whether a node runs, just as that starts | The node could exit with "already running" | It tries for the lock for a second | None, since the window is microseconds |
| An `Error` as it starts | Only the main thread ended | The process ends, with the trace | None |
| SIGKILL | No process can log it | The same. `up` and systemd report it | |

The four tests failed before the change. Process ids wrap within minutes on the testers' machine, so an old id in a tester's own script would also explain all three.

**A possible cause.** An independent tester, a model, saw a paused node stop in good order when the shell that had started it exited. The kernel sends SIGHUP to an orphaned process group that has a stopped member.
Whether the earlier cases were such is not known.
