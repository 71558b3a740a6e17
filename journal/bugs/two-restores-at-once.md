# The slower of two restores into one directory failed obscurely

**Found by** a tester, a model.

**How it showed.** It ended with an error about a file that already existed, and did not say why.

**Cause.** Each command looked for a cluster only before it began, and then moved its files into place in the order of their names.

**Fix.** The first node's directory is moved first, by a rename that only one command can win. The other says what happened, and deletes its draft. The same holds for `init`.
Both also stopped half way at a `cluster-map.json` that an earlier cluster had left, as the tester of the operator's tools saw by reading. They now replace that file, and look for any other before they move anything.
One attempt deleted the old map before the race was decided. A tester of that change, a model, saw the loser delete the winner's map in 8 of 8 races, so only the winner does that.

**Test.** `InitCommandTest.ofTwoCommandsThatWriteOneDirectoryTheSlowerSaysSoAndLeavesNothing` and `replacesAMapThatIsAllThatIsLeftOfACluster`.

**Cost.** None.
