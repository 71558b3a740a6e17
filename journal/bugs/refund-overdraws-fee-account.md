# A refund put the fee account into debt without `allow_owed`

**Found by** an independent tester, a model.

**How it showed.** After the fees were paid out, a `payments` key refunded a payment. `fees:USD` owed 400, and the
customer could spend it.

**Cause.** Only the merchants' debits were checked. The model excused the fee account in the same way, since it was
written from the code and not the manual.

**Fix.** From cluster version 7, the fee account must have the funds too, and takes part in the turns.

**What did not work.** Treating it exactly as a merchant was rejected. A merchant's sub-account asks its home about
debts before each debit, so every refund would have needed the one shard of `fees:`. A sub-account of fees that has the
funds asks nobody, which makes no new debt.

**Test.** `SplitsTest.aRefundThatTheCallerStartsOverdrawsTheFeeAccountOnlyIfItMayOwe`.

**Cost.** A platform that pays out all its fees gets 402 until it has new ones, or sets `allow_owed`.
