# Two fixes of the Stripe adapter that were taken out

Both passed the adapter's own tests, and a tester, a model, then broke them on real processes.

The bugs have since been fixed by [generations](../../moving-a-charge.md) and by [a look at the notification](../../early-stripe-events.md).

| Patch | Idea | What the tester found |
|---|---|---|
| `conditional-departure.patch` | The key's shard decides whether a relabelled charge leaves a payment that was just made | The first key's payment still failed in 9 of 735 races, against 395 of 985 without the patch, and in 26 of 72 when a node was paused with the same event in hand. The slower node's probe is an unconditional success. A spared payment would have to refuse that charge's later keyed notices |
| `rechecks.patch` | Healing reads refunds and disputes again at the ages of 1, 6 and 25 hours and 5 days, in case a notification has named their charge since | It took a refund again that an operator had booked by a transfer and closed, with no exception. With 2,000 refunds of another system, a live look-up's median rose from 0.07 s to 3-7 s. The money could also still be paid out until the next recheck |

With or without the first patch, a node that is paused with a refund in hand during a relabelling can make one charge confirm two payments. That happened in 51 of 216 tries.

Refusing an early dispute as retryable was considered and not built. It would refuse every refund of another system for a day, and keep healing reported as stuck.
