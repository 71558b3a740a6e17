package org.payledger.ledger.shard.moves;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.ledger.protocol.Handover;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** The rows that name {@link Milestones}, from cluster version 6. They never expire. Arrivals are in the {@link MoveLog}. */
public final class MilestoneBook {
    private record Forcings(List<Forcing> all) {}

    private final Rows<Forcings> forcings;
    private final Rows<Handover> handovers;
    private final Rows<Move> ending;
    private final Header header;
    private final int shard;
    private int shardsForced;
    private long entry;
    private boolean passedOne;

    public MilestoneBook(int shard, Store store, Header header) {
        this.shard = shard;
        forcings = new Rows<>(store, Table.REGISTERS, Forcings.class);
        handovers = new Rows<>(store, Table.REGISTERS, Handover.class);
        ending = new Rows<>(store, Table.REGISTERS, Move.class);
        this.header = header;
        shardsForced = shardsIn(forcings());
    }

    /** Prepares a backup's rows for a ledger in which the shards from a number on start empty, and so were never forced. */
    public static void forgetForcingsFrom(int shard, Store store) {
        Rows<Forcings> rows = new Rows<>(store, Table.REGISTERS, Forcings.class);
        Forcings known = rows.get(RowKeys.FORCINGS);
        if (known == null) return;
        rows.put(RowKeys.FORCINGS, new Forcings(known.all.stream().filter(each -> each.shard() < shard).toList()));
    }

    /** Ledger time alone would not tell two leaders' entries apart, since it ignores a date that is behind it. */
    public void beginEntry(long dateMicros, @Nullable Stopwatch stopwatch) {
        long leader = stopwatch == null ? 0 : Hashes.mix(Hashes.mix(stopwatch.run()) + stopwatch.micros());
        entry = Hashes.mix(Hashes.mix(leader + dateMicros) + header.clock);
    }

    /** The name of the present log entry. */
    public long entry() {
        return entry;
    }

    public List<Forcing> forcings() {
        return Objects.requireNonNullElse(forcings.get(RowKeys.FORCINGS), new Forcings(List.of())).all;
    }

    /** One more than the highest shard that it knows to have been forced, or 0. */
    public int shardsForced() {
        return shardsForced;
    }

    /** The present entry is the first of cluster version 6 after a forced quorum. */
    public void force() {
        add(List.of(new Forcing(shard, entry, false)));
    }

    /**
     * A copy may answer under a force request and never be forced, so the shard takes such force requests for its own. It never takes an entry
     * that it did not log, or a deposed leader could pass for a later survivor.
     */
    public Reply note(List<Forcing> told) {
        return add(told.stream().filter(forcing -> forcing.shard() != shard || forcing.isForceRequest()).toList());
    }

    private Reply add(List<Forcing> told) {
        if (!header.follows(RuleVersion.V0_6)) return Reply.LATER;
        List<Forcing> known = forcings();
        List<Forcing> all = Stream.concat(known.stream(), told.stream()).distinct().toList();
        if (all.size() > known.size()) forcings.put(RowKeys.FORCINGS, new Forcings(all));
        shardsForced = shardsIn(all);
        return Reply.OK;
    }

    private static int shardsIn(List<Forcing> forcings) {
        return forcings.stream().mapToInt(forcing -> forcing.shard() + 1).max().orElse(0);
    }

    List<Handover> handovers() {
        return handovers.all(RowKeys.HANDOVERS);
    }

    @Nullable
    Long handoverOf(Move move) {
        Handover handover = header.follows(RuleVersion.V0_6) ? handovers.get(keyOf(move)) : null;
        return handover == null ? null : handover.entry();
    }

    /** The present entry hands the slots over. */
    void handOver(Move move) {
        if (!header.follows(RuleVersion.V0_6)) return;
        remember(new Handover(move, entry));
        passedOne = true;
    }

    void remember(Handover handover) {
        handovers.put(keyOf(handover.move()), handover);
    }

    void arrive() {
        passedOne = true;
    }

    /** The source has heard of the arrival, and may take many entries to end the move. */
    void beginToEnd(Move move) {
        if (header.follows(RuleVersion.V0_6)) ending.put(RowKeys.ENDING, move);
    }

    boolean isEnding(@Nullable Move leaving) {
        return leaving != null && leaving.equals(ending.get(RowKeys.ENDING));
    }

    /** See {@code Shard.takeMilestone}. */
    public boolean takePassed() {
        boolean taken = passedOne;
        passedOne = false;
        return taken;
    }

    static byte[] keyOf(Move move) {
        return MoveLog.key(RowKeys.HANDOVERS, move);
    }
}
