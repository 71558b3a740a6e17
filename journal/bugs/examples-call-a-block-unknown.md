# Three examples called `account_blocked` unknown

**Found by** an independent tester, a model.

**How it showed.** For a blocked customer, `pay.mjs`, `pay.sh` and `stream.mjs` advised sending the same key again, which could never pay.

**Cause.** Each had its own list of recorded refusals, older than that code.

**Fix.** The lists are gone. The examples read `Idempotent-Recorded` or `recorded`.

**Test.** `ExamplesTest.aBlockedCustomersPaymentIsCalledRefused`.

**Cost.** None.
