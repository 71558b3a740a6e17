# A sole source cleared a fault that it had found in its memory

A tester, a model, raised one account's balance in the memory of a leader and its new copy, after the account had been checkpointed. At the second death the check of memory
found the difference, and the full check followed. That reads an unchanged row from its file, where it was right, so it proved the store again, and the wrong balance was spent.

A full check that finds nothing no longer ends if a resident table differs from its sum. The replica halts instead, and loads its rows from its files or its peers.
`SoleSourceTest.aFaultInMemoryThatNoFileSharesHasTheStoreOpenedAgain` shows that.

The same tester found that a second spell as sole source within ten minutes checked no memory at all. That check now lasts for ten seconds, and only the full one for ten minutes
(`aSecondSpellAsSoleSourceChecksTheMemoryAgain`).
