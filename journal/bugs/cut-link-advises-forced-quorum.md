# One cut link made `status` advise a forced quorum

**How it showed.** Only the link between a leader's node and one other was cut. `status` on the other said that the shards had no leader, and advised a forced quorum, while they served.

**Cause.** It looked for a leader only among the reports that it had gathered itself, and took a node that gave none for dead.

**Fix.** A shard has a leader while any replica follows one. Nor is a forced quorum advised while any replica hears a node that is silent to the one that is asked. The link is named from either end and from a third node, by the `unheard` lists that reports already had, so nothing new is sent.

**Not built.** Fetching the missing report through a third node would fill in the leader too, but would add seconds to `status` beside each node that has just hung.

**Test.** `ZonesTest.everyNodeNamesACutLinkAndNoneAdvisesAForcedQuorum` failed before the fix. `aLostMajorityIsNoCutLink` keeps the advice where it is due.

**Cost.** For up to 3 s after a node dies, others still count it as heard, so `status` may say that a link *seems* to be cut.
