# Mending accounts after a forced quorum

**Problem.** A forced quorum loses the end of one shard's log, while other shards keep what followed from it. A lost join left
a sub-account out of its balance for good. A lost grant made every read of the account incoherent (503), and let the same
rights be spent twice. A lost retirement left a home using frozen sums of a part that took entries again.

| Option | Why not |
|---|---|
| Parts announce themselves all the time | A standing cost for every part, for a fault that most clusters never have; and a lost *part* cannot announce itself |
| Repair what the audit finds | The audit is useful because it shares nothing with the code that posts |
| A command for the operator | One more step to forget on the worst day |
| **The forced shard's janitor walks the other shards once** | Chosen |

**Choice.** Forcing already adds 2^20 to the term, so every later leader knows the count, and a register holds the count that
has been mended. For each part and link, `Remind` goes to the part and `Rejoin` to the home. Counters only grow, so the larger
memory wins: what one side has received counts as given, and the home borrows from `owed:` whatever no longer backs it. A link
stays frozen only if the part agrees in every figure; thawing one wrongly costs a read one more visit.

`ForcedQuorumTest` cuts logs at random and compares every account with the surviving entries. One seed in eight of the main
simulation mends again and again with nothing lost, to show that late and repeated steps are harmless.

## Lost claims

A claim could be lost while its payment survived on another shard, so a client's ordinary retry paid again. This was first
left to `verify`, on the wrong guess that a claim cannot be rebuilt since a result holds neither its key's slot nor its
fingerprint. But the order can be read back from its transaction, and the slot is the digest's unless the key has a tag.
Trying the slot of each account in the transaction missed tags such as `{basket-7}`, so a result now keeps the slot of a key
that is tagged for another shard. No other result grows.

| Option | Why not |
|---|---|
| Store the slot and fingerprint in each result | 18 more bytes on 106, for every payment of every cluster |
| A rebuilt claim that matches any body | Another body would get a replay, and not 422 |
| Rebuild in the background, as for accounts | Clients are retrying at the moment that the shard returns |
| **Make no claim until the other shards' later results have been read** | Chosen |

Log entries carry the count of forced quorums, so the first one after a force fixes the time of the last that survived, on
every replica and across crashes. Results are stored in order of claim time, so the search reads only what came later.
`LostClaimsTest` covers each kind of order, and `ForcedQuorumTest` sends every key again. Both fail without the change.
On three real nodes, all killed under load with one survivor's shard put back by 3 s and then forced, sending every key again
under 0.2.0 paid 729, 748 and 876 of about 12,000 twice. With the change, three runs paid none twice.

**Not mended.** A tagged key that an earlier release paid. A second step that a node holds back from before the
failure until after the search. Lost steps of a move of slots.
