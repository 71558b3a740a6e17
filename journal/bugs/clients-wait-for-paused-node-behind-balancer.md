# Behind a balancer, a paused node held up the Python and TypeScript clients

**Found by** an independent tester, a model.

**How it showed.** Three nodes stood behind HAProxy, and each was paused in turn. About 130 of each client's 1,100 payments
took over 3 s, and the longest 13 s. Java's longest took 0.7 s.

**Cause.** A silent stream's calls were copied only to another URL, and there was none.

**Fix.** They are then copied to a new connection to the same URL, once in each period of silence, within the same budget.

**A second fix.** Another tester, a model, sent a burst up a line of 100 kB/s. Streams that were still being uploaded looked
silent, and their copies made 729 of 1,000 payments time out. So calls are copied only while the URL answers nothing, and only
if they are under 64 KiB together. A busier client still waits for its attempts to end. Only that tester's script shows this.

**A third fix.** The script's longest waits were then 1.3 and 4.2 s, and with HAProxy in HTTP mode the second tester saw 5 to 13 s in all three
clients. There were three causes. A balancer can give both copies to the paused node as well. Nothing was copied while any other stream
of the URL was answered. And Java copied only among the streams that it already had.

So a call is now copied up to four times. TypeScript and Python copy up to 8 KiB in each period even while other streams are answered, which
is a third of that slow line. Java opens new streams until one has answered its first line, and copies to that.

**Cost.** With one URL, a call that takes over a second on an otherwise quiet stream is sent up to five times.

**Tests.** `NetworkScenariosTest.aClientBehindABalancerCopiesACallPastASilentNode`, which Java had been expected to fail, and
`aCallGetsPastASilentNodeThatIsAlsoGivenTheNextConnections`, which failed in all three languages before. The testers' scripts were not kept, so they were not run again.

In our own run, three nodes behind HAProxy were each paused for 8 s, while the old and the new clients made 900 payments each. These are the longest waits, in seconds.

| HAProxy's mode | Java | TypeScript | Python |
|---|---|---|---|
| HTTP, before and after | 0.8, 0.8 | 7.5, 2.0 | 6.0, 2.4 |
| TCP, before and after | 0.7, 0.7 | 1.3, 1.0 | 1.3, 2.4 |

**Java's part was undone.** Another independent tester, a model, gave the Java client a line of 10 KB a second. Its copies filled the
line, and 447 and 500 of 1,750 payments ended as unknown, against 171 and 208 before. Python showed no such loss. Java had gained nothing
behind HAProxy, so it again copies only among the streams that it has, and its case is again expected to fail.
