# An empty replica said that it had more of the log

**Found by** seed 92000622 of the losses, once the power failed beside an earlier survivor.

**How it showed.** A returning node met a survivor that had been forced twice and then given up, and took its lineage with an empty log. The present survivor lost power before it had won that node back.
Its next order was declined since that node "has more of its log", and an order there since it "holds nothing". Nothing was lost.

**Fix.** A replica with an empty log does not object to an order if its lineage was only forced more often, and is the earlier by its date. It already gave way to such a lineage's leader.
It still objects when a lone voter asks to go on with no order, since no operator has then accepted a loss.

**Test.** `ReturningNodesTest.aNodeThatHoldsNothingButSuchASurvivorsLineageHoldsUpNoOrder`.
