# Both sides served after a forced quorum

**Found by** an independent tester, a model.

**How it showed.** The nodes that were declared gone still ran behind a rejecting firewall, or came back out of the survivor's reach. An account of 1,000 paid out 2,000, though both sides wrote to one archive.

**Cause.** Only nodes were asked whether another history existed.

**Fix.** [Claims in the archive](../one-history.md). They also let a shard recover from a loss of power beside an earlier survivor that was forced more often. Where an old side did acknowledge, each of its replicas that returns replays its own
set-aside files, and lists the transactions after the place where the journals part.

**Tests.** `OneHistoryTest` and `OverruledTransactionsTest`. The seeds no longer erase a returning copy that a claim bars.

**Cost.** See that entry.
