# The Python and TypeScript clients could not pay behind a default nginx

**Found by** an independent tester, a model.

**How it showed.** Every payment was unknown, with 400 "a stream needs HTTP/1.1".

**Cause.** nginx speaks HTTP/1.0 to a node, which refused every such stream. These clients have only streams.

**Fix.** A node answers such a stream without chunks, and ends it with the connection. A stream with a declared length of up to 4 MiB is read whole
first, since a proxy need not send the rest once an answer has begun. The clients also end a packet at 512 KiB: 400 large calls would have passed
nginx's limit of 1 MiB at every retry.

**Test.** `NetworkScenariosTest.aClientPaysOnceBehindNginxWithItsDefaults`, and `StreamTest.aStreamInHttp10IsAnsweredUntilTheConnectionEnds`.

**Cost.** A caller that waits for answers in mid-body must send chunks, as the manual already said.
