# Two restarts beside a dead node forgot which clock was wrong

**Found by** a developer, a model, as the cost of [an earlier fix](slightly-slow-clock-wins.md).

**How it showed.** One clock had long been known to be 8 s slow. The third node died, the other two restarted, and their shard answered 503 until the clock was corrected.

**Cause.** The time on which the nodes had last agreed was only in their memories.

**Fix.** A node whose clock is over a second from the agreed time keeps that error in a file (`KeptClockError`). If nothing else decides between two clocks, and the error is their difference to within half a second, the other clock is right.
That is no guess: two clocks agree, as they must at any start. A clock that has been set since agrees only by coincidence.

Keeping the agreed time by the monotonic clock was weighed. It would not outlive a reboot, and after a long stop its drift would have turned a 503 into a guess.

**Test.** `TwoClocksTest.twoNodesThatHaveBothRestartedServeThoughTheirClocksDiffer`, `soTheyDoIfTheWrongClocksMachineHasLostPower` and `aKnownErrorDecidesNothingOnceAClockHasBeenSet`.

Three tests demanded the 503 in the very history that the first of those forbids it: `ifNothingShowsWhichClockIsRight…`, `aClockThatIsOnlySecondsBehind…` and `aFastClockDoesNotWin…`. Their premise is that nothing shows which clock is right. A fourth, `LedgerTimeTest.aStopIsNotTakenForProof…`, needs the tie too. So they now delete the file
before the restarts. Their histories and assertions are otherwise unchanged.

**Cost.** A small file is written once a wrong clock's error has held for ten seconds. A clock that goes wrong while its node is down still gives 503 if the other restarts too. One that is behind by less than the stop looks exactly like a shorter stop with the other ahead.
