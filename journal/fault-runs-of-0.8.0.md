# The fault test on the way to 0.8.0

| Commit | Command | Machine | Result |
|---|---|---|---|
| 62a54719 | `payledger chaos` | 16 of 32 cores. Tests ran on the others and shared the disk, with a load average of up to 200 | **Failed.** All checks of money held, over 3.8 million requests. `PAYMENTS_FIRST` failed twice: 10,634 of 18,883 payments were answered within 3 s during `long-outage`, and 16,455 of 18,980 beside `greedy-readers` |

Both windows followed a backlog from earlier faults, and the longest wait was 25 s. Whether the crowded machine or a change of this release caused it is not known. The run was not repeated.

## Seeds

At 4d0b018b, 420 seeds of losses ran from 93000000000, and 150 that end in a restore from 93001000000. Two of the first kind failed, and neither has been traced.

| Seed | What the judge found |
|---|---|
| 93000000046 | An acknowledged transfer that should have survived the loss did not |
| 93000000308 | An order asked the operator for a preference, though the archive could be compared with the copy |
