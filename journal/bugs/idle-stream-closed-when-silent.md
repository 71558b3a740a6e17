# The Java client closed a long-idle stream as soon as it fell silent

**Symptom.** After the leading region was killed, payments waited for up to 2.3 s, though the next region led after 0.5 s.

**Cause.** A silent stream is closed once it has been quiet for an attempt's whole time. That time ran from its last answer,
so a stream that had had no calls for long was closed in the tick in which it fell silent, 250 ms into the election. Its node was
marked as failed for a second. Streams to far nodes are idle by design, so the client lost all of them, and sent batches that
kept trying the dead region. A print of each retry and each close showed it. The simulation has no streams.

**Fix.** A stream's silence begins when it was given a call. `StreamsTest` has the case.
