# Without Stripe's API key, the adapter guessed

**How it showed.** With no `api_key`, or with one that got 403, a refund and the release of an uncaptured amount could
be taken for each other, and events of one second could count in the wrong order. With or without a key, a refund's second
return was not listed if it overtook the success before it.

**Cause.** The events alone do not hold the answer, so their times stood in for it. A 403 was read as an absent object.

**Fix.** A `stripe` section needs `url` and `api_key`, and a node with no section answers 503. A 403 gives a 503 and
raises `PayledgerStripeKeyForbidden`. Only `account_invalid` of a connected account still means absent, since no key could
read that. A refund is no longer proven a release by its second, and each `refund.updated` that announces a return is
counted, in place of the rule of one minute. Stored `.recounted` ids are still read.

**What Stripe says.** Its [error codes](https://docs.stripe.com/error-codes) give `account_invalid` for an invalid
`Stripe-Account` header, and name no status. Public reports show it as a 403 when the account does not exist or has
revoked access, while a restricted key's missing permission is a 403 without that code. A key of another platform
should get it too, and then reads as absent. None of this was tried against Stripe itself.

**What failed.** Counting every type of event listed one return twice, because `charge.refund.updated` may be dated a second later.

**What stays.** Times still choose which of two look-alikes waits, if Stripe cannot find the balance transaction.

**Tests.** Seven former known issues in `StripeLimitsTest`, `StripeLookAlikesTest` and `StripeEarlyChargesTest`, and
`StripeLookUpsTest.anEventWaitsWithAnAlertUntilTheKeyMayReadWhatItNeeds`.

**Cost.** Users need a restricted key before they upgrade. Loads that make up events need `StripeStandIn`.
