# Behind a balancer, a new Java client's first calls waited for a paused node

**Found by** an independent tester, a model.

**How it showed.** One of three nodes behind HAProxy was paused. A third of 200 new clients waited 4 s or more for their one payment, and a few 28 s.

**Cause.** A client's first calls use no stream, and such a call was copied only to another URL.

**Fix.** A batch of up to 1 KiB is copied to the only URL up to four times, while that answers nothing and has under eight attempts. [An earlier fix](clients-wait-for-paused-node-behind-balancer.md) filled a slow line, so this one has under 8 KiB of copies in flight.

**Test.** `NetworkScenariosTest.aNewJavaClientCopiesItsFirstCallPastASilentNode`.

**Cost.** With one URL, a small batch that takes over 250 ms on a quiet client is sent up to five times.

**What is left.** Reads that use no stream are not copied there. The client cannot tell a large answer that is on its way from silence, and its copies would fill the line.
