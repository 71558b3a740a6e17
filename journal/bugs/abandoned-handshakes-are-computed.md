# A node computed handshakes that their callers had abandoned

**Found by** the independent tester. Plain HTTPS callers with a timeout of 2 s and up to 3,000 connections got 2,484 answers in 75 s after a partition, and never recovered. Open streams were served throughout.

**Cause.** A handshake costs 7 ms of CPU, or 10-22 ms on a cold node, and waits its turn on another thread. The socket was not read meanwhile, so the node did not see its caller hang up.

**Fix.** The socket is read until more bytes come, and is closed at its end. After 3,000 abandoned handshakes, a new one took 0.3 s where it had taken 10.4 s, in one run each.
Serving the newest first would have helped too, but it leaves dead work in the queue for as long as the node is full.

**Test.** `TlsSocketTest`.
