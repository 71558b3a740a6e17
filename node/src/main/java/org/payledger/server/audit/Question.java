package org.payledger.server.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.consensus.Origin;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.audit.findings.Finding;

/** What one node's audit asks of another's. Each says which record answers it. */
sealed interface Question {
    /** Asks for {@link Agreement.Prints} of up to {@code count} records. */
    @Tag(1)
    record Fingerprints(int shard, long first, int count) implements Question {}

    /** Starts a replica's part in a verification, unless it has begun, and asks for its {@link Inspection.Progress}. */
    @Tag(2)
    record Inspect(long job, int shard, @Since(6) @Nullable Boolean history) implements Question {}

    /** Asks for the progress of a part that has begun. */
    @Tag(3)
    record Poll(long job, int shard) implements Question {}

    /**
     * Has a replica begin to send its reservations to the shards that they name, and asks for its progress.
     *
     * @param checkers for each shard, the node whose replica takes them
     */
    @Tag(4)
    record SendReservations(long job, int shard, SlotMap slots, List<Integer> checkers) implements Question {}

    /** Delivers reservations, as the keys of their results one after another. Progress answers it. */
    @Tag(5)
    record Reservations(long job, int shard, byte[] resultKeys) implements Question {}

    /**
     * Says that every reservation has been delivered. The final progress answers it.
     *
     * @param keyHorizon the latest of all shards'
     */
    @Tag(6)
    record Conclude(long job, int shard, long keyHorizon) implements Question {}

    /** Asks the node that runs a verification for a {@link VerifyRoutes.Lookup}. */
    @Tag(7)
    record Report(long job) implements Question {}

    /** Has a replica keep a view as of a time that is about to come. {@link Held} answers it. */
    @Tag(8)
    record Hold(int shard, long time) implements Question {}

    /** Asks for a {@link RowRange.Summary} of a held view. */
    @Tag(9)
    record Rows(int shard, long time, RowRange range, boolean countExpired, boolean eachRow) implements Question {}

    /** Ends a {@link Hold}, and is answered like it. */
    @Tag(10)
    record Release(int shard, long time) implements Question {}

    /** Has a replica begin to compare the rows of all replicas but the absent nodes', and asks for its progress. */
    @Tag(11)
    record CompareRows(long job, int shard, List<Integer> absent) implements Question {}

    /** Says that everything was checked, so that older findings which were not repeated go. Progress answers it. */
    @Tag(12)
    record Settle(long job, int shard) implements Question {}

    /**
     * Asks whether a replica is fit to rebuild another from: it has no findings, and the same journal as some others.
     * {@link Done} answers it.
     *
     * @param inspected whether it has just been inspected in full; otherwise it must have completed a scrub
     */
    @Tag(13)
    record Vouch(int shard, List<Integer> others, boolean inspected) implements Question {}

    /** Stops a replica whose rows, as of a held view's time, were not the majority's. {@link Done} answers it. */
    @Tag(14)
    record Rebuild(int shard, long time) implements Question {}

    /** Tells a replica of a finding against it that only another node can establish. {@link Done} answers it. */
    @Tag(15)
    record Blame(Finding finding) implements Question {}

    /** Tells a copy that all replicas have been found to have the same rows. {@link Done} answers it. */
    @Tag(16)
    record Matched(int shard, Origin copy) implements Question {}

    /** Has a replica begin to send its results to the checkers that their keys pick, and asks for its progress. */
    @Tag(17)
    @Since(6)
    record SendResults(long job, int shard, List<Integer> checkers) implements Question {}

    /** Delivers parcels of {@link RepeatedKeys}. Progress answers it. */
    @Tag(18)
    @Since(6)
    record Results(long job, int shard, byte[] parcels) implements Question {}

    /** Says that every result has been delivered, so that a replica begins to compare its share. Progress answers it. */
    @Tag(19)
    @Since(6)
    record CompareResults(long job, int shard, long keyHorizon, List<Integer> checkers) implements Question {}

    /** Tells a shard of a transaction whose key has made a later one. Progress answers it. */
    @Tag(20)
    @Since(6)
    record Repeated(long job, int shard, long position) implements Question {}

    record Done(boolean agreed) {}

    /** @param inTime false if the replica had already passed the time */
    record Held(boolean inTime, @Since(value = 5, ignorable = true) @Nullable Origin origin) {}
}
