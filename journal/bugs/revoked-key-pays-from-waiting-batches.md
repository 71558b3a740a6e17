# A revoked key went on paying from batches that waited

- **Found by** an independent tester (a model), on real nodes.
- **How it showed.** A key with `max_in_flight` 1 sent three batches of 1,000 transfers, and was revoked half a second later.
  About 2,700 of its transfers were made after that, the last after 46 s. A stopping node closed such a batch unanswered, and a batch
  whose caller had left went on to its end.
- **Cause.** Older code assumed that started work ends in seconds. The key was judged when the request arrived, and a batch that
  resumed after a wait asked nothing. A request that had waited in line for up to 2 s was not judged again either.
- **Fix.** `Request.resume` asks whether the node still serves, the caller is still there and the key is still good. A batch passes
  through it after each kind of wait: for a place, for its next slice, for parsing, and for earlier echoes. Items that have yet to
  start then get 401 or 503. A request that leaves the line has its key judged again if the keys have changed or the lease has lapsed.
- **A wrong turn.** At first any caller that had closed its side counted as gone. A caller such as `nc -N` would then never have finished
  a large batch, so it is served for 2 s.
- **Tests.** Three of `MaxInFlightTest`, and `LateBodiesTest.aRequestThatWaitedInLineIsRefusedIfItsKeyWasRevokedMeanwhile`.
- **Cost.** A batch, and a request that has waited in line, reads the clock and two volatile fields once more. A batch that its caller
  has given up no longer finishes.
