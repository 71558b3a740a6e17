# The ledger's packages

`shard` had 97 files and `gateway` 66, each in one flat package. A reviewer could not tell which classes made a feature, and any class could use any other, so
the rules for recovery after a forced quorum had spread into ordinary payments.

| Option | Verdict |
|---|---|
| Keep the flat packages, with better names | Nothing would stop the next tangle. |
| A Maven module for each feature | The compiler would hold the order, at the price of some twenty more POMs. Only the codec became a module, since it knows nothing of ledgers. |
| A package for each feature, in an order that `ArchitectureTest` holds | Chosen. A package uses only those before it, and ordinary code reaches recovery through two small interfaces. |

A script made the move, so that it could be run again while other work landed. It touched 561 files. No stored or sent byte changed: the list of formats differs only in its names, and `ReplayTest` gives the same rows for the old logs.

The price is that about 920 members became public, since Java has nothing between a package and everyone. The test of the order stands in for the compiler there.
`Gateway` is still one class with public fields, and was not split into a facade for each kind of caller.
