# A refund's second return went unlisted if it came within a minute of the first

**Found by** the reviewer of the last changes, a model, with a scripted test. It was not shown on real nodes.

**How it showed.** A refund came back, and its exception was closed. It succeeded and came back again, all within a minute, and the event of that success came last. Nothing was listed, though the money was back at Stripe.

**Cause.** [An earlier fix](two-events-of-one-return.md) takes events within a minute for one return, unless a success has been heard between them. It overlooked a success that is heard later.

**Fix.** A success that is dated after the last counted return, while the refund stands as returned, counts one more return. The reviewer proposed to shorten the minute to 5 s, which would have left the same fault in a smaller window.

That alone missed a third return, as the tester of that fix, a model, showed on a real node. So each return that is counted now keeps its own date.

**Replaced.** Release 0.6.0 [fetches the refund](../objects-describe-themselves.md), and counts no returns by their dates.
