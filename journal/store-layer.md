# One layer before every store

**The problem.** Testers found nine ways in which the archive trusted its store. Calls hung for good, two seconds of throttling ended a restore, and
an object in cold storage looked like an outage to a reader and like a sound copy to a listing.

**The choice.** `Location` opens every store behind `GuardedStore`. A call ends with its answer, with `BadObject` (absent, or present and
unreadable), or with another `IOException`, which says nothing about the object. The options were weighed by reading, and none was benchmarked.

| Option | Verdict |
|---|---|
| A time limit in each job | There are a dozen jobs and three commands, and the next one would forget it. |
| A limit on a call's whole time | Files have any size. The limit is on silence instead, and stores report their progress. |
| Interrupting a late call | A call to a dead mount ignores that, and closing its channel can block the one who interrupts. |
| A pool of threads | A thread inherits its maker's priority on Linux, so an urgent call could get one that background work had made. |
| A fixed limit on abandoned threads | Once it was reached, a new mount would never be tried. Spacing the attempts out instead [delayed the claims](bugs/long-hang-delays-the-claims.md). Now a process that can be killed tries first. |
| Only a deadline of 30 s | A node would pay for that long after a takeover on a replaced mount. So reads begin again every 4 s, and the first answer wins. |
| Beginning silent writes again | A caller that hears of success assumes that no attempt is still on its way. Writes fail instead. |
| Turning the SDK's retries off | One failed part would then restart a whole file. They stay, and the layer repeats the call for 15 s after them. |

An abandoned upload could read a scratch file that its caller has since reused, so it stops at its next report of progress.
The simulation's store does not pass the layer, which needs real threads. It already fails, loses answers and applies writes late.
