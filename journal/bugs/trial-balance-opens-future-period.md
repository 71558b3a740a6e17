# A trial balance had opening balances for a period that had not begun

**Found by** an independent tester, a model.

**How it showed.** `trial-balance --from` with a date 20 days ahead printed today's balances as that date's.

**Cause.** The ledger moved both ends back to the present, and only the command checked one of them.

**Fix.** The ledger refuses either end in the future, and the command's check is gone. A statement had the same fault, and now refuses such a `from`. The
console's test had demanded the wrong opening balance, and now demands the refusal.

**Test.** `BackOfficeApiTest.noOpeningOrClosingBalanceIsGivenForATimeThatHasNotCome`.

**Cost.** A caller whose clock is ahead of the ledger's, and who gives its own present as such an end, gets 400.
