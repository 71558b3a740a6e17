# A restore that was killed at its very end could not be run again

**Found by** the tester of the operator's tools, a model.

**How it showed.** `restore` was killed after it had moved `node-0` into place. Run again, it said that the directory held part of a cluster, and [its draft](killed-restore-leaves-draft.md) stayed.

**Cause.** The files are moved one at a time, and nothing told a half-moved draft from a cluster that has lost its `cluster.json`.

**Fix.** The draft holds `cluster.json` until last, and a list of what it moves. If its process has ended with `node-0` moved and `cluster.json` not, the next command takes those files back and starts anew.
It refuses if one of the nodes has been started. `init` shares the code (`Draft`).

**Test.** `InitCommandTest.canBeRunAgainIfItWasKilledAsItMovedItsFilesIntoPlace` and `cannotBeRunAgainAfterAKillIfOneOfItsNodesHasRunSince`.

**Cost.** None.

**A bug in the fix.** At first it compared an absolute path with a relative one, so `up`, `init` and `restore` failed with a relative `--dir`. `LauncherTest` showed that in the next full run, and `PathsTest` now looks for it.
