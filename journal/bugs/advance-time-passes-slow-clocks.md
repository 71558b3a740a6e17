# A check of the clocks that had to wait passed slow ones

**Found by** an independent tester, a model, on real processes. No release had it.

**How it showed.** `cluster advance-time` was started while the nodes booted, 15 s behind. It exited with 0, and a hold was captured 8 s late.

**Cause.** The command read its clock once and sent that until it was answered, so each second of waiting hid a second of error.

**Fix.** It first asks for the nodes' clocks, then reads its own, and sends both. A delay can now only make the nodes look slower. A time that comes alone confirms nothing.

**Test.** `BackupTest.aBackupTakenUnderLoadRestoresTheLedgerAsOfItsTime`.

**Cost.** One more request.
