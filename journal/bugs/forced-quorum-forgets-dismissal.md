# A withdrawal after a dismissal could net to nothing

**Found by** the developer of the Stripe adapter and the tester of connectors, both models, by reading.

**How it showed.** A dispute was dismissed, so the ledger had it as wholly reinstated. Stripe then withdrew the money, and the merchant kept it. That needed a forced quorum of the file's shard, or a node of 0.4.0 for the withdrawal's event.
With no fault, a dispute's third opening held money for good if its event came after that of the third dismissal.

**Cause.** The ledger's sums only grow, so a later report must count on top of what was given back. Only the charge's file knew that, and 0.4.0 does not read it so. A later dismissal did not move the time of an earlier one's entry.

**Fix.** If the ledger has more of a dismissed dispute than the file explains, the file takes the difference for a dismissal that it has lost. Every report then counts on top of that, so the net is right in any order.
Such a file has a format that 0.4.0 refuses as retryable. All dismissals of a dispute have the time of the latest.

**Test.** `StripeLossesTest.aFileThatHasLostADismissalFindsItInTheLedger` and `aReopeningThatComesAfterItsOwnDismissalHoldsNothing`.

**Cost.** An event of a charge with a dismissed dispute reads its payment once more. Nodes of 0.4.0 answer that charge's events with 503.
