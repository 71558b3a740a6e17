# `cluster regions` waited for ever beside a machine that keeps stalling

**Found by** the tester of the regions, a model.

**How it showed.** A review found that the simulation awaits the first region's lead only after its machines have stopped stumbling, which hides this wait.

**Cause.** The lead returns to a node only after it has been in touch for a minute, and the command waited for the lead. The cluster is right not to give such a node a shard.

**Fix.** The command ends once no shard has reached its leader for two minutes, and names the nodes as a problem. It exits 0, as it does beside a node that is down, since the new
order stands and the lead follows by itself.

**Not built.** Ending as soon as the replicas are placed. An operator who switches regions to take the old one down relies on the wait.

**Test.** `LeadWatchTest`, on the command's rule with a given clock. No test runs the command beside a stalling machine, which takes over two minutes.
