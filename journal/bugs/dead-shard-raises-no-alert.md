# No alert named a shard that had lost all its replicas

**Found by** a tester, a model.

**How it showed.** With the three nodes of one shard dead, only three warnings of a node fired.

**Cause.** The rule needed a series that is 0, and a dead node's series vanish. For the same reason, the alerts of a full disk or a certificate ended just when that stopped the node or its scrapes.

**Fix.** The rule names each shard that was seen in the last hour and has no leader. Alerts whose cause outlives their node keep its last values for a day while it is down. Each node also publishes how many
shards and nodes there should be, and two alerts compare that with what is seen, for as long as it differs. A series for each shard on every node would name the shard for good, but makes a million series at a thousand nodes.

**Tests.** `AlertRulesTest.noAlertGoesSilentWhenItsSeriesVanish`, with promtool.
