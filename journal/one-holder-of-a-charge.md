# One holder for each Stripe charge

## The problem

A charge can get names from its label and from any number of notifications. Notices waited under each of them, and each key's payment took its copy in its own commit, on its own shard. So two payments could
both be confirmed, and the most that the adapter could do was to notice that afterwards. It [did not always](bugs/one-charge-confirms-two-payments-silently.md). The copies had also bred four bugs of their own: a closed copy, a former key,
a copy that looked like a move, and a lead that expired.

## The rule

It holds from cluster version 9.

1. One name, the holder, gets notices that could confirm a payment. It is the name in the charge's file, or in its row of leads while no file has one. A file's first label starts from that name.
2. A notification under any other name is a *claim*. It waits under its key or hold like any notice. Its payment only keeps it, and the shard's janitor has the adapter judge it.
3. Only a payment takes the charge from its holder, and only if that has no sale. The holder's shard decides, by the conditional departure of [any other move](moving-a-charge.md). A notification that a departure passes over becomes a claim.

## Options

| Option | Result |
|---|---|
| List the pair once both have paid | Not built. The money is payable twice until an operator acts |
| Confirm both, and fail the second afterwards | Not built. A payout fits in between |
| The label always wins, also over a confirmed payment | Not built. The result would not depend on the order, but a typo would put a paid-out merchant in debt, and two notifications have no label to prefer |
| The first name wins for good | Not built. A mistyped first key would keep the charge from the right one |
| Ask the index before a payment that has a claim | Not built. The payment would need two more shards, and may be refused after it has won |
| Every early notification is a claim | Not built. It needs no departures, but delays the plain case, in which there is one name |
| **One holder, and claims for the rest** | Chosen |

Whichever of two keys pays first cannot simply take the charge in its own commit, since the two shards do not talk. So the second name must wait for something after its payment. Which of two paid names wins depends on the order, as the
manual always said of labels. That only one wins, with all the refunds, does not.

## Measured

`StripeClaimsTest` tells eleven stories with two sales in every order, and five with a name that never pays. It also pauses an event and a notification before each of their calls.
The copies under 16 keys, the stranded losses, the notices that a hold set aside, and the comparison of names at each collecting event are gone.

The first version let a key label on an unlisted connected account hold the charge, though it confirms nothing. In 56 of 900 random stories on a real node, neither payment was then confirmed. Such a label now yields
to a notified payment.

A tester, a model, then broke it in five ways on a real node. The first three were new with the rule.

| How it showed | Fix |
|---|---|
| A refund under a capture's key was only a claim, so the capture freed its money for a second or two | A claim's refund or dispute is applied at once, with no captured total. That confirms nothing, and counts in whichever commit binds the charge |
| A departure dropped a notified failure that waited under the key | A notification that can confirm nothing is taken as it is |
| A refused notification got `200 applied`, and its refund left no trace | It gets 404, and a refund or dispute is listed by itself |
| A labelled charge confirmed two payments whose processor had another name than `stripe` | The first such notification is noted too, and a label starts from it |
| A retry or a copy of a notification found the move saved, and confirmed the payment before the file's bounce or total had been sent | The file is delivered again unless the payment itself shows the charge |

`StripeClaimsTest` has a case for each.

## Cost

None of this was timed. A claim is applied a second or two after its payment, and not with it. Each janitor reads its shard's claims once a second. A connected account's charge writes its row of leads once, where it read that at each
event that collects. A notification reads its sale, and the charge's file once more.

## What is left

- A charge that was labelled on a connected account, or notified, before version 9 is not protected from a later second name.
- A forced quorum can still lose a move in [two narrow cases](bugs/forced-quorum-loses-a-charges-move.md).
