# A refund's second return was not listed if it overtook the success before it

**Found by** the developers, models, who had listed it as a limit.

**How it showed.** Without `api_key`, a refund came back, and its exception was closed. It succeeded and came back again, and
those two events came in reverse. Nothing was listed.

**Cause.** A return counted as a new one only if the file had seen a success since the last.

**Fix.** An event says that its refund had succeeded just before. If it is over a minute later than the return in the file,
it is a new one.

**Test.** `StripeLimitsTest.aReturnThatOvertakesTheSuccessBeforeItIsListedAgain`.

**Cost.** If [the two events of one return](two-events-of-one-return.md) are further apart than that, and an operator closes
its exception between them, it is listed once more. Two true returns within a minute still count as one.

**What did not work.** The margin was one second at first. An independent tester, a model, then had a closed exception listed
again by two events of one return that were 2 s apart.
