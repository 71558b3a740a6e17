# The fault test on the way to 0.8.0

| Commit | Command | Machine | Result |
|---|---|---|---|
| 62a54719 | `payledger chaos` | 16 of 32 cores. Tests ran on the others and shared the disk, with a load average of up to 200 | **Failed.** All checks of money held, over 3.8 million requests. `PAYMENTS_FIRST` failed twice: 10,634 of 18,883 payments were answered within 3 s during `long-outage`, and 16,455 of 18,980 beside `greedy-readers` |

Both windows followed a backlog from earlier faults, and the longest wait was 25 s. Whether the crowded machine or a change of this release caused it is not known. The run was not repeated.

## Seeds

| Commit | Seeds | Result |
|---|---|---|
| 4d0b018b | 420 of losses from 93000000000, and 150 that end in a restore from 93001000000 | Two failed, and [the judges were wrong](bugs/two-misjudged-seeds.md) in both |
| 3b23958e | 6,000 of losses and 3,000 that end in a restore, from the same numbers | Three failed: 93000003440, 93001000634 and 93001001166 |

Those three lost nothing that had to survive, but their forced quorums never ended. Each loses most nodes during a move of slots, has one shard obey an order that counted on
the others' copies, and then loses a second node. A remaining copy later takes a move from the archive that the forced shard lacks, so every order is declined and only a restore
is left. That is the wait which `WaitingOrderTest` pins, reached by a second loss. The judge excuses only the listed way to it, and was left as it is.

At f5b558a6, 600 ordinary seeds from 94000000000 and 200 with regions from 94002000000 passed. Of 1,200 seeds of losses from 94001000000, **94001000424 failed:** the judge called the reason
for declining an order false. A source had handed slots over to a forced shard, which was lost before a leader of it was seen to own them. An older copy of that shard was then declined for lacking
their arrival. The reason looks true, since the judge counts an arrival only when a leader owns the slots, but that was not proved, and the judge was left as it is.
