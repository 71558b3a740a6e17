package org.payledger.ledger.shard.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * A node may hold what it learned from a lost log entry, and pass it on at any time. So each shard puts up a <b>fence</b>
 * before a loss is mended. The mending sees all that such knowledge did before, and the fence stops it afterwards.
 *
 * <p>A fence changes the shard's <b>password</b>, and a gateway must have known the present one before it began to learn
 * what it passes on. That holds whatever the clocks say. The log entries of cluster version 4 have no passwords.
 */
public final class Fences {
    /** In a growth that is several seconds' worth, which is far longer than a request needs. */
    private static final int MOST_ARRIVALS = 32;

    private record Fence(Doubt doubt, long until) {}

    /** It outdates only what was learned of the accounts in its slots. Otherwise a growth would starve a new shard's other requests. */
    private record Arrival(int from, int to, long time) {
        boolean brought(String account) {
            int slot = SlotMap.slotOf(account);
            return slot >= from && slot < to;
        }
    }

    /**
     * @param latest the time of the latest fence, or of the latest arrival of slots that is not listed, whose source may have had one
     * @param everyReservationBefore earlier reservations are fenced whatever their slot
     * @param password null while no forced quorum has touched the shard
     * @param arrivals those since {@code latest}, in order, or null if there are none
     */
    private record Stored(List<Fence> all, long latest, long everyReservationBefore,
            @Since(5) @Nullable Long password, @Since(9) @Nullable List<Arrival> arrivals) {}

    private final Rows<Stored> rows;
    private final Header header;
    private final KeyBook keys;
    private Stored state;
    /** Since when the present frame's sender has known the password, by its own clock. */
    private long knownSince;

    public Fences(Store store, Header header, KeyBook keys) {
        rows = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.header = header;
        this.keys = keys;
        state = read(rows);
    }

    /** Whether the shard that a store belongs to has itself been forced, under cluster version 4 or later. */
    static boolean wasForced(Store store) {
        return read(new Rows<>(store, Table.REGISTERS, Stored.class)).everyReservationBefore > 0;
    }

    static boolean existIn(StoreReader view) {
        byte[] row = view.get(Table.REGISTERS, RowKeys.FENCES);
        return row != null && !Codec.of(Stored.class).decode(row).all.isEmpty();
    }

    private static Stored read(Rows<Stored> rows) {
        return Objects.requireNonNullElse(rows.get(RowKeys.FENCES), new Stored(List.of(), 0, 0, null, null));
    }

    public @Nullable Long password() {
        return state.password;
    }

    List<Doubt> doubts() {
        return state.all.stream().map(Fence::doubt).toList();
    }

    /** What the fences, and the shard's own doubt, tell of forced quorums. */
    Milestones.Older testimony(@Nullable Long oldLossMicros, int forcedQuorums, @Nullable Doubt open) {
        Stream<Fence> all = Stream.concat(state.all.stream(),
                Stream.ofNullable(open).map(doubt -> new Fence(doubt, header.clock)));
        return new Milestones.Older(header.follows(RuleVersion.V0_6), oldLossMicros, forcedQuorums,
                state.everyReservationBefore,
                all.map(fence -> new Milestones.Fence(fence.doubt.shard(), fence.doubt.forcedQuorums(),
                        fence.doubt.after(), fence.doubt.id(), keys.forgotten(fence.until))).toList(),
                List.of(), false, 0);
    }

    /** Gives a password to the fences that were put up before there were any. */
    public void beginEntry() {
        if (state.password == null && !state.all.isEmpty()) changePassword(0);
    }

    public void beginFrame() {
        knownSince = state.password == null ? 0 : Long.MAX_VALUE;
    }

    public Reply pass(Command.Pass pass) {
        if (state.password != null && state.password == pass.password()) knownSince = pass.since();
        return Reply.OK;
    }

    /** Whether the frame lacks the password. If it has it, its sender holds back what it learned too early. */
    public boolean barsFrame() {
        return knownSince == Long.MAX_VALUE;
    }

    /** Whether a fence has gone up, or an account's home may have arrived, after a time. The empty name is no account's. */
    boolean hasChangedAfter(long time, String account) {
        if (time < state.latest) return true;
        return time < latestChange() && !account.isEmpty()
                && arrivals().stream().anyMatch(arrival -> time < arrival.time && arrival.brought(account));
    }

    private long latestChange() {
        return state.arrivals == null ? state.latest : state.arrivals.getLast().time;
    }

    /** Whether what a node learned for a command may be from a lost log entry. */
    public boolean isOutdated(Command.Dated dated) {
        return switch (dated.command()) {
            case Command.Open(Evidence.Opening opening) -> isOutdated(dated.since(), opening.account());
            case Command.Gather gather -> isOutdated(dated.since(), gather.account());
            case Command.GatherSales gather -> isOutdated(dated.since(), gather.account());
            default -> dated.since() < latestChange() || dated.since() < knownSince;
        };
    }

    /** The same for a command's evidence. */
    public boolean isOutdated(List<Evidence> evidence) {
        if (evidence.isEmpty() || !(evidence.getFirst() instanceof Evidence.Dated(long since))) return false;
        for (Evidence item : evidence) {
            if (isOutdated(since, item.account())) return true;
        }
        return false;
    }

    /** The same for a command that itself tells of an account. */
    public boolean isOutdated(List<Evidence> evidence, String account) {
        return isOutdated(evidence) || (!evidence.isEmpty() && evidence.getFirst() instanceof Evidence.Dated(long since)
                && isOutdated(since, account));
    }

    private boolean isOutdated(long since, String account) {
        return since < knownSince || hasChangedAfter(since, account);
    }

    private List<Arrival> arrivals() {
        return Objects.requireNonNullElse(state.arrivals, List.of());
    }

    /** The reply to what is barred or outdated. */
    public Reply refusal() {
        return state.password == null ? Reply.OUTDATED : new Reply.Barred(state.password);
    }

    /** A fence that is put up again keeps its password, or a long mending would starve every other request. */
    public Reply putUp(Doubt doubt) {
        boolean isNew = state.all.stream().noneMatch(fence -> fence.doubt.equals(doubt));
        save(Stream.concat(
                state.all.stream().filter(fence -> !fence.doubt.equals(doubt) && !keys.forgotten(fence.until)),
                Stream.of(new Fence(doubt, header.clock))).toList(), state.everyReservationBefore);
        if (isNew) changePassword(0);
        return Reply.OK;
    }

    /** What was on its way to a home follows it here, past the fences of its source. */
    void slotsArrived(Move move, Reply.Doubting source) {
        if (header.follows(RuleVersion.V0_9) && state.password == null && source.password() == null) {
            List<Arrival> arrivals = new ArrayList<>(arrivals());
            arrivals.add(new Arrival(move.from(), move.to(), header.clock));
            long latest = arrivals.size() > MOST_ARRIVALS ? arrivals.removeFirst().time : state.latest;
            save(new Stored(state.all, latest, state.everyReservationBefore, null, arrivals));
            return;
        }
        save(state.all, state.everyReservationBefore);
        if (source.password() != null) changePassword(source.password());
    }

    /** This shard's own loss may have taken the fences of others, which will not put them up again. */
    public void fenceEveryReservation() {
        if (header.follows(RuleVersion.V0_4)) save(state.all, header.clock);
    }

    /** @param salt sets the password apart from those of another lineage, which may have had the same state and time */
    void changePassword(long salt) {
        if (!header.follows(RuleVersion.V0_5)) return;
        long old = state.password == null ? 0 : state.password;
        save(new Stored(state.all, state.latest, state.everyReservationBefore,
                Hashes.mix(Hashes.mix(old + salt) + header.clock), state.arrivals));
        beginFrame();
    }

    /** Whether the reservation may have been lost, and the key reserved again. */
    boolean stops(int slot, long reservationTime) {
        if (reservationTime < state.everyReservationBefore) return true;
        for (int i = 0; i < state.all.size(); i++) {
            Fence fence = state.all.get(i);
            if (reservationTime <= fence.until && fence.doubt.covers(slot, reservationTime)) return true;
        }
        return false;
    }

    /** Whether this shard had yet to recover its reservations from a forced quorum of its own at a time. */
    boolean wasForcedAfter(long time) {
        return time <= state.everyReservationBefore;
    }

    /** Whether another shard has put up a fence here after more forced quorums than these. */
    boolean hasBeenForcedSince(int shard, int forcedQuorums) {
        return state.all.stream()
                .anyMatch(fence -> fence.doubt.shard() == shard && fence.doubt.forcedQuorums() > forcedQuorums);
    }

    /** Where the search for a doubt's reservations starts. A rival survivor may have parted from the shard's log earlier. */
    long searchAfter(Doubt doubt) {
        return doubts().stream()
                .filter(rival -> rival.shard() == doubt.shard() && rival.forcedQuorums() >= doubt.forcedQuorums())
                .mapToLong(Doubt::after).reduce(doubt.after(), Math::min);
    }

    private void save(List<Fence> all, long everyReservationBefore) {
        save(new Stored(all, header.clock, everyReservationBefore, state.password, null));
    }

    private void save(Stored next) {
        state = next;
        rows.put(RowKeys.FENCES, next);
    }
}
