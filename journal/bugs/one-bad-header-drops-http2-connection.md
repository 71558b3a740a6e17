# One malformed header dropped every request on its HTTP/2 connection

- **Found by** an independent tester (a model), on real nodes.
- **How it showed.** A payment whose key began with a space got `GOAWAY PROTOCOL_ERROR`, and the 50 payments beside it lost their answers.
  It never got a status itself, so its caller sent it again.
- **Cause.** Netty checks headers as it decodes them, and resets the stream without opening it. The body's frame then names a stream
  that never existed, which is an error of the connection.
- **Fix.** `Http2Session.refuse` opens the stream, and answers it by the usual path: with 400, or with HTTP/1.1's 413 for a head that is
  too large. Netty still does the checking. A body may also have 1,000 empty frames in a row, where three closed the connection.
- **Tests.** `Http2Test.aMalformedRequestGets400AndHarmsNoOther`, `aBodyMayHaveEmptyFrames`, and a new row of
  `aRequestGetsTheAnswerThatItGetsInHttp1`. `noLineBreakBringsInAHeader` now demands 400 where it demanded a reset.
