package org.payledger.ledger.protocol;

/** A stretch of ledger time that a shard did not see pass, since it was down or the clocks jumped. It ages no key. */
public record Gap(long from, long to) {
    public long length() {
        return to - from;
    }
}
