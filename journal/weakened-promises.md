# The promises that had become weaker

A reader, a model, compared the documents of 0.8.0 with those of 0.6.0 and 0.7.0. It found 25 promises that had become weaker, and 16 places where the documents contradicted each other or the project's aims.
The rule was to restore each promise that had been weakened only because a run had failed, and to keep a weaker one only where the stronger had been unsafe or untrue.

## Restored, by a fix

| Promise | Fix |
|---|---|
| The known issues and the fault model list every known way in which a promise can fail | The pages say so again |
| No loss of power makes a replica forget that an entry was acknowledged | [The second fsync](cost-of-0.9.0.md) |
| A restore brings back no unconfirmed write, and a sound replica is not overwritten | The restore keeps the doubt, and a convicted replica neither spreads nor blocks |
| The archive stops nodes that return to an empty store | [Three answers](three-answers.md) |
| A whole zone or region can fail during a replacement | [One joint step](replacing-a-voter.md) |
| `restore` checks every object before payments resume | Serving early is withdrawn |
| `status` warns of objects in cold storage | [Each pruning looks](bugs/cold-objects-count-as-copies.md), but for Intelligent-Tiering |
| An `up_to` payout does not wait for debits that are refused | It settles once it has met a rival |
| A forced quorum does not give a moved charge to a second payment | [One holder](one-holder-of-a-charge.md). Three narrow cases are still known issues |
| Fast clocks release no withheld money | A leap ages no sale, unless the operator confirms a wrong date after a stop |
| A node that keeps stalling fails its health check | [Freezes are compared by themselves](bugs/crowded-neighbours-hide-a-freezing-node.md) |

## Kept weaker

| Promise | Why |
|---|---|
| The rates and tails in the README and the performance page | They are measurements. The earlier ones did not repeat |
| A shard that has mostly rebooted reads its archive before it elects | Without that, old nodes paid beside a forced or restored cluster |
| A start follows the clocks for ten minutes, and not seven days | A wrong date would date payments, and end holds |
| Cluster versions 5 and 6 are not served | A node carries the rules of few versions. Their data still opens |
| A sole source with no proof answers 503 until its full check ends | The alternative answers from unchecked rows |
| A dead node is not rebuilt if one zone would then hold most of a shard | That zone could acknowledge alone |
| Times before an import's cut-over show the old ledger's overdrafts | They happened |
| A takeover writes a fence to its source | That is what stops the old cluster |
| Stripe needs `api_key` | Thin events and releases can only be decided by a look-up |
| A late refund can get 402 with a `payments` key | That role may not borrow |
| With a long backlog, the Java client copies a call after up to 2 s | Copies would add to the backlog of a node that is only slow |
| In regions, the order of regions outweighs a processor's speed | A round trip between regions costs more |
| A key's batches give way to another key's single writes | It is the price of that key's latency |
| `reconcile` exits with 3 if anything is only excused | With 0, a row that was missing from every report passed |
| The archive makes two PUTs for each chunk, and must list in order | One copy of the log could not be mended |

## The contradictions

Most were a page that lagged behind another. The API reference now agrees with the guides on late refunds, `up_to`, the earlier archive and `hot_days`. The table of needed shards has the built-in accounts, pending card money and
Stripe's index. The known issues say that a wait which ends in a forced quorum or a restore can lose payments. The promises name the sole source, and the confirmed date. The finding `head` is not in the API reference since the command
makes it, and no node does.

Where the product falls short of its aims, the README's limits say so: a key's retention, a lost majority, a balance that is read from several shards, and the tail on small machines. 65 billion keys remain an extrapolation.
