# An empty replica still declined a survivor's order

**Found by** seed 104101142 of the losses, and an audit by a model.

**How it showed.** Its lineage looked later, by a wrong clock, so it "had more of the log". The manual and the simulated operator stopped its node.

**Cause.** [The first fix](empty-replica-claims-more-log.md) covered only a lineage with an earlier date.

**Fix.** It joins any forced copy that has an order. Beside a copy that was never forced, its word is the only sign that the shard has served since, and forgetting it could let the old nodes elect a leader. So there it still objects, but says what it knows and what to do.

**Tests.** `ReturningNodesTest.aNodeThatHoldsNothingHoldsUpNoSurvivorsOrderThoughItsLineageLooksLater`. The simulated operator no longer stops such a node for a forced copy.

**Cost.** None.
