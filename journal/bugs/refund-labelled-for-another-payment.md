# One refund was taken from two payments

**How it showed.** A cart was two payments, and its charge was labelled with the first. The second was refunded through the API, and Stripe's refund was labelled with the second. Both payments showed the refund.

**Cause.** A refund's label was read as one more name for its charge. The charge stayed with its first payment, and the refund followed the charge.

**Fix.** [A label speaks only of its own object](../objects-describe-themselves.md). A refund or dispute that names another payment than its charge is listed, and moves nothing.

**Tests.** `StripeLabelsTest`, and the stories with labels in `StripeStoriesTest`.
