# Saturated nodes refused Stripe's events

**Found by** a model, in [a drill](../stripe-on-full-nodes.md).

**How it showed.** While payments saturated a node, Stripe's events got 429 for seconds.

**Cause.** Events had a fixed 4 ms of each turn, so their share of the loop shrank as payments made the turns longer.

**Fix.** A turn that starts a signed event gives them half of the time since their last slice, from 4 to 20 ms. [The measurements](../stripe-on-full-nodes.md#the-growing-slice-again) showed that a cold node still refused them, since they were too slow to earn room. So they now [take none](../stripe-on-full-nodes.md#signed-events-take-no-room).

**Tests.** `AdmissionTest.refusesNoSignedEventWhilePaymentsMakeEachTurnLong` and `refusesNoSignedEventWhilePaymentsMakeEachCallSlow` were expected failures. The second's model now parks an event as the server does.
`SlowEventsTest` checks the server itself.

**Cost.** Such a turn can be 16 ms longer, and events may hold up to a quarter more of the memory for requests, or 17 MB if that is more.
