# A slow listing of a directory counted as silence

**Found by** a tester, whose stand-in for a share took 35 s to give the names in a log's folder. The restore failed with "does not answer".

**Cause.** A listing reported progress only once it had every name, and only for those that it wanted. A month of log has over half a million names in one folder.

**Fix.** It reports each name as it arrives.

**Test.** `GuardedStoreTest.aListingIsMovingWhileItPassesOverNames`. Only the tester's stand-in is slow within the reading of the names.
