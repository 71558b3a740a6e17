# A partial capture's release that was recorded as a refund was taken twice

**Found by** an independent tester, a model.

**How it showed.** Stripe captured 60.00 of 100.00, and reported the rest as a refund. The caller recorded that refund,
before or after its event. The merchant ended with 20.00, and nothing was listed.

**Cause.** The adapter looked for a recorded request only when a whole authorisation was released, and the ledger never
heard of a partial release.

**Fix.** From cluster version 7 the charge's notice names its release. The ledger then refuses a request under that id,
or with no id and that amount. After delivering the notice, the adapter looks for an earlier request, so none can slip
between the two. It fails one under the release's id or label, and [lists one with no id](release-fails-true-refund.md).
All this needs proof that the refund is the release: its balance transaction, the capture's API request, or a running
total that equals the rest.

**Test.** `StripeCapturesTest.aPartialReleaseThatWasRecordedAsARefundIsTakenOnce` and the three tests after it.

**Cost.** A new field of a charge, and two more reads for each event of such a charge.

**What did not work.** Sending every release as a failed refund needs no field, and gave the right money. But each such
payment then showed a failed refund that nobody had asked for, which a caller might try again. Treating every look-alike
as the release would fail a true refund that overtakes it, and a failure is final.
