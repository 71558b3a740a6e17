# Nodes forgot a claim when their archive was unmounted

**How it showed.** Nodes that a takeover had stopped accepted `skip-archive` once their archive was a bare mount point, and served again.

**Cause.** A bare mount point lists no claims, which counted as their deletion.

**Fix.** A listing that lacks a known claim is made again, between two checks that the archive is the cluster's own. If one fails, the listing only adds to what is known. Demanding the check of every
listing would cost a request every 4 s, and would discard a claim in an archive that has lost its identity.

**Test.** `TakenOverTest.aClaimThatHasBeenReadOutlastsTheUnmountingOfTheArchive`.

**What remains.** A node keeps the claims in memory. After a restart it waits for the archive, and `skip-archive` is then the operator's word that no cluster was restored.
