# The model called a true refusal of a refund false

**Found by** seed 90009000010 of the whole-node simulation.

**How it showed.** Two charges had collected a payment, and each had a dispute on its way. A refund was refused as too large,
which it was once both had arrived.

**Cause.** The model tried the open events of one charge at a time. With only one dispute, the payment follows the other charge.

**Fix.** It tries every choice of up to 12 open events. A refusal still needs one instant at which it was true.

**Test.** `RefundableTest.aRefusalMayRestOnOpenEventsOfTwoCharges`.

**Cost.** None to the ledger.
