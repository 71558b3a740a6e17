# One wrong clock decided whether an archive was a day old

**Found by** an independent tester, a model.

**How it showed.** With the leader's clock two days ahead, history left the nodes for an archive that was 3 s old. If the node that began the archive was a year ahead, no history would have left for a year.

**Cause.** The archive's date of birth and its age both came from one node's own clock.

**Fix.** Both go by the clocks that agree. Nothing is evicted while they do not.

**Test.** `ReadBackTest.oneWrongClockDoesNotDecideAnArchivesAge`.

**Cost.** None. A node that hears no agreeing clock still begins an archive by its own, so that shipping does not wait, and `restore` goes by the clock of its machine.
