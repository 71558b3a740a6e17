# A takeover that was given up left its list for the next one

**Found by** a developer, a model, who followed up a lead from a review.

**How it showed.** An old node listed a payment that a takeover lacked. The operator gave that takeover up, and the old cluster served and archived again. After a second takeover, which had that payment, the list was still there.
The manual says to take the longest list, so the payment would have been entered twice.

**Cause.** A node wrote a list only if it had something to list, and nothing said which takeover a list was for.

**Fix.** The folder notes the archive's end that its lists start from. A node that reads a claim with another end deletes them and lists afresh. It does not delete them when it finds no claim, since the archive may only be out of reach.

**Test.** `OverruledTransactionsTest.aClusterThatWasTakenOverListsWhatItsArchiveLacked`.

**Cost.** None.
