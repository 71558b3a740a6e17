# A last copy could not be forced if its address had been given to another node

**Found by** the tester of the last fixes to recovery, a model, by reading. It was then shown on real processes.

**How it showed.** A node was replaced, and its address went to a new one. All nodes but the old one were then lost, and forcing it gave the shard no leader in `status`.

**Cause.** The command took the survivor's own ports for those of the lost node. And the map did not take back a removed node whose address was in use, so even a forced one
failed `/health` and was left out of `status`.

**Fix.** A node at the survivor's own address counts as gone, and the map takes the survivor back in any case.

**Test.** `LastCopyTest.theLastCopyServesThoughItsAddressWasGivenToAnotherLostNode`.

**Cost.** `status` lists two nodes with one address until either has left.
