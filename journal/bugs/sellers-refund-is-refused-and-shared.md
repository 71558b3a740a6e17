# One seller's refund was refused, and shared among all

**Found by** an independent tester, a model.

**How it showed.** A request with no id waited. The notice of a second refund of its amount came before that refund's
request, which then got `refund_exists`.

**Cause.** The notice stood in for the request with no id, and a rule refused its own request, lest one refund be
recorded twice. In every other order both requests were accepted.

**Fix.** From cluster version 7, a request takes back the notice that bears its id, and the request with no id waits
again. Two requests are two refunds.

**What did not work.** A 503 until the other notice comes was rejected, since that notice may never come.

**Test.** `SellersOrderTest`, with its story in `cart-stories.csv`.

**Cost.** A caller that records one refund twice, first with no id and then with one, now has it counted twice in this
order too.
