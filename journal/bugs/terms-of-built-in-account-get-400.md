# Payout terms for a built-in account got 400, and the reference misstated payouts

- **Found by** an independent tester (a model), on real nodes.
- **How it showed.** Terms for `fees:USD` got 400 with words about a status, where the reference promises 422 `wrong_account_kind`. The reference also
  said that `up_to` moves what is available, and that a refund which only names its seller never gets 402.
- **Cause.** Every id with a colon was refused before the body was read. The sentences were older than payout terms and the `payments` role's limit.
- **Fix.** Such terms get the 422, and the sentences say what the ledger does.
- **Test.** `PayoutTermsApiTest.onlyAMerchantHasTermsOrAPayableAmount`.
