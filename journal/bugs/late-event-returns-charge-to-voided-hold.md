# A late event took a charge back to a voided hold

**Found by** an independent tester, a model, in [the fix for open holds](charge-of-open-hold-confirms-two-payments.md).

**How it showed.** A charge named a voided hold, and was relabelled with a key that had yet to pay. In order, it stayed
with the hold. Out of order, it went back there. Either way the key's payment never got it.

**Cause.** An ended hold gave way only to a name that had a sale already.

**Fix.** It gives way to a key with no payment too, and its label never takes a charge from one.

**Test.** `StripeHoldsTest.aChargeLeavesAVoidedHoldForAKeyThatHasYetToPay`.

**Cost.** None.
