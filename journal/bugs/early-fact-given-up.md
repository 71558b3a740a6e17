# A fact that was acknowledged is not applied if its payment is over a day late, or past a limit

**Found by** the developers, models. The manual states both limits.

**How it shows.** A fact that got 202 becomes an `unmatched` exception after a day, and a payment that comes later does not take it. Past 20,000 refunds and disputes or 100 charges for
one payment, a notice is an `unfollowed` exception. In neither case does money move, and in neither is the fact lost: the exception names it, and the first can be sent again.

**Cause.** Both are bounds that were chosen.

**Fix.** None. Once a fact is listed, an operator may have made up for it with a transfer, so applying it later could count it twice. Not listing it would hide for ever a fact whose
key is mistyped. A payment's look-up returns all of its refunds and disputes in one reply, and a payment applies all that waited for it in one step, so without the
other bounds one payment could stop its shard. [That happened](../parked-notices.md) with 12,000 notices before there were any.

A tester whose clocks raced saw facts applied after a day and a half, since only the janitor ends the wait, and it runs once a second. That was left so: the money goes to the key's payment, and the fact is then never listed.

**Test.** `MovedNoticesTest` checks that such a fact is either applied or listed, and never both.

**What did not work.** No build was tried, since each way out gives up a promise that matters more.
