# Each event that named another account by its context cost a look-up at Stripe

**Found by** the tester of connectors, a model.

**How it showed.** 100 complete events of one listed account made 100 look-ups, which all got 404. Such events were held to 20 a second on a node, and got 503 while Stripe's API was down.

**Cause.** A node asked whether a context was the platform's own until one was. It did not remember one that was not.

**Fix.** It remembers a context whose object Stripe calls `resource_missing`, for live and test events apart. A bare 404 or a 403 proves nothing, and is not remembered.

**Tests.** `StripeNamesTest.stripeIsAskedThatOnlyOnce` and the one after it.

**Cost.** Up to 100,000 account ids in a node's memory.
