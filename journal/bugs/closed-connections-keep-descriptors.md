# A crowd of callers could use up a node's file descriptors

**Found by** `HardshipTest.paysAndFlushesBesideMoreBadCallersThanItHasDescriptors`, which failed now and then.

**How it showed.** A node with 400 descriptors, of which connections may take 213, logged "Too many open files" and accepted nobody for a second. A store that had opened a file
just then would have halted its replica.

**Cause.** The acceptor counted a connection as gone when its loop closed it. But the JDK keeps the descriptor of a closed channel until its selector next polls. Over the limit,
each new connection makes a loop close another, which let the acceptor hand that loop one more. So a loop could go on closing without polling, and nothing bounded the descriptors.

**Fix.** The acceptor counts descriptors apart from open connections, and takes one as free only when its channel has left the selector.

With bursts of 900 callers against a node that holds 63 descriptors at rest, the peak in three runs was 312 to 337 before. It is now 276 each time, which is the bound.

**Test.** `AcceptorTest`.

**Cost.** One timer for each connection that closes. At the limit, a caller waits about a millisecond longer in the kernel's backlog.
