# A survivor that had been given up overruled a replica through a late reply

A tester, a model, forced C twice, then forced A once, and started C and B with their old data. B joined A's lineage. C, which never led, then overruled it, and A stayed on one copy.
No payment was lost, but B would have dropped acknowledged entries had it been a voter by then.

A lineage that is forced more often but earlier must have a leader before it overrules. That was checked only for the messages of an election. C's reply to B's *old* lineage carried no message,
and arrived after B had changed. The rule is now in one place and names what does count: a leader's own message, or a reply that says its sender has a leader. `DisputedLineageTest` has it.

Two waits came with it. B, once emptied into C's lineage, ignored A for good, and now joins a leader whose order is the later. And A tried to add C again and again, and now tries another node after a failure.
`ReturningNodesTest.aNodeThatMeetsSuchASurvivorFirstStillJoinsTheShardThatServes` needs both.
