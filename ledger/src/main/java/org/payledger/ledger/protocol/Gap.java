package org.payledger.ledger.protocol;

/**
 * A stretch of ledger time that a shard did not see pass, and so does not count towards any key's retention.
 *
 * @param jump whether it is known not to have passed, since the same leader ran throughout; otherwise the shard may
 *        have been down
 */
public record Gap(long from, long to, boolean jump) {
    public long length() {
        return to - from;
    }
}
