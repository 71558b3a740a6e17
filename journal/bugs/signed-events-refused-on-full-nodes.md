# Saturated nodes refused Stripe's events

**Found by** a model, in [a drill](../stripe-on-full-nodes.md).

**How it showed.** While payments saturated a node, Stripe's events got 429 for seconds.

**Cause.** Events had a fixed 4 ms of each turn, so their share of the loop shrank as payments made the turns longer.

**Fix.** A turn that starts a signed event gives them half of the time since their last slice, from 4 to 20 ms. [The measurements](../stripe-on-full-nodes.md#the-growing-slice-again) show that this is only part of it: a cold node still refuses them.

**Test.** `AdmissionTest.refusesNoSignedEventWhilePaymentsMakeEachTurnLong`, which was an expected failure.

**Cost.** Such a turn can be 16 ms longer.
