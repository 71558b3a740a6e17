# A refund was taken back as a release though another request had made it

**Found by** the developers, models, who had listed it as a limit.

**How it showed.** Without `api_key`, two refunds of the uncaptured amount shared a second, and one failed before the
release's event came. The other showed as failed, and its money could be paid out.

**Cause.** The earliest look-alike is taken for the release, and only the refunds' times were asked.

**Fix.** A refund that has counted is never taken back if its event and the capture's name different API requests. One
whose event names none still is, since the same events could be those of one refund and the release. It is listed as
soon as the charge's totals show a third refund.

**Test.** `StripeLimitsTest.aRefundThatAnotherRequestMadeIsNotTakenBackAsTheRelease`. That class also pins what stays
open.

**Cost.** None.
