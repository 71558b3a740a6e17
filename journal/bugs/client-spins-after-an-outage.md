# The Java client could stop for good after an outage

**Who found it.** A developer (a model), while killing all nodes under load.

**How it showed.** In three of about twenty restarts, the client got a few answers and then none. Every later call ended at its deadline, while the nodes were healthy and idle. No answer was wrong. Release 0.8.0 has the same code.

**Cause.** A node that has just started may pass its health check and still refuse a stream. The client then sends its backlog without one. A look-up that is sent so first tries to join a stream, and was put back, since the backlog was not empty.
It was the oldest call again, so the thread went round for ever. That thread is the one that opens streams.

**Fix.** With no stream and no outage, a call is never put in the backlog.

**Test.** `RefusedStreamsTest`.

**What it cost.** A call that joins a backlog first chooses a stream, which reads a few fields.

**The test's node** at first stayed down until it had been probed three times. Once the client [tried its oldest look-up in an outage](an-outage-tries-no-look-up.md), each failed try put the next probe off, and the test failed in CI.
No real node waits to be probed. It now stays down for as long as those three probes took.

**What the test lacks.** A second reader (a model) accepted that change from reading alone, and found two gaps. The test fails on the client as it was before both fixes, but probably passes if this fix alone is taken out:
a look-up is now offered to the streams again only when it has waited for one of 256 connections, and the test makes 20 at a time. And no test makes a probe end an outage of the streams. A case with more than 256 held look-ups is still to be written.
