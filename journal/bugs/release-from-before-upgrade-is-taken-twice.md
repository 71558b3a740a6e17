# A release whose events came before the upgrade was still taken twice

**Found by** an independent tester, a model, in [the fix of that bug](recorded-release-is-taken-twice.md).

**How it showed.** A partial capture's events came under 0.6.0. After `finalize` the caller recorded its release as a
refund. That was accepted, and nothing was listed.

**Cause.** The shard learns of a release only from an event of its charge, and no more were coming.

**Fix.** Each new notice of a partial capture says which release is known, or that none is. If a charge has had no such
notice, a request for exactly its rest is a `contradiction`. Any event of the charge settles that, and fails the request
if it was the release.

**Test.** `StripeCapturesTest.aRequestForTheRestOfACaptureFromBeforeTheUpgradeIsListedUntilAnEventDecides`.

**Cost.** A true refund of that amount is listed until its event comes.

**What is left.** A release that was recorded before `finalize` is put right only by its charge's next event.
`reconcile` shows it as missing in the report. Payments with over 100 refunds and disputes are not checked.
