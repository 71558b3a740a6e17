# Most of a large flood gets no answer, rather than 429

**Open, and fixed in part.** **Found by** the developer of [admission](../admission.md#patience-and-what-refusals-cost), a model.

**How it shows.** A thread spends at most a sixth of its time on a lane's refusals. What it can neither serve nor refuse waits, until the flood ends or its caller gives up. No answer is wrong, and memory stays bounded.

**Cause.** A refusal costs a read and a write, so there is always a rate beyond which a node cannot answer everything.

**Where the requests wait.** The fixer of hangs, a model, flooded a lone node on one core, on a machine whose load was 90 to 130 on 32 cores. Each figure is one run.

- Of 300,000 payments a second from `chaos overload`, about 60% had no answer. In the four seconds that were looked at, every one of those had timed out in the generator, unsent, since all its connections were full.
- Callers that sent again as soon as they were answered waited at most 0.6 s for a payment's answer, with 16 in flight on each of 2,048 connections.
- Reads and lists had only a quarter of the writes' share. With one page asked for on each of 9,000 connections, most waited over 3 s and some 5.7 s, where the manual says two.

**Fix for the last.** A lane that has fallen two seconds behind with its refusals gets the whole sixth. Those pages then waited at most 2.1 s. Pipelined reads still waited up to 6.1 s, with 128 on each of 2,048 connections.
The cost is that greedy readers on thousands of connections can take that much of a thread for each kind of read.

**What was built for the rest, and dropped.**

| Built | Served a second, of 300,000 | Result |
|---|---|---|
| Nothing | 59,000 | 60% had no answer |
| Refusals get all the time that they need, after 20 ms | 39,000 | All were answered, but a third fewer were paid. A larger flood would take the rest |
| A refusal closes a connection that has many requests behind it, measured with 128 on each | 84,000 | Callers learn at once, but 72% had a closed connection in place of a 429, and each close costs a new handshake |

**Tests.** `AdmissionTest.answersEveryConnectionWithinThreeSecondsThoughEachAsksAgainAtOnce` had waits of 10.5 s without the fix. `answersAllOfALargeFloodWithinThreeSeconds` has passed since [what cannot be refused in time is cut off](../admission.md).

**No fix is possible for the rest.** A 429 follows a request's last byte, and answers leave in order, so each needs that request to be read. That takes some time, and callers can send more than a core can read.
The excess must then wait, or lose its connection. Both are unknown outcomes that are safe to retry. `givesEachRequestOfALargeFloodAnAnswerOrARefusalOfItsOwn` pins that.

**No collapse was found**, in which a node stays busy and serves next to nothing. Lone nodes took [half an hour of full load](../memory-bounds.md) beside 3,000 greedy callers with the same API key, and
no payment waited over 17 s. In two of the four runs, 35 and 53 of some millions of reads had no final answer within a minute. A fault run on four shared cores was offered more than it could take for seven minutes, and answered about 2,600 requests a second to the end.
The exception was 256 shards on two cores that the load shared, at 190 payments a second. The fall of throughput that was seen on cold nodes was not traced.
