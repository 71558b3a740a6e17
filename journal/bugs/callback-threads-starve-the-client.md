# Callback threads starve the client

**Symptom.** After a partition of 30 s on 96 machines, every shard had a leader at once, but the generators took 38 and 47 s to clear their backlogs. On 24 machines
one answered nothing for 19 s, and gave up 549 calls. No answer was wrong.

**Cause.** The Java client doubles its threads while callbacks are slow. The generator's callbacks put tasks on a queue whose writers spin while one of them enlarges it.
That one was waiting for fresh memory, so the callbacks looked slow. Soon 256 threads spun on eight cores, and kept it and the collector from running.

**Fix.** The client adds no thread while its callbacks use half of the cores. `BoundsTest` has the case.
