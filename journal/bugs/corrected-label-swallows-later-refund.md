# A corrected label swallowed a later refund with that id

**Found by** an independent tester, a model.

**How it showed.** A refund of 900 bore the label `r1` for a while. A later request `r1` for 3000 got 201, and moved
nothing. No release had this.

**Cause.** The first version of [the rule for labels](../refund-labels.md) fell back on any former label that had a
request. It never heard of a label's removal.

**Fix.** A former label counts only for a request of the refund's amount, of which nothing else has been reported. A
removal is passed on as a later label. With equal amounts, the request is still taken for that refund until its own is
reported, since it looks just like a label that was edited by mistake.

**Test.** `SellersOrderTest`, with its stories in `cart-stories.csv`.
