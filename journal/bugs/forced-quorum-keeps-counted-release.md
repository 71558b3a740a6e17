# A release went on counting as a refund after a forced quorum

**Found by** a developer, a model, by reading.

**How it showed.** The release of an uncaptured 40.00 came before anything showed a rest, and was counted. The file's shard was then forced. When the events came again in order, the merchant kept 20.00 and not 60.00.

**Cause.** Only a refund that the file had marked as sent was taken back, and the file had lost that mark.

**Fix.** On a shard that was ever forced, a file with a release that it has not sent asks the payment which refunds it has.

**Test.** `StripeLossesTest.aReleaseThatWasCountedIsTakenBackThoughTheFileHasLostItsCounting`.

**Cost.** One more read for each event of a charge with a release, and two on such a shard.
