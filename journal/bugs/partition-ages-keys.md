# A partition counted towards a key's age

**Found by** an independent tester (a model), on real processes.

**How it showed.** Keys' life was set to 60 s, and three nodes were cut off from each other for 80 s. A key that had
seen ten seconds of service paid again.

**Cause.** The stopwatch is carried over an outage for the sake of holds, and `Ageing` counted all that it saw.

**Fix.** From cluster version 9, a step of over five seconds between two entries is a gap for keys. A shard that serves
logs an entry every second. A limit of a minute would have let repeated shorter outages add up.

**Test.** `LedgerTimeTest.partitionsAgeNoKey`.

**Cost.** Keys, reservations and waiting notifications are kept for longer by the length of each outage.
