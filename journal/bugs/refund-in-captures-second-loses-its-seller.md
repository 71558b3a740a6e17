# A refund in the second of its capture was spread over all sellers

**Found by** the developers, models, in 7 of 800 stories of `StripeOrdersTest`.

**How it showed.** Without `api_key`, one seller's refund had the uncaptured amount, and overtook the release's event. It
failed and was counted again under another id, or its request got 422. Either way all sellers bore it, and nothing was listed.

**Cause.** The release's running total was taken as proof against every refund of its second. That is no proof, since
another refund may follow within the second. The ledger also kept the first release that it was told of for good.

**Fix.** A charge's notice lists each refund that has been taken for the release, with the strength of its proof
(`Release`). One that is reported later stops being a suspect. A total of the same second does not overrule a request that
names a seller: an earlier one stands and decides the tie, and a later one gets 503. An edit of the charge at which only the
rest stands refunded is certain proof, so it ends that wait. A refund that is counted again names its former id if that
has a seller.

**Test.** `StripeLookAlikesTest.aSellersRefundInTheSecondOfTheCaptureStaysThatSellers`, and the test after it.
`StripeOrdersTest` has a run in which every refund looks like the release.

**Cost.** Without `api_key`, up to two more reads for each event of such a charge.

**What did not work.** Demanding a total of a later second was rejected, since a true release shares its total's second,
and so none would be proved. Keeping the seller of a refused request would move money for a reason that the journal lacks.

**What is left.** If two refunds differ only in their ids, and the request comes last, it may name the one that was taken for
the release, and then gets 503 for good. Reporting one under the other's id would join them, but would show a label that
nobody gave, and would need undoing if either failed. That was not built.
