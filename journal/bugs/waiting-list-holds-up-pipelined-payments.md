# A list that waited for room held up the payments behind it

**Found by** a developer, a model, in the record of `chaos --seed 2034650786 --rate 100 --races 15` on four cores.

**How it showed.** After an outage, 12 of 1,232 payments were answered within 3 s. The nodes answered about 1,000 requests a second, though they later read back 5,000 a second.

**Cause.** About 400 lists had piled up, and each waited two seconds for its 429. The test's client has 384 connections and pipelines four requests on each, and nothing behind a waiting request starts.
So most payments waited for a list, against the promise that no kind of request crowds out another. The lists were spread over too many lines to count as a flood.

**Fix.** A list that has a write pipelined behind it gets 429 after 100 ms. Setting it aside, as a stream does, would not help, since answers leave in order.

**Test.** `GreedyCallersTest.aPageThatFindsNoRoomMakesWayForAWriteBehindIt`.

**Cost.** A caller that pipelines writes behind lists meets 429 sooner on a busy node. A list that has started still holds up the answers behind it.
