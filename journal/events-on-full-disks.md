# Ordinary events on disks that are two thirds full

**The question.** In 0.8.0, a node that needed a checkpoint never rejoined if its disk was 63% full. Do all the ordinary events now end, with no long stop and no wrong answer, on disks as full as
the manual allows, at ten million accounts as well as at one million? The large run needs five quiet cores for an hour and a half, and our own machine has none, so we borrowed one machine of sixteen cores.
