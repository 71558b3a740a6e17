# Behind a balancer, a paused node held up the Python and TypeScript clients

**Found by** an independent tester, a model.

**How it showed.** Three nodes stood behind HAProxy, and each was paused in turn. About 130 of each client's 1,100 payments
took over 3 s, and the longest 13 s. Java's longest took 0.7 s.

**Cause.** A silent stream's calls were copied only to another URL, and there was none.

**Fix.** They are then copied to a new connection to the same URL, once in each period of silence, within the same budget.

**A second fix.** Another tester, a model, sent a burst up a line of 100 kB/s. Streams that were still being uploaded looked
silent, and their copies made 729 of 1,000 payments time out. So calls are copied only while the URL answers nothing, and only
if they are under 64 KiB together. A busier client still waits for its attempts to end. Only that tester's script shows this.

**Cost.** With one URL, a call that takes over 250 ms on an otherwise quiet stream is sent up to three times.

**Test.** `NetworkScenariosTest.aClientBehindABalancerCopiesACallPastASilentNode`. Java copies only among the streams that
it already has, so it still waits for its attempt to end if all of those are silent.

**Still open.** The script's longest waits are now 1.3 and 4.2 s, so it still fails. A balancer can give both copies to the
paused node as well. With HAProxy in HTTP mode, the second tester saw 5 to 13 s in all three clients.
