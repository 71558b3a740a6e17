package org.payledger.ledger.shard.keys;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.flat.KeyedCommand;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The slots that lack reservations which are still in their retention, since they moved to a shard whose horizon had passed them.
 * Only its {@linkplain KeyUses use} is left of such a key, so no key that has one is new until that retention has ended.
 * Only a horizon from before cluster version 6 can have done that.
 */
public final class PassedReservations {
    private record Range(int from, int to) {}

    /** @param slots those whose reservations from before that time may be missing */
    private record Stored(long before, List<Range> slots) {}

    private final Rows<Stored> register;
    private final LedgerRules rules;
    private final Header header;
    private final KeyUses uses;
    private final BitSet slots = new BitSet();
    private long before;

    public PassedReservations(Store store, LedgerRules rules, Header header, KeyUses uses) {
        register = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.rules = rules;
        this.header = header;
        this.uses = uses;
        Stored stored = Objects.requireNonNullElse(register.get(RowKeys.PASSED_RESERVATIONS), new Stored(0, List.of()));
        before = stored.before;
        stored.slots.forEach(range -> slots.set(range.from, range.to));
    }

    /** Notes that a move's reservations from before a time are missing. Its source's gaps must have been taken. */
    public void note(Move move, long time) {
        if (!header.follows(RuleVersion.V0_5) || !isRetained(time)) return;
        if (!isRetained(before)) slots.clear();
        before = Math.max(before, time);
        slots.set(move.from(), move.to());
        register.put(RowKeys.PASSED_RESERVATIONS, new Stored(before, ranges()));
    }

    private List<Range> ranges() {
        return IntStream
                .iterate(slots.nextSetBit(0), from -> from >= 0, from -> slots.nextSetBit(slots.nextClearBit(from)))
                .mapToObj(from -> new Range(from, slots.nextClearBit(from))).toList();
    }

    /** What the target of a move must note in its turn. */
    public Optional<Parcel> parcel(Move move) {
        return slots.get(move.from(), move.to()).isEmpty() || !isRetained(before)
                ? Optional.empty()
                : Optional.of(new Parcel.OfPassedReservations(before));
    }

    /** Whether a key that has no reservation may be one of these. */
    public boolean mayInclude(KeyedCommand command) {
        return slots.get(command.slot) && mayInclude(command.key());
    }

    /** No use is packed within its retention. */
    public boolean mayInclude(KeyHash key) {
        return slots.get(key.slot()) && isRetained(before) && uses.hasEnded(key, null);
    }

    /** The retention counts from the result, which may be a window later than the reservation. */
    private boolean isRetained(long reservationTime) {
        return reservationTime > 0
                && header.ageing.leastSince(reservationTime, header.clock) < rules.keyLifeMicros()
                        - rules.windowMicros();
    }
}
