# The copy that another shard's order rested on was passed over

**Found by** the seeds of losses, once their excuse for archived rivals had been deleted.

**How it showed.** Two shards were ordered together, and only one obeyed. The other's lost nodes then served in its place, or an earlier survivor's log was fetched on a third node and overruled its copy. Either way the cluster needed a restore.

**Cause.** Nothing protected a copy between its examination and its own forced quorum.

**Fix.** Its [claim](../one-history.md) stays, so the lost nodes elect nobody. That alone failed in the test: the survivor's process came back sure, and its vote spared the election from reading the archive. So it becomes unsure before it claims.
Such a copy also gives way only to a lineage that has a leader, and takes another lineage from the archive only with `--prefer archive`. No other replica fetches a lineage unasked either, if a later claim has given that up.

**Tests.** `PartedClaimsTest`.

**Cost.** The operator has to stop the longer copies and order this one again, as the manual says. Without an archive, the lost nodes can still strand the forced shard.
