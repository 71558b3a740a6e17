# A quicker CI

## The problem

`.ci/run` of 0.7.0 took 22 min 56 s on 32 idle cores and used 107 minutes of CPU, so it kept under five cores busy. It
was one `./mvnw verify`, in which each module was linted, compiled and tested before the next began. The first ten
modules took 6 min 24 s, and `tools` took 16 min 29 s. Surefire's reports show where the time of the tests went:

| Tests | Sum of the classes' times | Longest class |
|---|---|---|
| `tools`, apart from the simulations | 2,599 s | `RestorePurposeTest`, 292 s |
| The simulations in `tools` | 718 s | `SimulationTest`, 152 s |
| `server` | 392 s | `StripeOrdersTest`, 65 s |
| All other modules | 308 s | `ReplayTest`, 24 s |

The first two rows shared four JVMs. With several JVMs, Surefire hands each one a class at a time, so JUnit's own
parallel classes do nothing. The first row mostly waits for real nodes, and the second only computes.

## The options

| Option | Result |
|---|---|
| `-T` on the one Maven run | Not tried. A module starts only when those that it depends on have finished their tests, and `tools` depends on all of them |
| More JVMs for all of `tools` | Not tried. Simulations run their seeds on every core that they see, and would starve nodes that have deadlines |
| The optimising JIT, or Maven on JDK 25 | The design review measured these on two cores. The build still took 5 min 47 s, and only two of four simulation classes gained |
| Install the jars, then run a Maven for each module | Rejected. It writes to the user's local repository, where a stale jar could be tested in place of the new one |
| Split the longest classes | Not needed yet. `RestorePurposeTest` is the first to split, since `nodes` ends when it does |
| Build once without the linters, then run the tests in parts and the linters in a copy of the tree | Chosen |

## The choice

`./check` builds with `-Dquick`, and then starts a Maven for each part with only the goals `jar:jar` and
`surefire:test`. Maven finds a sibling module's jar only if the same run has packaged it, and `jar:jar` does that
without writing when the jar is up to date. So the parts share one tree, and see the class path that `verify` gives.

The parts are chosen by package, with Surefire's default patterns for names under each. No list of classes needs
keeping, and every test is in exactly one part. Tests of real nodes get five cores in eight to themselves, two for each
JVM. That is no less than they have on a machine of two cores. `LocalCluster.freePorts` already reserved its ports
against other processes, so no test changed. Classes run in alphabetical order, which happens to start the long ones of
`backup` first.

Below 16 cores there is little to gain and less memory, so `./check` runs the same `verify` as before.

## Results

Each row is one run. The later ones shared the machine with other builds and tests, so they overstate the time.

| Run | Load average | Whole | Build | `lint` | `nodes` | `simulations` | `modules` |
|---|---|---|---|---|---|---|---|
| 0.7.0, one Maven | Idle | 1,376 s | | | | | |
| 0.7.0, `./check` | 49 | 448 s | 52 s | 375 s | 395 s | 445 s | 447 s |
| Work towards 0.8.0 in 16 modules, `./check` | 66 | 897 s | 96 s | 618 s | 583 s | 897 s | 795 s |

A part's figure is when it ended, counted from the start. The gains of the single changes were not measured apart.

The last run had a lower priority than the other work, which wanted most of the cores, and some of its tests and linters
failed. Its `modules` part was one chain of every test outside `tools`, and `ledger` alone took 271 s of it. So that
part is now two, `server` and `libraries`. The effect of that has not been measured.

Both runs of 0.7.0 used 107 minutes of CPU. Both ran the same 4,678 tests, compared by class and method, and passed all
but the 84 that both skipped. Both compiled 2,041 files with the linters, and Spotless checked as many. The processes of
`./check` held at most about 33 GB.

## What failed

- Surefire refuses any exclusion with `!` in it, even inside a regular expression. So a part is a directory to include
  and one to leave out.
- `jar:jar` made an empty jar for the parent project, which the parts would have raced to write. `skipIfEmpty` stops it.
- The linters first ran at a low priority. They are one chain on about one core, and `consensus` alone then took two
  minutes behind the simulations.
- Maven's `--fail-at-end` skips the modules that depend on a failed one. `--fail-never` runs them but exits with 0, so
  `./check` demands `BUILD SUCCESS` in each part's log.

## The modules as they are now

At 4d0b018b, `.ci/run` passed in 7 min 43 s on a nearly quiet machine, with 4,823 tests and 2,078 linted files. That was one run. Beside other work, at a load average of about 100, an earlier commit took 14 min 42 s.

## On a host that loses a third of its time

Two runs there took over 941 s and 1,727 s, and each failed tests that had passed on a quiet machine. Each failure was repeated beside four busy loops for each core or fewer.

| Test | Cause | Change |
|---|---|---|
| `Http2Test.unreadAnswersStayWithinTheMemory` | It waited for 200 requests to be served. A server whose socket is full reads no further, as it should, so those that were sent late never were | They go in one write. A second test reads every head and withholds the windows, and checks the memory after each of 200 |
| `Http2Test.eachOfManyInterleaved…`, `Http2OverTlsTest` | A slow server refuses part of a burst with 429, by its rule of admission | They send that part again, and check every answer as before |
| `NewDiskTest` | [A bug](bugs/new-disk-listens-too-soon.md) | The node is fixed |
| `HardshipTest.aNodeThatKeepsStalling…` | A node is only compared with its neighbours, and the host's load made those look stalled too | Its nodes overlook stalls under half a second. The test's own last 0.6 s |
| `HealerTest.anotherNode…` | The clock leapt while an answer was on its way, and then stood still | It waits for the answer first |
| Two of `ReplicaComparisonTest` | They took each step to succeed. One is repeated if a replica hears of its time over 50 ms late | The rig moves the clock only once a view is read |
| `ManyShardsTest.aNodeWithASmallHeap…` | No stall was seen. Its 500 batches each wait for 40 logs, and three thread dumps showed the stores' workers mostly in `fsync`. It took 121 to over 240 s | Each batch has a minute, and the whole has 20 |

Tests of real nodes took up to eight times as long in one run as in the other, and several came within a third of their limits. So `.ci/run` now runs six at once in place of ten.
The two longest classes of simulations began among the last, and were the only ones left at 941 s. That part now runs in reverse order. Neither change has been timed.

600 s is out of reach on such a host. The linters alone are a chain of 790 s there, and the classes of real nodes add up to 7,000 s on ten JVMs, after a build of 150 s.
