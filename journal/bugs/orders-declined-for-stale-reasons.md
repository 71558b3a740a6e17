# Orders to force a quorum were declined for reasons that had passed

**Found by** 11 seeds of the losses on 603e0c56, such as 90002000065, 90002000347 and 111000490, and by an audit of the tests, by a model. Nothing was lost in any.

| How it showed | Cause | Fix |
|---|---|---|
| "A peer has the same order", for 10 s after that order had been declined. An operator who tried each copy in turn seldom got to the right one | An agreement lasted its time, whatever became of the order | A replica that declines its order releases those that agreed |
| "Still hears node 1", though that node had just been stopped, as the manual says to | A node counts as heard for a second | That objection is asked for again until the order is a second old. It is no agreement meanwhile |
| A replica with no entries declined an order, since it had heard of a forced quorum. The seeds' operator stopped its node | [The earlier fix](empty-replica-claims-more-log.md) covered only a claimant that had been forced | It agrees, and keeps what it has heard, so it still holds up an election. Other shards still decline a copy that lacks a forced quorum |

A release that comes late can free a peer from a later order. That is safe, since the peer's own order then needs the claimant's agreement.

**Tests.** `NeedlessObjectionTest`. The seeds play differently with the new message, so they were not replayed.

**Cost.** An order beside a node that really runs can be declined a second later.
