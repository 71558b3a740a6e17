# A full common pool stalled the Java client

**Found by** running the whole CI on two cores. `ExpiredKeysTest` saw `reconcile` give up after 30 s, while `SimulationTest` ran its seeds in a parallel stream in the same JVM.

We first suspected a key that stayed at 503 while it expired, and then starved threads of low priority in the node. Neither 240 repeats nor three busy loops on the same cores showed the failure.

**Cause.** `HttpClient.sendAsync` completes its future on the common pool, whatever executor the client has. While an application kept that pool full, no plain request was answered. Streams did not need the pool.

**Fix.** The answer is taken from the body's subscriber. A failure still comes through the pool, so with a full pool a refused connection costs the attempt's timeout.
The blocking `send` avoids the pool too, but needs a thread for each request, and the client runs on Java 17.

**Test.** `BusyApplicationTest`.
