# In a container, a killed restore's hidden copy was never deleted

**Found by** the tester of the operator's tools, a model.

**How it showed.** `restore` was killed and run again, each time with process ids of its own, as in a container. The first one's draft stayed. By reading, a live draft of another container could be deleted.

**Cause.** [A draft counted as abandoned](killed-restore-leaves-draft.md) if no process had the id in its name. In a container the next command has the same id, and cannot see those of others.

**Fix.** A command locks a file beside its draft before it makes the draft, and another deletes the draft only while it holds that lock. A lock file within the draft would not do: syncing the draft opens and closes
each file, which drops the process's lock on it.

**Tests.** `InitCommandTest.deletesAKilledCommandsDraftWhateverProcessIdsAreInUse` and `sparesTheDraftOfACommandWhoseProcessItCannotSee`.

The fix at first took any name of `.draft-` and digits for a draft, so it would have deleted a user's `.draft-1`. Its tester, a model, saw that by reading. The narrower names were
[still too wide](init-deletes-users-draft.md).

**Cost.** `init` and `restore` need a file system with locks, as a node and `backup` do.
