# A forced quorum took the former archive

**Found by** an independent tester, a model.

**How it showed.** The archive had moved, and the order was given with a `map.json`, as the manual allowed. All since the move was lost.

**Cause.** That file keeps the first location, and nothing there said that it was given up.

**Fix.** The nodes leave a note in the former archive, which an order follows. Since that can fail, a `map.json` also needs `--archive`. See [the design](../forcing-and-the-archive.md).

**Tests.** `ForcedArchiveTest.anOldMapLeadsToThePresentArchiveThoughTheFormerWasDownWhenItWasGivenUp` and `theOperatorMustNameAnArchiveThatWasSetAfterTheMapsWasTurnedOff`.

**Cost.** A former archive gains a small object.
