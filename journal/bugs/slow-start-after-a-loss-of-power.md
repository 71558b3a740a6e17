# A start waited for all accounts, and for a handshake with every node

**Who found it.** A developer (a model), on 24 and 132 machines.

**How it showed.** After all lost power, the first answer took 17 and 22 s.

**Cause.** A replica loaded every account before it opened. Each candidate then connected to every node.

**Fix.** [Accounts load in the background](../starting-and-returning.md#accounts-load-in-the-background), and a candidate asks through the relays.

**Tests.** `ResidentTest.aLargeTableServesWhileItIsLoadedAndKeepsEveryChangeOfThatTime` and `ColdStartTest`.

**What it cost.** A shard has about half its speed until its accounts are loaded. In a large cluster, a silent machine can delay such an election by 3 s more.

**What is left.** The replay on a cold JVM, which takes up to 12 s on those machines.
