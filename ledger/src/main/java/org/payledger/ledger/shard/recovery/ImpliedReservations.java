package org.payledger.ledger.shard.recovery;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Fingerprints;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.GuessedTags;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.payments.Payments;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Table;

/** Rebuilds from this shard's results the reservations that led to them, for a shard that may have lost those. */
public final class ImpliedReservations {
    private static final int RESULTS_PER_PAGE = 1000;
    private static final long RECORDS_PER_PAGE = 1 << 20;

    private final OwnedSlots ownedSlots;
    private final Journal journal;
    private final KeyBook keys;
    private final Fences fences;
    private final MessageDigest sha256 = Hashes.sha256();

    public ImpliedReservations(OwnedSlots ownedSlots, Journal journal, KeyBook keys, Fences fences) {
        this.ownedSlots = ownedSlots;
        this.journal = journal;
        this.keys = keys;
        this.fences = fences;
    }

    public Reply page(Query.ImpliedReservations query) {
        if (query.doubt().slots().ranges().stream().noneMatch(range -> range.shard() == query.doubt().shard())) {
            return new Reply.Parcels(List.of(), RowKeys.FIRST);
        }
        // A forgotten result may still be in the store, and its reservation must not displace that of the key's next use.
        long after = Math.max(fences.searchAfter(query.doubt()), keys.horizon() - 1);
        if (query.doubt().forcedQuorums() == Doubt.OWN_TAGS) return tagged(query.cursor());
        if (query.cursor().length > 0 && query.cursor().length != RowKeys.RESULT_BYTES) {
            return postedAtOnce(query, after);
        }
        byte[] from = resultsFrom(query.cursor(), after);
        Rows.Page<KeyResult> page = keys.results.page(from, key -> reservationTimeOf(key) <= query.until(),
                RESULTS_PER_PAGE);
        List<Parcel> reservations = new ArrayList<>();
        long firstWithPrefix = Long.MAX_VALUE;
        for (Rows.Row<KeyResult> row : page.rows()) {
            Digest key = RowKeys.digestOf(row.key());
            long time = reservationTimeOf(row.key());
            if (row.value() instanceof KeyResult.Refused(_, KeyResult.Origin origin)) {
                if (origin != null && query.doubt().covers(origin.slot())) {
                    reservations.add(new Parcel.OfReservation(new KeyHash(origin.slot(), key),
                            new KeyReservation(origin.fingerprint(), ownedSlots.shard, time)));
                }
                continue;
            }
            if (keys.forgotten(time) && journal.isArchived(row.value().position())) continue;
            long position = row.value().position();
            int slot = row.value() instanceof KeyResult.Tagged tagged ? tagged.slot() : KeyHash.untaggedSlot(key);
            if (position > firstWithPrefix && !query.doubt().covers(slot)) continue;
            Recorded recorded = journal.read(position);
            if (!GuessedTags.arePossibleFor(recorded)) firstWithPrefix = Math.min(firstWithPrefix, position);
            if (query.doubt().forcedQuorums() == Doubt.OWN_RESULTS) {
                long prefix = recorded.transaction().keyPrefix();
                int told = prefix == KeyHash.NO_PREFIX ? slot : KeyHash.slotOf(prefix);
                if (query.doubt().covers(told)) reservations.add(reservationOf(row, told, recorded));
                continue;
            }
            // The forced shard has the reservations that came before its own results, and learns their tags from them.
            IntStream tags = position < firstWithPrefix && query.doubt().shard() != ownedSlots.shard
                    ? GuessedTags.slotsOf(recorded)
                    : IntStream.empty();
            boolean mayHaveAnyTag = position < firstWithPrefix && row.value() instanceof KeyResult.Posted
                    && query.doubt().id() != null;
            IntStream.concat(IntStream.concat(IntStream.of(slot), tags).distinct().filter(query.doubt()::covers),
                    mayHaveAnyTag ? IntStream.of(KeyHash.UNKNOWN_SLOT) : IntStream.empty())
                    .forEach(each -> reservations.add(reservationOf(row, each, recorded)));
        }
        return new Reply.Parcels(reservations, page.next().length > 0 ? page.next() : RowKeys.slot(0));
    }

    private Parcel reservationOf(Rows.Row<KeyResult> result, int slot, Recorded recorded) {
        Digest key = RowKeys.digestOf(result.key());
        long time = reservationTimeOf(result.key());
        return new Parcel.OfReservation(new KeyHash(slot, key),
                new KeyReservation(fingerprintOf(result.value(), recorded, key), ownedSlots.shard, time));
    }

    /** After the results come the reservations that are their own results, in slots that this shard once owned. */
    private Reply postedAtOnce(Query.ImpliedReservations query, long after) {
        Doubt doubt = query.doubt();
        int slot = RowKeys.slotOf(query.cursor());
        int first = slot;
        while (first < SlotMap.SLOTS && !doubt.covers(first)) {
            first = doubt.slots().endOfRange(first);
        }
        List<Parcel> reservations = new ArrayList<>();
        if (first == SlotMap.SLOTS) return new Reply.Parcels(reservations, RowKeys.FIRST);
        boolean skipsOld = Boolean.TRUE.equals(query.skipsOld());
        int end = Math.min(doubt.slots().endOfRange(first), first + (skipsOld ? slotsPerPage() : SlotMap.SLOTS));
        byte[] from = first == slot ? query.cursor() : RowKeys.slot(first);
        Rows.Page<ReservationRow> page = skipsOld
                ? reservationsAfter(after, from, end)
                : keys.live.page(from, each -> each < end);
        for (Rows.Row<ReservationRow> row : page.rows()) {
            KeyReservation reservation = row.value().reservation();
            KeyHash key = RowKeys.keyOf(row.key());
            if (reservation.time() <= after || reservation.time() > query.until()) continue;
            if (row.value().position() != 0 || (doubt.forcedQuorums() == Doubt.OWN_RESULTS
                    && reservation.shard() == ownedSlots.shard && keys.result(key, reservation.time()) != null)) {
                reservations.add(new Parcel.OfReservation(key, reservation));
            }
        }
        return new Reply.Parcels(reservations, page.next().length > 0 ? page.next() : RowKeys.slot(end));
    }

    /** A reservation that is its own result was put at its own time. Only such rows count, since replicas pass over different ones of the rest. */
    private Rows.Page<ReservationRow> reservationsAfter(long after, byte[] from, int endSlot) {
        List<Rows.Row<ReservationRow>> rows = new ArrayList<>();
        byte[][] next = {RowKeys.FIRST};
        keys.reservations.store().scanSince(Table.CLAIMS, from, after, (key, value) -> {
            if (RowKeys.slotOf(key) >= endSlot) return false;
            ReservationRow row = ReservationRow.CODEC.decode(value);
            if (row.position() == 0 || row.reservation().time() <= after) return true;
            if (rows.size() < RESULTS_PER_PAGE) return rows.add(new Rows.Row<>(key, row));
            next[0] = key;
            return false;
        });
        return new Rows.Page<>(rows, next[0]);
    }

    /** Bounds a page's work even if the store can pass over nothing. */
    private int slotsPerPage() {
        return Math.clamp(SlotMap.SLOTS * RECORDS_PER_PAGE / (journal.lastPosition() + 1), 1, SlotMap.SLOTS);
    }

    /** Where a page of the results after a time begins. The keys' horizon may have overtaken the cursor since the last page. */
    static byte[] resultsFrom(byte[] cursor, long after) {
        byte[] first = RowKeys.result(after + 1, new Digest(0, 0));
        return Arrays.compareUnsigned(cursor, first) > 0 ? cursor : first;
    }

    /** A result does not keep a slot that was this shard's. Its reservation is then among this shard's rows, even if the slot has left. */
    private Reply tagged(byte[] cursor) {
        Rows.Page<ReservationRow> page = keys.live.page(cursor, slot -> slot < SlotMap.SLOTS);
        List<Parcel> reservations = new ArrayList<>();
        for (Rows.Row<ReservationRow> row : page.rows()) {
            KeyHash key = RowKeys.keyOf(row.key());
            if (key.slot() != KeyHash.untaggedSlot(key.digest()))
                reservations.add(new Parcel.OfReservation(key, row.value().reservation()));
        }
        return new Reply.Parcels(reservations, page.next());
    }

    private Digest fingerprintOf(KeyResult result, Recorded recorded, Digest key) {
        Digest kept = result instanceof KeyResult.Tagged tagged ? tagged.fingerprint() : null;
        return kept != null ? kept : Fingerprints.of(sha256, operationOf(recorded, key));
    }

    private static Operation operationOf(Recorded recorded, Digest key) {
        List<Entry> entries = recorded.entries();
        return switch (recorded.cause()) {
            case Cause.Payment payment -> {
                PaymentTerms paid = PaymentTerms.of(recorded);
                yield payment.hold() == null
                        ? paid.operation(payment.metadata())
                        : new Operation.Capture(recorded.resolve(payment.hold()), paid.amount(), paid.fee(),
                                Objects.requireNonNullElse(payment.asked(), payment.metadata()),
                                paid.itemized() ? paid.splits() : null, paid.flags());
            }
            case Cause.Transfer(var metadata, IfShort ifShort, Long upTo) ->
                new Operation.Transfer(entries.getFirst().account(),
                        entries.getLast().account(), upTo != null ? upTo : entries.getLast().amount(),
                        entries.getLast().currency(), metadata, ifShort);
            case Cause.Legs(var metadata) -> new Operation.Legs(
                    entries.stream().map(entry -> new Leg(entry.account(), entry.currency(), entry.amount())).toList(),
                    metadata);
            case Cause.Hold hold -> new Operation.Hold(hold.customer(), hold.merchant(), hold.amount(), hold.currency(),
                    (hold.expires() - recorded.time()) / 1_000_000, hold.metadata(), hold.processor());
            case Cause.HoldEnd end -> new Operation.Release(recorded.resolve(end.hold()));
            case Cause.Refund(var payment, String id, long amount, var metadata, _, IfShort ifShort, String merchant, _) ->
                new Operation.Refund(
                        recorded.resolve(payment), id.startsWith(Payments.madeUpPrefix(key)) ? "" : id, amount,
                        metadata, ifShort, merchant);
            case Cause.Reversal reversal ->
                new Operation.Reversal(recorded.resolve(reversal.reverses()), reversal.metadata(), reversal.ifShort());
            case Cause.Update update -> update.terms() == null
                    ? new Operation.Update(update.account(), update.status(), update.metadata())
                    : new Operation.SetTerms(update.account(), update.terms(), update.metadata());
            case Cause.Administration _,Cause.Creation _,Cause.Opening _,Cause.Notification _,Cause.Reported _,Cause.Shortfall _,Cause.Repayment _,Cause.Seal _ ->
                throw new IllegalStateException("no key leads to " + recorded);
        };
    }

    static long reservationTimeOf(byte[] resultKey) {
        return ByteBuffer.wrap(resultKey).getLong();
    }
}
