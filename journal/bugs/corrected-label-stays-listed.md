# A mistyped id that had been corrected stayed listed

**Found by** the tester of the operator's tools and a developer, both models.

**How it showed.** A charge's label was corrected, and its money was followed. Its `unknown_payment` exceptions stayed open, and a repeat of its first event, as healing makes, raised a `contradiction`.

**Cause.** The charge's file forgot its former name, so an earlier event looked like a new label.

**Fix.** The file keeps its former names. One that still means no payment contradicts nothing, and nor does an id that the ledger never issued. Once the payment has the charge's notices, those that were listed under a former id are withdrawn.
The file notes them as it sends them, since a tester showed that its present state does not tell the earlier totals.

**Test.** `StripeNamesTest.aMistypedIdThatWasCorrectedLeavesNothingListed`, `aCorrectedIdLeavesNothingListedAfterSeveralCapturesAndASecondMistake` and `aKeyThatWasCorrectedIsListedOnce`.

**Cost.** Each event of such a charge takes a write for each of its notices. What lapsed under a mistyped key stays listed as `unmatched`, beside the `contradiction` that explains it.

**In another order,** a tester of the fixes found a false `contradiction` if the event with a refused key came after its correction, and an `unknown_payment` for the cancellation of an intent that still bore a mistyped id.
A refused key now counts as mistyped, the file remembers a mistake whenever it comes, and an id that means no payment never takes a debit's intent away (`aRefusedKeyThatWasCorrectedLeavesNothingListed`, and the test before it).
