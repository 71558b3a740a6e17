# A log that nobody read stopped the cluster at its next election

**Found by** a tester, a model.

**How it showed.** Each node's standard error was a full pipe, and the leader died. The other two then answered nothing, and did not end on SIGTERM.

**Cause.** A loop wrote its own log lines, and so waited for the pipe.

**Fix.** A thread of its own writes the log, from a queue that drops what does not fit and counts it. A stop gives that thread two seconds. The JVM's own log is now asynchronous too,
and its counters are no longer in a mapped file, since it writes both while every thread is stopped. Names, metrics and the node's other files were already off the loops.

**Tests.** `LogQueueTest`.
