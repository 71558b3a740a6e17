# A refund's second return was not listed if it overtook the success before it

**Found by** the developers, models, who had listed it as a limit.

**How it showed.** Without `api_key`, a refund came back, and its exception was closed. It succeeded and came back again, and
those two events came in reverse. Nothing was listed.

**Cause.** A return counted as a new one only if the file had seen a success since the last.

**Fix.** An event says that its refund had succeeded just before. If it is over a second later than the return in the file,
it is a new one.

**Test.** `StripeLimitsTest.aReturnThatOvertakesTheSuccessBeforeItIsListedAgain`.

**Cost.** If [the two events of one return](two-events-of-one-return.md) are further apart than that, and an operator closes
its exception between them, it is listed once more.
