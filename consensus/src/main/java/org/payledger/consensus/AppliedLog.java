package org.payledger.consensus;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The part of a replica's log that it has applied, for whoever keeps a copy outside the group. See {@link Replica} for threads. */
public interface AppliedLog {
    /** How a replica's log stands to one that was committed up to a mark. */
    enum Relation {
        /** It has a leader, who brings it up to date. */
        LED,
        HOLDS,
        /** It would {@link #adopt} the state as of the mark. */
        LACKS,
        /** It could adopt that state too, but another group may have been forced on the strength of its own lineage. */
        PLEDGED,
        /** Its lineage was forced as often or more, and at a later date. */
        OVERRULES,
        /** It has another history, which it does not give up by itself. */
        DIFFERS
    }

    /** Where it ends. Only a task of {@link Replica#readLocal} may ask, whose state is then that as of the mark. */
    LogMark end();

    /** Runs a task on the loop with the state as of {@link #end}, however far behind that is. Empty if there is no such state. */
    <T> CompletableFuture<Optional<T>> atEnd(Function<LogMark, T> task);

    /**
     * Reads the entries that follow one, as far as they are on this replica's disk. The result is empty if the log no longer
     * reaches back that far. It fails if the replica is in another lineage by now, or has another entry in that place.
     *
     * @param upTo a mark that {@link #end} has given
     * @param bytes about the most to read, but for one entry that is larger
     */
    CompletableFuture<Optional<List<LogEntry>>> read(long afterIndex, long afterHash, LogMark upTo, int bytes);

    /**
     * On the loop: the data of the entries that follow the applied ones, and that the replica does not know to be committed. Some may
     * have been acknowledged. There are none while it does not run, or has committed entries to apply.
     */
    CompletableFuture<List<ByteBuffer>> uncommitted();

    /** The mark's term is not used. It fails while the replica has files that are not open. */
    CompletableFuture<Relation> relationTo(LogMark mark);

    /** The replica's lineage, which is the first until its files are open. Any thread may ask. */
    Arbiter.History history();

    /** Whether the replica runs in a lineage, and its log is known not to have an entry of it. */
    CompletableFuture<Boolean> lacks(Arbiter.History history, long index, long hash);

    /** Whether the replica runs in a lineage, and its log no longer reaches back to an entry. */
    CompletableFuture<Boolean> hasDropped(Arbiter.History history, long index);

    /**
     * If the log has dropped an entry of a lineage, the first entry that it knows of that one's term. The mark has no members. Disks
     * that go back lead to an election, so that is where two histories differ.
     */
    CompletableFuture<Optional<LogMark>> termStartOfDropped(Arbiter.History history, long index);

    /** The first entry of an entry's term, if the replica has had both and the one before. The mark has no members. */
    CompletableFuture<Optional<LogMark>> termStartOf(Arbiter.History history, long index);

    /** If the replica is in a lineage, it stops leading, and does not stand again before its {@link Arbiter} agrees. */
    void suspend(Arbiter.History history);

    /** The last entry that the replica knows to be committed, if it runs. The mark has no members. */
    CompletableFuture<Optional<LogMark>> lastCommitted();

    /** Where it ends, if the replica's log goes on beyond a forced quorum. */
    CompletableFuture<Optional<LogMark>> endIfForced();

    /**
     * Has the replica go on from a state that was rebuilt from a copy of the log, as it would from a leader's checkpoint. That
     * gains it no trust, so one whose disk was empty counts for no majority. It does nothing unless it is behind the mark.
     *
     * @param checkpoint the state as of the mark, as {@link StateMachine#checkpoint} would write it. Its files are linked
     * @return whether it took the state
     */
    CompletableFuture<Boolean> adopt(LogMark mark, Path checkpoint);

    /**
     * Has a replica with no leader set its files aside, and go on from an earlier state of its lineage as {@link #adopt} does.
     *
     * @return whether it took the state
     */
    CompletableFuture<Boolean> goBackTo(LogMark mark, Path checkpoint);

    /** Whether the replica's files are damaged, and no peer is about to rebuild it. One that follows leaves the repair to its leader. */
    CompletableFuture<Boolean> needsMending();

    /**
     * Replaces a damaged replica's checkpoint, as {@link #adopt} does. The replica keeps its log and its vote, and applies the
     * entries after the mark again. It fails, and changes nothing, unless the log holds the mark's entry.
     *
     * @return false if the replica no longer needs it
     */
    CompletableFuture<Boolean> mend(LogMark mark, Path checkpoint);
}
