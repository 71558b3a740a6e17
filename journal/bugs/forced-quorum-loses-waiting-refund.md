# A forced quorum lost what a charge's file had delivered

**Found by** the testers of connectors and of the operator's tools, both models.

**How it showed.** A refund had waited days for its charge's label. The payment's shard lost the moment at which both were applied, and the label's event, sent again, brought back only the charge.
A dispute's second dismissal stayed lost in the same way.

**Cause.** The file was on another shard and survived. It delivered an entry again only for that entry's own event, which may be of any age, and a second dismissal has none.

**Fix.** Every event delivers all of the file's entries that count. The event that failed a charge under a key that it had left does so again too.

**Test.** `StripeLossesTest.theLabelsEventBringsBackWhatHadWaitedForIt`, `aSecondDismissalIsDeliveredAgain` and `aChargeFailsAgainUnderTheKeyThatItHasLeft`.

**Cost.** An event takes one write for each refund and dispute of its charge, up to 500. The file is written no more often. On a busy machine, 500 refunds of one charge that came at once to three nodes took 41 s in place of 30 s,
in one run each, and no payment beside them took over 0.2 s.
