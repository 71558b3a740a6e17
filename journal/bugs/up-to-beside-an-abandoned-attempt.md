# An `up_to` payout moved too little beside an abandoned attempt

**Symptom.** A tester's fuzzer had a payout under terms move less than was payable in 2 of 2,090 seeds, just after another debit had been
answered. The rest stayed payable. The manual allows less only if another debit runs beside the payout.

**Cause.** A debit's answer does not stop its other attempts, which go on moving rights until they learn of it. The payout settled for what was
left once it had swept. `AbandonedAttemptsTest` shows three ways in which that was too little:

| What the abandoned attempt does | Where |
|---|---|
| It gets a grant from the home, between the payout's sweep and its decision | Everywhere |
| Its gather takes some of the payout's own grant | If the home has moved since the payout's key was reserved |
| Its gather takes a later sale from the payout's shard, which then counts against the payout's grant | The same, and only under terms |

The first guess blamed terms and their shared sweeps. But the first two need neither, and the rules that allow them are those of 0.7.0. Only `up_to` is hurt:
a refusal needs a bound, which does not depend on where the rights are, and any other debit takes its whole amount or tries again.

**Fix.** `Evidence.Swept` now says what the home had granted in all when the sweep began, and counts only while that is unchanged. A part settles for less
only if it has given away nothing since its grant, and under terms it gets no grant if it has given any since its report. Otherwise the payout sweeps again.
Once two of its sweeps show that something was really spent, a debit has run beside it, and its sweeps count whatever is granted. All this starts at cluster version 8.

| Option | Outcome |
|---|---|
| Take less only if that meets the bound for a refusal | Not built. The bound counts later credits, so a merchant that keeps selling would never be paid. |
| Always sweep again after a grant | Not built. Steady refunds would starve the payout. |
| Compare each link with its part's yield | Not built. It needs cases for retired, reopened and lost parts, and one total says the same. |

The fuzzer then flagged no payout in 7,891 seeds. Before, it flagged 4 in the first 4,264, though it also flags those beside a refund, which the manual allows.

**What is left.** A steady stream of multi-leg debits that are granted rights, and are then refused for another leg, can make a payout get 503
(`AbandonedAttemptsTest.debitsThatAreRefusedForAnotherLegDoNotStarveThePayout`). A tester, a model, ran such rivals for 15 s on three nodes, once for each case. Beside 3, 8 and 16 of them,
the longest payout took 1.9 s, 4.5 s, and until they stopped. Release 0.7.0 took under 0.5 s in each. The rule was left, since too little time remained to test another.
