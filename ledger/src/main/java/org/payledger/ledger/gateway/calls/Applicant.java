package org.payledger.ledger.gateway.calls;

/** A request that has yet to take its first step, and asks its shards for room. See {@link ShardPort#admit}. */
public interface Applicant {
    /** The room that an admitted request holds. Only the first call counts. */
    interface Ticket {
        /** For a port that counts nothing. */
        Ticket FREE = _ -> {};

        /** @param answered false if the request has failed, so that its retry is to be expected */
        void giveBack(boolean answered);
    }

    /** A hash that is the same for each attempt at the request. */
    long identity();

    /** Takes the first step, after a wait. */
    void begin(Ticket ticket);

    /** It has found no room, and has had no effect. */
    void fail(Throwable failure);
}
