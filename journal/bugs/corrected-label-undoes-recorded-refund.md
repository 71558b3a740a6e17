# A recorded refund stayed undone after a label was corrected

**Found by** an independent tester, a model.

**How it showed.** A refund of 900 bore the label of a request for 5000 for a while. That request went on counting as
900, a payout took the difference, and the contradiction stayed listed.

**Cause.** A request kept the amount of every notice that had ever named it.

**Fix.** See [the rule for labels](../refund-labels.md).

**Test.** `SellersOrderTest`, with its story in `cart-stories.csv`.

**Cost.** None beyond that rule's. `NoticeOrderTest` had demanded that the contradiction stay, and now demands that it
go.
