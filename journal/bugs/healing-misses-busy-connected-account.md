# Healing missed a connected account that another system kept busy

**Found by** a model. It was a known issue of 0.8.0.

**How it showed.** No webhook had ever come from an account, and over 100 events of another system followed the ledger's. Healing never began to read that account.

**Cause.** It looked only at an unread account's latest 100 events.

**Fix.** If there are more, it searches the account's charges for the label. Paging through the events would only have moved the limit. The query was tested against a stand-in,
and not against Stripe. If Stripe refuses it, as in India, the result is as before.

**Test.** `UnreadAccountsTest.oneThatAnotherSystemKeepsBusyIsHealedToo`.

**Cost.** A busy account takes two of the day's 12 reads, so a round of hundreds of accounts still takes weeks.
