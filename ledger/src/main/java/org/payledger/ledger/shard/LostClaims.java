package org.payledger.ledger.shard;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Fingerprints;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Aid;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * A forced quorum may lose a claim whose transaction survives on another shard, and the key would then pay again. So the
 * shard makes no claim until it has been given those that the other shards' results imply. A node may
 * still hold the second step of a lost claim, and send it at any time, so each shard first puts up a <b>fence</b> against
 * the claims that may be lost. The shard's later claims are beyond every fence. A fence also stops the openings and counters
 * that a node learned before it.
 */
final class LostClaims {
    private static final int RESULTS_PER_PAGE = 1000;

    private record Stored(int forcedQuorums, @Nullable Doubt doubt) {}

    private record Fence(Doubt doubt, long until) {}

    /**
     * @param latest the time of the latest fence, or of the latest arrival of slots, whose source may have had one
     * @param everyClaimBefore earlier claims are fenced whatever their slot
     */
    private record Fences(List<Fence> all, long latest, long everyClaimBefore) {}

    private final Rows<Stored> rows;
    private final Rows<Fences> fenceRow;
    private final Header header;
    private final Territory territory;
    private final Journal journal;
    private final KeyBook keys;
    private final MessageDigest sha256 = Hashes.sha256();
    private Stored state;
    private Fences fences;

    LostClaims(Store store, Header header, Territory territory, Journal journal, KeyBook keys) {
        rows = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.header = header;
        this.territory = territory;
        this.journal = journal;
        this.keys = keys;
        state = Objects.requireNonNullElse(rows.get(RowKeys.DOUBT), new Stored(0, null));
        fenceRow = new Rows<>(store, Table.REGISTERS, Fences.class);
        fences = Objects.requireNonNullElse(fenceRow.get(RowKeys.FENCES), new Fences(List.of(), 0, 0));
    }

    boolean inDoubt() {
        return state.doubt != null;
    }

    /** The count falls only when a backup is restored, which loses no claim of any result that it keeps. */
    void noteForcedQuorums(int count) {
        if (count == state.forcedQuorums) return;
        Doubt doubt = state.doubt;
        if (count > state.forcedQuorums) {
            // Slots that it gave up while in doubt still lack their claims, which their owner may ask for again.
            SlotMap slots = doubt != null && header.follows(RuleVersion.V0_4) ? doubt.slots() : territory.map();
            doubt = new Doubt(territory.shard, count, doubt == null ? header.clock : doubt.after(), slots);
        }
        save(new Stored(count, doubt));
    }

    int forcedQuorums() {
        return state.forcedQuorums;
    }

    /**
     * The slots of a move that was lost are in doubt too, since the shard may have served them. A source that gave them
     * up while it was in doubt has sent too few claims, so the search then goes back as far as its own.
     */
    void received(Move move, @Nullable Doubt source) {
        putUp(fences.all, fences.everyClaimBefore);
        Doubt doubt = state.doubt;
        // A source sends too few only to a shard that had the slots already, and has lost them.
        if (doubt == null && (source == null || state.forcedQuorums == 0)) return;
        long after = Math.min(doubt == null ? header.clock : doubt.after(),
                source == null ? header.clock : source.after());
        SlotMap slots = doubt == null ? territory.map() : doubt.slots().assign(move.from(), move.to(), territory.shard);
        save(new Stored(state.forcedQuorums, new Doubt(territory.shard, state.forcedQuorums, after, slots)));
    }

    /** Whether another shard has put up a fence here after more forced quorums than these. */
    boolean hasBeenForcedSince(int shard, int forcedQuorums) {
        return fences.all.stream()
                .anyMatch(fence -> fence.doubt.shard() == shard && fence.doubt.forcedQuorums() > forcedQuorums);
    }

    Reply fence(Doubt doubt) {
        putUp(Stream.concat(
                fences.all.stream().filter(fence -> !fence.doubt.equals(doubt) && !keys.forgotten(fence.until)),
                Stream.of(new Fence(doubt, header.clock))).toList(), fences.everyClaimBefore);
        return Reply.OK;
    }

    /**
     * Whether what a node learned since this time may be from a lost log entry. The mending begins once every fence is up,
     * so it sees all that such knowledge did before, and nothing would mend what it did afterwards.
     */
    boolean isOutdated(long since) {
        return since < fences.latest;
    }

    boolean isOutdated(List<Aid> aids) {
        return !aids.isEmpty() && aids.getFirst() instanceof Aid.Dated(long since) && isOutdated(since);
    }

    /** This shard's own loss may have taken the fences of others, which will not put them up again. */
    void fenceEveryClaim() {
        if (header.follows(RuleVersion.V0_4)) putUp(fences.all, header.clock);
    }

    private void putUp(List<Fence> all, long everyClaimBefore) {
        fences = new Fences(all, header.clock, everyClaimBefore);
        fenceRow.put(RowKeys.FENCES, fences);
    }

    /** Whether the claim may have been lost, and the key claimed again. */
    boolean isFenced(int slot, long claimTime) {
        if (claimTime < fences.everyClaimBefore) return true;
        if (state.doubt != null && header.follows(RuleVersion.V0_4) && isDoubted(state.doubt, slot, claimTime))
            return true;
        for (int i = 0; i < fences.all.size(); i++) {
            Fence fence = fences.all.get(i);
            if (claimTime <= fence.until && isDoubted(fence.doubt, slot, claimTime)) return true;
        }
        return false;
    }

    private static boolean isDoubted(Doubt doubt, int slot, long claimTime) {
        return claimTime > doubt.after() && doubt.covers(slot);
    }

    Reply doubts() {
        return new Reply.Doubting(state.forcedQuorums, state.doubt);
    }

    Reply reclaim(Command.Reclaim command, BiConsumer<KeyHash, Claim> adopt) {
        if (!command.doubt().equals(state.doubt)) return Reply.ABSENT;
        for (Parcel parcel : command.claims()) {
            if (parcel instanceof Parcel.OfClaim(KeyHash key, Claim claim)) adopt.accept(key, claim);
        }
        if (command.last()) {
            if (header.follows(RuleVersion.V0_4)) fence(command.doubt());
            fenceEveryClaim();
            save(new Stored(state.forcedQuorums, null));
        }
        return Reply.OK;
    }

    /** On any other shard. A refusal tells nothing of its order, and moved no money, so its key becomes free. */
    Reply implied(Query.ImpliedClaims query) {
        if (query.cursor().length > 0 && query.cursor().length != RowKeys.RESULT_BYTES) return postedAtOnce(query);
        byte[] from = query.cursor().length > 0
                ? query.cursor()
                : RowKeys.result(query.doubt().after() + 1, new Digest(0, 0));
        Rows.Page<KeyResult> page = keys.results.page(from, key -> claimTimeOf(key) <= query.until(), RESULTS_PER_PAGE);
        List<Parcel> claims = new ArrayList<>();
        for (Rows.Row<KeyResult> row : page.rows()) {
            Digest key = RowKeys.digestOf(row.key());
            // This is wrong for a key that is tagged for this shard, but nothing looks for its claim there.
            int slot = row.value() instanceof KeyResult.Tagged tagged ? tagged.slot() : KeyHash.untaggedSlot(key);
            if (row.value() instanceof KeyResult.Refused || !query.doubt().covers(slot)) continue;
            long time = claimTimeOf(row.key());
            Order order = orderOf(journal.read(row.value().position()), key, time);
            claims.add(new Parcel.OfClaim(new KeyHash(slot, key),
                    new Claim(Fingerprints.of(sha256, order), territory.shard, time)));
        }
        return new Reply.Parcels(claims, page.next().length > 0 ? page.next() : RowKeys.slot(0));
    }

    /** After the results come the claims that are their own results, in slots that this shard once owned. */
    private Reply postedAtOnce(Query.ImpliedClaims query) {
        Doubt doubt = query.doubt();
        int slot = RowKeys.slotOf(query.cursor());
        int first = slot;
        while (first < SlotMap.SLOTS && !doubt.covers(first)) {
            first = doubt.slots().endOfRange(first);
        }
        List<Parcel> claims = new ArrayList<>();
        if (first == SlotMap.SLOTS) return new Reply.Parcels(claims, RowKeys.FIRST);
        int end = doubt.slots().endOfRange(first);
        Rows.Page<ClaimRow> page = keys.claims.page(first == slot ? query.cursor() : RowKeys.slot(first),
                key -> RowKeys.slotOf(key) < end, RESULTS_PER_PAGE);
        for (Rows.Row<ClaimRow> row : page.rows()) {
            Claim claim = row.value().claim();
            if (row.value().position() != 0 && claim.time() > doubt.after() && claim.time() <= query.until()) {
                claims.add(new Parcel.OfClaim(RowKeys.keyOf(row.key()), claim));
            }
        }
        return new Reply.Parcels(claims, page.next().length > 0 ? page.next() : RowKeys.slot(end));
    }

    private static Order orderOf(Recorded recorded, Digest key, long claimTime) {
        List<Entry> entries = recorded.entries();
        return switch (recorded.cause()) {
            case Cause.Payment(var metadata, var hold) -> {
                PaymentTerms paid = PaymentTerms.of(recorded);
                yield hold == null
                        ? new Order.Payment(paid.customer(), paid.merchant(), paid.amount(), paid.fee(),
                                paid.currency(), metadata)
                        : new Order.Capture(recorded.resolve(hold), paid.amount(), paid.fee(), metadata);
            }
            case Cause.Transfer(var metadata) -> new Order.Transfer(entries.getFirst().account(),
                    entries.getLast().account(), entries.getLast().amount(), entries.getLast().currency(), metadata);
            case Cause.Legs(var metadata) -> new Order.Legs(
                    entries.stream().map(entry -> new Leg(entry.account(), entry.currency(), entry.amount())).toList(),
                    metadata);
            case Cause.Hold hold -> new Order.Hold(hold.customer(), hold.merchant(), hold.amount(), hold.currency(),
                    (hold.expires() - recorded.time()) / 1_000_000, hold.metadata());
            case Cause.HoldEnd end -> new Order.Release(recorded.resolve(end.hold()));
            case Cause.Refund(var payment, String id, long amount, var metadata) -> new Order.Refund(
                    recorded.resolve(payment), id.equals(Payments.madeUpId(key, claimTime)) ? "" : id, amount,
                    metadata);
            case Cause.Reversal reversal ->
                new Order.Reversal(recorded.resolve(reversal.reverses()), reversal.metadata());
            case Cause.Opening _,Cause.Notification _,Cause.Reported _,Cause.Shortfall _,Cause.Repayment _,Cause.Seal _ ->
                throw new IllegalStateException("no key leads to " + recorded);
        };
    }

    private static long claimTimeOf(byte[] resultKey) {
        return ByteBuffer.wrap(resultKey).getLong();
    }

    private void save(Stored next) {
        state = next;
        rows.put(RowKeys.DOUBT, next);
    }
}
