# An entry was logged although its rehearsal had thrown

**Found by** a reviewer of the code, a model.

**How it showed.** Only by reading. No request is known to do it, but one that did would stop every replica for good.

**Cause.** A leader ignored any failure of a rehearsal but damage.

**Fix.** After such a failure it applies the whole frames to a copy, refuses each that throws as retryable, and logs the
rest. Only entries whose rows cannot be foreseen are rehearsed at all, so this is no general guard.

**What did not work.** Refusing the whole entry was rejected. The first rehearsal runs only some commands, under made-up
claims, so its failure proves nothing.

**Test.** `ShardHostTest.aCommandWhoseRehearsalThrowsIsNotLoggedAndFailsAlone`.

**Cost.** None, unless a rehearsal throws. The other calls in a refused frame must come again.
