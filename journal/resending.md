# The time of resending

**Problem.** After a restore or a forced quorum, a lost request and a new one are the same bytes. The manual asked callers to keep their order and to add `exactly`, and nothing checked that.
So a payout [moved another amount](bugs/resent-payout-moves-another-amount.md), or [was refused for good](bugs/resent-payout-refused-for-good.md).

**Choice.** Each shard has a register that a restore or a forced quorum sets. While it is set, the shard chooses no amount, and records no refusal that another lost request could lift. Both get 503.
Only callers know when they have sent everything, so an operator clears it. The end is a compare-and-set, so one that is held up does nothing to a later loss, and it waits for the mending.

| Option | Outcome |
|---|---|
| Set it only on the forced shard | The first design. But a node with an old map sends an order to any shard, which then gathers the funds and chooses. So every shard sets it when it hears of the forced quorum, and a later shard gets it with its slots |
| End it after a time | Not built. A payout job that runs daily would come after any short time |
| Book a payout with `exactly` as a debt if it lacks funds | Not built. It needs no order at all, but any caller could then overdraw, which the ledger promises to prevent |
| Withhold a customer's 402 too | [Built later](bugs/resent-payment-refused-for-good.md), since a wait is better than a wrong answer. It was first left out: customers are short all day, and each would become a call that its client repeats until an operator comes. At 25,000 payments a second, one in a hundred is 900,000 such calls in an hour. The payment has moved nothing, and can be made under a new key |
| Hold back notifications and all new requests | Not built. It is exact, but stops the checkout until an operator comes |

## Why a lost refusal can still pay

Take three histories with the same surviving log. In the first a request was refused, in the second it succeeded, and in the third it was never sent. The same bytes then arrive.
The second and third must pay in the end, or the ledger never serves again, and nothing sets the first apart. Putting the request off changes nothing, since a client repeats a 503 until the resending is over.
A caller that could say "this was refused" could as well not send it.

## The simulations

Their operator ends the resending once an answer has asked for that, and every request must then get a final answer as before.
