package org.payledger.server.host.verification;

/**
 * What a follower says when its leader has an answer to give.
 *
 * @param time the follower's ledger time when it formed this. For queries it may be later than was asked for
 * @param digest its state's, if it was asked about an entry
 * @param replies a hash of the replies that it would have given
 */
public record Opinion(Kind kind, long time, long digest, long replies) {
    public static final Opinion ABSTAINS = new Opinion(Kind.ABSTAINS, 0, 0, 0);
    public static final Opinion NONE = new Opinion(Kind.NONE, 0, 0, 0);

    enum Kind {
        GIVEN,
        /** It runs, but waiting would not help: its files are damaged, or its release answers in other words. */
        ABSTAINS,
        /** It is away, behind or too busy. */
        NONE
    }

    /**
     * Asks for an opinion.
     *
     * @param release the newest cluster version that the leader supports
     * @param time the ledger time at the end of an entry
     * @param queries a frame to answer after that entry, or no bytes to ask about the entry itself
     */
    public record Question(int release, long time, byte[] queries) {
        public boolean isOfEntry() {
            return queries.length == 0;
        }
    }

    public static Opinion given(long time, long digest, long replies) {
        return new Opinion(Kind.GIVEN, time, digest, replies);
    }

    boolean isLike(Opinion other) {
        return digest == other.digest && replies == other.replies;
    }
}
