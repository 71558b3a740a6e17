# Two histories of a ledger both pay, though their archive shows the conflict (open)

**Found by** an independent tester, a model.

**How it showed.** A cluster went on paying after it had been restored elsewhere. So did one whose disks had all gone back while its archive was ahead. Each
time the same money was spent twice.

**Cause.** Nothing decides which history is the ledger. Leaders write to the archive, and never ask it whether they may go on.

**Fix.** None yet. The plan is to have each forced quorum and each restore that takes over write a numbered claim to the archive, which leaders read with every
upload, and which an election with no sure voter reads first.

**Test.** `TwoHistoriesTest`, whose two tests are expected to fail.

**Cost.** None yet.
