# A refund that Stripe's list lacks holds no money back

**Found by** reading the code (a model). It is still open, and listed as an exception when it happens.

**How it shows.** `charge.refunded` gives a total, no event describes the refund, and Stripe's list does not have it. The total is listed as `unmatched`, and a payout can take its money.

**Cause.** The ledger books refunds by their ids, and has only a sum here.

**What was fixed.** The list was read only to its first page, which was the one way in which a healthy account could [lack a refund](full-file-forgets-waiting-refunds.md). What is left needs a list that lags
behind its events, or an account that was disconnected between the two events of one refund.

**Why the rest is open.** A fix is possible, but only in the ledger's own rules. These were worked through on paper, and none was built.

| Option | What is wrong with it |
|---|---|
| Book the difference as a refund under a made-up id, and fail that once it is explained | The remedy is to notify or record the real refund, which the adapter does not see. It would then count twice, and could book a debt that was never owed. A disconnected account sends no event to end that |
| Record it as a request with no id, which gives way to a notice | It gives way only to one refund of just that amount. It also cannot share the capture's commit, and a blocked merchant refuses it |
| Keep the capture back | The capture has usually been applied days before. The result would depend on the order of events again |
| Answer 503 | The money stays just as payable, and nothing is listed |
| Send the total to the ledger, and count what its refunds do not explain as `pending` | This is the right one, since any notice or request of the refund ends it. But money has never become pending again after a payout could take it. Spending rights, debts, payout terms and the audit all rest on that |

**The fix to try.** A second reader (a model) found the last objection too strong. An open dispute already takes back money that a payout could take, with debts, terms and the audit. So send the total as a fact, and let
`max(0, total - refunds counted)` join `held` in the payment's formula. That is computed from the payment's own facts, so any notice or request of the refund ends it, with no double count and no new kind of pending money.
The hard part is a total that includes a failed refund or a release, which `MissingRefunds` already judges. A cheaper stopgap is to set `debits_blocked` automatically, which is the manual's own remedy. Neither has been
built, so this is open work and no limit.

**Test.** `StripeNotifiedLossesTest.aTotalHoldsBackARefundThatStripesListLacks` is marked as a known issue.
