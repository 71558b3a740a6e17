# An import dated its debts in the old system's last period

**Found by** an independent tester (a model), on real processes.

**How it showed.** The old system stopped at 23:55 on a period's last day, with a merchant overdrawn by 500. That period's statement gained a shortfall at 23:55:00.000001, and closed at 0.

**Cause.** The import settled one microsecond after its last record.

**Fix.** It settles at the time of the hand-over. That leap ages no key. Ledger time never goes back, so each node's receipt now has its clock, and `finish` refuses if its own is over 5 s ahead of any. A time in the `end` line was weighed, but exports without one would have stayed wrong.

**Test.** `CutOverTest.theImportEndsAtTheCutOverAndNotJustAfterItsLastRecord` and `aClockThatIsAheadOfTheNodesIsARefusal`. `ImportCrashTest` compares final digests, so it now gives the importer a fixed clock.

**Cost.** The final state depends on when `finish` runs.
