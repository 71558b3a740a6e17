package org.payledger.consensus.core;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;

/**
 * What replicas send each other. Any may be lost, repeated, delayed or overtaken. A new field goes at the end of its
 * record, where earlier releases do not look.
 */
public sealed interface Message {
    /** The sender's term. */
    long term();

    /** What the sender knows of the members' {@link Holdings}, if it says. */
    default @Nullable List<Held> holdings() {
        return null;
    }

    /** A member has synced the log up to an index that is committed. */
    record Held(int node, long index) {}

    /** No leader has heard a voter for so long. */
    record Silent(int node, long nanos) {}

    /**
     * Entries from a leader. With none it is a heartbeat.
     *
     * @param round rises with every turn in which the leader sends, and comes back in the answer
     * @param prompt whether a read waits for the answer, which otherwise leaves when a write ends, or with the follower's next tick
     * @param synced how far the leader has synced its log. It says so only if it and the receiver, while that is sure, are a quorum
     * @param spread only release 0.8.0 sends or reads it
     * @param silences the leader's {@link Silences}, which come with its holdings
     */
    @Tag(1)
    record Append(long term, long round, boolean prompt, long commit, Position previous,
            List<Entry> entries, @Since(value = 5, ignorable = true) @Nullable List<Held> holdings,
            @Since(value = 6, ignorable = true) @Nullable Long synced,
            @Since(value = 8, ignorable = true) @Nullable Long spread,
            @Since(value = 9, ignorable = true) @Nullable List<Silent> silences) implements Message {
        public Append(long term, long round, boolean prompt, long commit, Position previous, List<Entry> entries) {
            this(term, round, prompt, commit, previous, entries, null, null, null, null);
        }
    }

    /**
     * Says that a follower has synced the leader's log up to an index, and how far it has applied it.
     *
     * @param overheard the other voters that it has lately heard from
     */
    @Tag(2)
    record Ack(long term, long round, Voice voice, long match,
            @Since(value = 5, ignorable = true) @Nullable Long applied,
            @Since(value = 6, ignorable = true) @Nullable List<Integer> overheard) implements Message {
        public Ack(long term, long round, Voice voice, long match) {
            this(term, round, voice, match, null, null);
        }
    }

    /** Says that an append did not fit, and after which index the leader should try next. */
    @Tag(3)
    record Reject(long term, long round, Voice voice, long hint) implements Message {}

    /** Takes the place of an append when the leader's log does not reach back far enough. */
    @Tag(4)
    record Offer(long term, long round, Position checkpoint) implements Message {}

    /**
     * Asks for a vote.
     *
     * @param ballot is random, and names this candidacy. A candidate that has forgotten may stand twice in a term
     * @param binding false for a pre-vote, which asks about the next term and changes nothing
     */
    @Tag(5)
    record VoteRequest(long term, long ballot, boolean binding, Position last,
            @Since(value = 5, ignorable = true) @Nullable List<Held> holdings) implements Message {}

    /** @param suspended true if the voter is {@linkplain Raft#suspend suspended} or knows of a commit that the candidate lacks, or else null */
    @Tag(6)
    record Vote(long term, long ballot, Voice voice, boolean granted,
            @Since(value = 5, ignorable = true) @Nullable List<Held> holdings,
            @Since(value = 7, ignorable = true) @Nullable Boolean suspended) implements Message {
        public Vote(long term, long ballot, Voice voice, boolean granted, @Nullable List<Held> holdings) {
            this(term, ballot, voice, granted, holdings, null);
        }
    }

    /** Tells a follower that is caught up to stand at once. */
    @Tag(7)
    record TimeoutNow(long term) implements Message {}
}
