# The jars took the store's file descriptors

Callers may use half of a node's descriptors, and the rest were meant for its store and peers. But each jar keeps one open too. With a limit of 400, seven new jars left the store too few,
so a crowd of bad callers halted a replica (`HardshipTest.paysAndFlushesBesideMoreBadCallersThanItHasDescriptors`). That test had failed now and then before, and we had put it down to load.
The shares are now of what the jars leave.
