# The `--as-of` that a refusal offered could give up a later cluster unnamed

**Found by** an independent tester, a model, as a lead. A developer, a model, showed it on real processes.

**How it showed.** An old cluster's log had a hole, and another cluster had since taken over and served. `restore` named only the hole, and offered an `--as-of`. With that, a takeover stopped the later cluster and said nothing.

**Cause.** The command stopped at the first reason why a time might not be the latest, while `--as-of` overrules them all.

**Fix.** It finds all reasons first, and refuses once with all of them. A takeover with `--as-of` also names each later cluster that it gives up.

**Not chosen.** Refusing even with `--as-of` would need another option, since going back to before a later cluster is a proper use.

**Test.** `RestorePurposeTest.noAsOfIsOfferedOrTakenWithoutNamingTheLaterClusterThatItGivesUp`, which failed first.

**Cost.** A takeover with `--as-of` surveys the other clusters' archives too.
