# A forced copy from before two uses of a key was given the first

**Fixed at cluster version 6.** **Found by** the author of the [shared horizon](../shared-horizon.md), a model, by reading, and then shown in a test.

**How it showed.** A key paid, expired, and paid again on another shard. Its own shard was then forced on a copy from before both. A look-up no longer found the second payment, inside its retention.

**Cause.** The search found both results, since a store may keep expired rows. A claim with a result displaces a later one unless the shard has seen a key's life pass since, and the copy had seen none of that time.

**Fix.** The search leaves out results that their shard has forgotten. That shard may not have been told yet, so a later claim also stays if it is from after the copy's last entry and over a key's life after the other.

**Tests.** `SharedHorizonTest.aCopyFromBeforeTwoUsesOfAKeyIsGivenTheSecond` and `aSearchForLostClaimsLeavesOutAForgottenResultThatIsStillStored`.
