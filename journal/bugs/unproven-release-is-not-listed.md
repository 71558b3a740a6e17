# A refund was taken for the release by a guess, and nothing was listed

**Found by** an independent reader of the changed tests, a model, and by a tester's random stories.

**How it showed.** Without `api_key`, the release's own event was late. A true refund of the uncaptured amount was taken for it, so
the merchant had 70.00 for 40.00 and no exception. If that refund had counted already, it was even taken back. A refund that
another API request had made long after the capture was taken for the release too, unless the release's `charge.refunded` had come.

**Cause.** The earliest refund that looked like the release was taken for it, with or without a proof. The capture's own event
shows by when the rest had been released, but its time was not kept.

**Fix.** With no proof, nothing moves: a refund that counts is not taken back, and one that does not count waits. Either is
`unmatched` until an event decides. The file keeps the capture's time, which rules out later refunds.

**Tests.** `StripeLimitsTest.aRefundIsNotTakenForALateReleaseThatNoTotalShows` was an expected failure, and now demands the right money
and the exception. The two tests after it are new, and all three failed first. `StripeOrdersTest`'s check of payouts used to spare every
refund of the uncaptured amount, and now spares only those of the release's second.

The tester's 567 stories, which lose some events for good, ran on a real node before and after. Seven went from wrong to right.
One went from right to wrong and listed, since its caller had recorded the release as a refund. None ended wrong with no exception.

**Cost.** If events name no API request, a true release is listed between its `refund.created` and its `charge.refunded`. That stayed in 26
of those stories, which never send the latter. A refund within a minute of the capture that names no request still waits for the
release's event, and is listed.

**What is left.** Take a refund in the capture's own second, with its total and the release's event both late. The ledger has then
had exactly the events of a finished capture with no refund. To list that is to list every such capture for good, and the balance is
what it would be if the refund's event were late too. `aRefundInTheSecondOfTheCaptureCountsBeforeItsTotalAndTheReleaseHaveCome` pins it.
