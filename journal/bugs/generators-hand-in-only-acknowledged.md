# A team of generators reported false mismatches

After a loss of power on 24 machines, generator 0 found 125 merchants that held more than it expected. `verify` found the ledger correct, and all 6 million customers' balances were right.

The other generator had given up on 4,206 requests, some of which the ledger may have applied. It handed in only what had been acknowledged, so the upper bound left those out.
Until then a run that had given up checked no final balance at all. A generator now hands in the same range that it would accept itself. With nothing given up, the check is still exact.
