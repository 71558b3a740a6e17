# Booking a Stripe charge the same in every order

## The problem

Each search for bugs found another order of Stripe's events and your own notifications that freed money which Stripe had taken back. Each had been patched by itself.
The last five had three causes.

- A charge's notices were separate commits as soon as one needed another shard, and the capture went first.
- A notification asked the file only whether a refund or dispute waited. A failure, a larger capture and a total of refunds did not count.
- The index kept one name for a charge, so the order of two notifications decided where its refunds waited.

## The rule

1. All that a file shows reaches the ledger in one commit. The shard first works out the lowest point of each account, and asks for what that needs.
2. A notification writes its name in the charge's row of leads, has the whole file delivered, and is delivered last. An event saves the file, and then reads the leads.
3. The leads are a set. While they name only unpaid keys and open holds, the file's notices wait under all of them. If the charge's label has found no
   payment, its refunds, disputes and failure go to the leads as well.

The first holds from cluster version 9. The third let one charge confirm two payments, and the rule of [one holder](one-holder-of-a-charge.md) has replaced it.

## Options

| Option | Result |
|---|---|
| Send refunds before the capture | Not built. The first of two refunds confirms the payment too |
| Send refunds with no captured total, which confirms nothing, and the capture last | Not built, except where Stripe has given no total. It needs no new version, but the feed would show refunds with no entries and a capture with theirs |
| **One command for all notices** | Chosen. Each keeps its own transaction |
| Move the charge to the key of the latest notification | Not built. Notifications repeat in any order, so the latest may be the refused key's |
| **Wait under every key** | Chosen. The copies under a key that never pays are listed after a day, as its notification is |
| Write a lead only if something waits, and look again after delivering | As before. An event could be acknowledged between the look and the delivery, and the money was free until the second look |
| **Always write the lead** | Chosen. It replaces the second look, and the event's second search of every shard |

## Measured

`StripeEveryOrderTest` tells 30 stories of two to five steps in every order, and tries a payout before each commit. Of the first 21, fifteen failed before the change. Three of those were
in nobody's report: a voided hold, a refund of a debit that only the notification called settled, and a cancellation that overtook a relabelling. The first attempt
still failed for a charge that was named with both a payment and an open hold, which is why a hold counts as provisional. Eight more stories then showed that a wrong label hid
its refunds from a notification that named the right payment.

The test first sent a payout before every commit, whatever the balance. Such a payout takes back each grant that a refund has borrowed, so the refund ended in 503, in the old code
too. That costs only time, and needs a rival in each of 30 tries. The test now pays out whenever there is anything to take.

## Cost

None of this was timed. On a node with a `stripe` section, the first notification that says a charge has collected writes one row of the index, which is kept for good. It makes
three calls to the index where it made four. If an unlabelled charge's event came first, the notification searches every shard twice, and gets 503 while one is down. An unlabelled
charge of a connected account now always writes a row of leads. A group of notices is joined twice, once to foresee its needs.

## What is left

- A forced quorum can still lose a charge's move in [two narrow cases](bugs/forced-quorum-loses-a-charges-move.md).
- A debit's label may be corrected before it bounces, and its PaymentIntent canceled under the old label. If the cancellation overtakes the edit, it looks like that of an intent
  which was given to another payment, and fails that payment until its own charge succeeds. No money becomes payable.
