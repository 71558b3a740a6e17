# A late edit or a slow fetch undid a corrected label

**Found by** an independent tester, a model, in [the fix for unpaid keys](label-corrected-between-unpaid-keys.md). No release
had the first three.

**How it showed.** Before any of the keys had paid, the charge went to the wrong one if its last edit overtook an earlier one,
or if a thin event's fetch was slow. A label that was changed back left its payment pending. One that was removed, and added
in a second edit, was not followed.

**Cause.** That fix took any edit or fetch for the latest, and noted no edit that was its charge's first event. The notice
that a charge had left a key could not be taken back.

**Fix.** With `api_key`, the charge is fetched after its file has been read, and that label decides. Without one, the edits'
times do, and then which label each replaced. Leaving a key and coming back both bear ledger time, and the key's payment goes by the later.

**Test.** `StripeEarlyChargesTest.theLastOfSeveralUnpaidKeysGetsTheCharge`, and the test after it.

**Cost.** A look-up when two unpaid keys compete. Without `api_key`, two edits in one second that undo each other count in
the order of their arrival, and are listed.
