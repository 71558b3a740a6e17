# The judge forgot that the network repeats notifications too

**Found by** a developer (a model), in bare seed 150000000385.

**How it showed.** A refund was acknowledged with 202, was missing from its payment, and appeared a second later. The judge called that a stale read.

**Cause.** The product was right. That seed's day lasts 0.93 s, so the refund had lapsed and been listed before its payment came. The simulated network then delivered a copy of the same frame, 3.07 s after the first,
which applied the refund and withdrew the exception. A trace showed both commands. The judge allowed for that only if a client had sent the copy.

**Fix.** If a fact can have lapsed, it may take effect for as long after its answer as the network can hold a copy. That is 4 s on bare shards, and nothing anywhere else.

**Test.** That seed.
