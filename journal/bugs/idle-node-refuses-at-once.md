# An idle node answered a small burst with 429 at once

**Fixed.** **Found by** the tester of the core, a model.

**How it showed.** After two quiet seconds, twenty statements were asked for side by side. Up to eighteen got 429 within 5 ms, though a request is refused only after waiting two seconds.

**Cause.** A lane's clock moved only at the start of a turn. A request that was parsed straight from its socket joined the line with the time of the last turn, and the next turn added all the idle time to its wait.

**Fix.** The first request to join an empty loop's lines brings their clocks up to date. The next part of a long answer joins in the same way.

**Cost.** One more reading of the clock in a turn in which a line forms.

**Test.** `GreedyCallersTest.theTimeForWhichANodeWasIdleIsNoPartOfAWait`.

Another test of that class, `refusesTheSlowestUploadToMakeRoom`, hung in 2 of 60 runs on one core. It waited until the node held three whole uploads, but bytes that wait to be parsed count too, and the node
had rightly refused the first already. Its server now has 14 MB in place of 12 MiB, which holds three uploads with those bytes and never four. Its waits and assertions are the same.
