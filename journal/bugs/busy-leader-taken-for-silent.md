# A busy leader was taken for a silent one

**Who found it.** A developer (a model), in a benchmark on one-core machines.

**How it showed.** Under overload the lead changed 10 to 17 times in 150 s, and the rate fell each time.

**Cause.** Heartbeats left only at the end of a loop's turn, which could take 200 ms. A follower also counted its own long turn as its leader's silence.

**Fix.** [A long turn sends heartbeats between its tasks](../starting-and-returning.md#heartbeats-in-a-long-turn), and a follower counts silence only up to its last read.

**Tests.** `LongTurnTest` and `NettyLoopTest.aLongTurnSendsBetweenItsTasks` cover the parts. None overloads real nodes.

**What it cost.** A busy follower notices a failed leader up to one turn later.

**What is left.** One task of 200 ms still causes an election. Full nodes still changed their leader up to four times in a minute.
