# A quicker CI

## The problem

`.ci/run` of 0.7.0 took 22 min 56 s on 32 idle cores and used 107 minutes of CPU, so it kept under five cores busy.
