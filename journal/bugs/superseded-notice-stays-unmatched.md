# A notice with smaller sums stayed `unmatched` after it was sent again

**Found by** the developers, models, who had listed it as a limit.

**How it showed.** A dispute's notice waited too long. Its payment then took a later one with more reinstated, so the first
added nothing when it came again, and stayed listed.

**Cause.** An exception was withdrawn only if the timeline had a notice with exactly its sums.

**Fix.** Both sums only grow, so the same fact with sums that are at least as large will do.

**Test.** `MovedNoticesTest.aNoticeThatIsSentAgainAfterOneWithLargerSumsIsWithdrawn`.

**Cost.** None.

**What is left.** An exception from before cluster version 7 has no sums. It reads the same whether the payment has all that
its notice said or less, so withdrawing it could hide money that never moved. [Most such are now withdrawn](old-notice-stays-unmatched.md).
