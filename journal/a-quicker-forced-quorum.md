# A quicker forced quorum

## The problem

With [a standing proof](a-standing-proof.md), a forced quorum still stopped payments for 15 to 23 s. The goal was 10.

## Where the seconds went

These are from the survivor's log and the drill's clock, with no archive. The large column is that entry's.

| Step | 3 million payments, 1.9 million accounts | 20 million, with 7.5 million customers | The least |
|---|---|---|---|
| The command starts, and the node finds its order | 3.4 | 3.7 | About 1 |
| The node watches that the lost nodes stay down | 5.25 | 5.25 | 5.25 |
| It opens its store again, and replays its log | 1.3 | 6 | 0 |
| It checks its memory | 0.8 | 2.5 | 0, during the watch |
| It mends keys, and then walks the accounts | 2.4 | 5 | The walk |

The watch is [what makes the order safe](giving-up-data.md), so it stays. The node was idle during it.

## What changed

- **The survivor keeps its loaded state.** It has applied only committed entries, so that is what a checkpoint at that entry would give. Loading again also cured a row that was wrong only in memory.
  So it still loads if it has no proof, or if anything is known against its rows.
- **It checks its memory during the watch.** A difference then leads to the loading. The check counts for 10 s, as any other does, so an order that takes longer repeats it.
- **The mending begins at once.** It waited for the janitor's next second. Its second half still does. Chaining the two was timed below, and then taken out, since the ledger's tests
  rely on stopping between them. So add up to a second to the figures for now.

Taking a checkpoint during the watch was rejected. It would have saved the replay but not the loading, and would have written a wrong row to disk.

## Results

`tools/drills/sole-source.sh` ran on one-core nodes, while other drills shared the disk. The three changes were not timed apart.

| Seconds without a payment | 2 million payments, 750,000 customers | 20 million, with 7.5 million customers |
|---|---|---|
| Before | 10.3 and 10.5 | 20.1, in one run |
| Now | 8.9, 9.6 and 10.7 | 13.4, in one run |
| Of that, until the command had returned | 7.7 to 9.4 | 8.2 |

The small ranges overlap, so they show no gain. **The large size still misses the goal.**

## What stands in the way

About 2.5 s go on starting the command, 5.25 s on the watch, and at the large size 5 s on the mending, whose walk grows with the accounts. An index of the accounts that have parts on other shards would
end that walk, and is a new table. With an archive, the claim adds 6 s, so no such order can take under 10.
