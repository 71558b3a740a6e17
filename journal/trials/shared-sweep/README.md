# Two tests of the shared sweep

A tester, a model, wrote `SharedSweepTest`, since nothing in the suite forces a shared sweep to read the home again. Without that, 501 is paid where 500 is payable.
Both cases pass, and each fails when its rule is taken out. They have not been through the build or the linters, and belong in the `ledger` module's tests.

Its fuzzer also had an `up_to` payout move too little in 2 of 2,090 seeds, just after another debit had been answered. The likely cause is a grant to an abandoned retry of that debit.
