# A forced quorum and the archive

**The problem.** In 0.6.0 the command asked the node to fetch the archive, and gave the order whatever came of that. The reasoning was that the archive "may have been lost with the other nodes". Testers then lost payments
in seven ways, each with exit status 0: a stall, a crash, a repeated command, one cut reply, a bare mount point, and two kinds of old map. Each loss was as long as the survivor's absence, and not the promised 10 s.

**The rule.** The replica obeys only once it has the last entry of the present archive, or the order says `--archive none`. `OrderGuard` compares the two itself, by index and hash, before the other shards may count on the copy.
The command's request only fetches, and tells the operator early.

| Question | Chosen | Rejected |
|---|---|---|
| Who enforces it | The node, as part of the order's examination | A stricter command leaves a race with a fetch, and trusts every other giver of orders. A token from the fetch would go stale with the replica or the map |
| Who fetches | A request before the order | A replica with no files takes no order, and taking a state restarts it, which voids one |
| What counts as all | The furthest chunk of the highest stretch, even with no checkpoint before it | The last state that can be rebuilt would pass over damage and gaps in silence. The replica still fetches that state, so `--archive none` then loses only the rest |
| Which archive is present | Every node that sees a change leaves a note in the former archive, named by the map's version, and an order follows the notes that its map does not know | Demanding the note before the move would forbid leaving an archive that is down. Keeping every map in the archive would let an abandoned survivor's map spread |
| An archive that has yet to catch up | The map has the time at which it was set, and the former location, which is then read first | Trusting any log that is there lost payments after [a move back](bugs/force-takes-stale-log-of-archive-moved-back.md) |
| A `map.json` | It needs `--archive` | A note cannot help where no archive came before |
| A `cluster-map.json` that names no archive | It counts as the operator's word, and the command says so | Demanding `--archive none` of every cluster without an archive would break each existing procedure |

**What remains.** A `cluster-map.json` that missed the first setting of an archive looks current, if the survivor missed it too. So does one that missed a move, if no node could leave the note, or 0.6.0 made the move.

**Claims.** `OrderGuard` also makes the order's [claim](one-history.md).

**Cost.** An order reads the archive's listings and one head once more. While the archive cannot be read, a shard with no quorum waits for the operator's `--archive none`.
