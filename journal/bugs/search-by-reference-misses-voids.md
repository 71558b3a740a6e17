# A search by reference missed a hold's void

**Found by** an independent tester, a model.

**How it showed.** The feed showed a reference on a hold and on its end, and a search found only the hold.

**Cause.** The document, the index and the search's filter each worked the reference out, and only the first knew of a hold's end.

**Fix.** All three ask `Cause.reference`. From cluster version 7 an end is indexed. A shard that has any reference also walks its earlier journal once, and
until then a search that meets an earlier ended hold gets 503. Finding old ends at the time of the search was not possible, since a hold's row does not say
where its end is.

**Test.** `BackOfficeApiTest.aReferenceFindsTheEndOfItsHold`, and `SearchesTest.aHoldThatEndedBeforeVersion7IsFoundWithItsEndOrNotAtAll`.

**Cost.** A row for each such end. The walk reads 5 to 50 pages of 1,000 records a second, evicted ones too. It has not been timed on a large shard.

The tester of this fix, a model, timed the walk at about 6,000 records a second over its first 500,000. It found that searches for payments waited too, though they show no hold's end, and that `status`
said nothing. Those searches now pass, as does a page that has its holds' ends already, and `status` lists the walk.
