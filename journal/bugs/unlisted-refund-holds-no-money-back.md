# A refund that Stripe's list lacks held no money back

**Found by** reading the code (a model).

**How it shows.** `charge.refunded` gives a total, no event describes the refund, and Stripe's list does not have it. The total is listed as `unmatched`, and a payout can take its money.

**Cause.** The ledger books refunds by their ids, and has only a sum here.

**The first fix.** The list was read only to its first page, which was the one way in which a healthy account could [lack a refund](full-file-forgets-waiting-refunds.md). What is left needs a list that lags
behind its events, or an account that was disconnected between the two events of one refund.

**Turned down.** These were worked through on paper, and none was built.

| Option | What is wrong with it |
|---|---|
| Book the difference as a refund under a made-up id, and fail that once it is explained | The remedy is to notify or record the real refund, which the adapter does not see. It would then count twice, and could book a debt that was never owed. A disconnected account sends no event to end that |
| Record it as a request with no id, which gives way to a notice | It gives way only to one refund of just that amount. It also cannot share the capture's commit, and a blocked merchant refuses it |
| Keep the capture back | The capture has usually been applied days before. The result would depend on the order of events again |
| Answer 503 | The money stays just as payable, and nothing is listed |
| Send the total to the ledger, and count what its refunds do not explain as `pending` | Any notice or request of the refund would end it. But money has never become pending again after a payout could take it. Spending rights, debts, payout terms and the audit all rest on that |
| Count the larger of the total and the refunds | The total only grows, so a refund that then fails, names another payment or is a release would stay counted |

**Fix.** A second reader (a model) pointed out that the payment's formula can take money back, as it does for a dispute. From cluster version 9 the adapter sends the difference, the ids of the refunds that it knows, and a generation.
The payment counts the latest difference as refunded, less each of its refunds that is not among those ids, in whatever state. So an event, a notification or a request ends it, in any order and in one commit.
It counts as refunded and not as held, since Stripe says that it is, and so it needs no further account.

**Cost.** While a payment has such a difference, each of its facts reads all its refunds. Every doubt is settled towards counting too little: the uncaptured rest may be a release, a total may include failed refunds, and a new refund that
you record is taken for the missing one. A total whose exception was closed before version 9 is never counted, since it may have been booked by hand.

**Test.** `StripeUnlistedRefundsTest`, and `StripeNotifiedLossesTest.aTotalHoldsBackARefundThatStripesListLacks`.
