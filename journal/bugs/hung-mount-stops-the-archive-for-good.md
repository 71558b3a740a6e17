# After a hung mount was replaced, nodes never used the archive again

**Found by** a tester, who blocked a directory's calls for 12 s. Nothing was uploaded 150 s later, and the old cluster paid beside one that had taken over.

**Cause.** Calls to a directory had no deadline, and each job allows one call in flight.

**Fix.** Every call passes [one layer](../store-layer.md). It costs a thread for each call, and leaves one behind for each call that never returns.

**Test.** `GuardedStoreTest`.
