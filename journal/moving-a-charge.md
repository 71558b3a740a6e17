# Moving a Stripe charge from one key to another

## The problem

A charge's file says which payment it belongs to, but its notices wait under a key on another shard, where a payment can take them at any moment. So there were two
deciders. A [paused node](bugs/paused-node-confirms-second-payment.md) could confirm a second payment, and a payment that was
[made during a move](bugs/payment-made-while-its-charge-leaves.md) failed.

## Options

| Option | Result |
|---|---|
| Look at the key once more before saving | It was built earlier, and hit the race in 84 of 300 tries against 83 |
| A conditional departure alone | It was [built earlier](trials/stripe-races/README.md), and still failed a payment in 26 of 72 tries with a paused node. The spared payment remembered nothing |
| Never move a charge from its first key | Not built. A mistyped key would have no remedy, and each later refund of that charge would stay unapplied |
| Park only a reminder, and send every notice by id afterwards | Not built. The file would be the only decider, but early events would no longer be applied in their payment's own commit |
| **A generation in each notice, and a departure that the key's payment keeps** | Chosen |

## The rule

It holds from cluster version 8.

1. A move begins by saving its target and a new generation in the file. Whoever then reads the file sends nothing else until the move is decided.
2. Any such node sends the departure to the old key. It waits there if the key has no payment. A payment that has not heard of the charge keeps it as a row. One that has the charge refuses it, and keeps that answer.
3. The node saves the result. Only then does the new name hear of the charge. Each node gets the same answer, so it does not matter which one dies.
4. Notices under a key bear the file's generation. A payment takes none that is older than the departure it keeps. A return to a key is simply a later generation, and a stale departure or return is older than what followed it. A step that was planned before version 8 is older than every generation.
5. A shard at version 8 refuses a step that was planned by the older rules. Its sender reads the file again, and the move begins anew at step 1 ([why](bugs/old-move-fails-payment-after-the-upgrade.md)).

A notice waits for a day, but a departure waits for a key's life, or a node that was paused for two days could park its notice behind none.

A departure still fails a payment in two cases, where the charge has already been given to another. A forced quorum may have lost it, and the [mending](bugs/forced-quorum-loses-a-charges-move.md) missed that, which a repeat of the edit finds. Or it waited on a shard that the key's claim had left, and reaches the payment late.

## Measured

`StripeMovesTest` pauses a second node before each of its calls to the ledger in turn. Ten of its first twelve cases failed before the change. Besides the two known bugs, they showed that a stale departure took a charge from a key it had returned to, and that a stale return gave it to a key it had left again.

On three real nodes, one was stopped with SIGSTOP 5 to 70 ms after it was sent 24 events, while another moved those charges and paid their first keys. Each release ran once.

| In the paused node's hand | 0.7.0 | With generations |
|---|---|---|
| A refund | 24 of 216 charges confirmed two payments | 0 of 216 |
| The edit | 13 of 216 first payments failed | 0 of 216 |

## Cost

A move takes one more save of the file and one more departure. A notice that reaches a payment by its key reads one more row. Neither was timed. Nothing guards against a node that is paused for longer than a key lives, except that its charge is then too old for a new payment.
