package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.moves.LostTime;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.GuessedTags;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory;

/**
 * Ties a forced shard's own results to their keys on other shards, so that those do not pay again. A deposed leader's last entries
 * may reserve and execute keys whose slots the lost replicas went on to give away. And while one of its {@link Rivals} served, any
 * result may have been missing, so that its reservation was renewed or lost. After a failure that walk goes on from where it was.
 *
 * <p>It is frozen, and serves only an {@link OldLossRecovery} and the {@link OldLossReview}.
 */
final class StrayResults {
    private static final int MOST_UNRESERVED = 100_000;
    private static final int ADOPTED_AT_ONCE = 1000;

    private interface PageStep {
        CompletableFuture<?> take(List<Parcel.OfReservation> reservations, boolean isLast);
    }

    private final Calls calls;
    private final int shard;
    private final LedgerRules rules;
    private final LostTime lostTime;
    /** The cursor of each walk that has begun. */
    private final Map<Doubt, byte[]> cursors = new HashMap<>();
    /** Results that tell no tag, and have no reservation where a key without one would. */
    private final Set<Parcel.OfReservation> unreserved = new LinkedHashSet<>();
    private long latest = Long.MAX_VALUE;

    StrayResults(Calls calls, int shard, LedgerRules rules) {
        this.calls = calls;
        this.shard = shard;
        this.rules = rules;
        lostTime = new LostTime(calls, shard);
    }

    /** No shard may be in doubt. */
    CompletableFuture<Boolean> adopt() {
        return lostTime.exists()
                .thenCompose(applies -> applies ? ofSentSlots().thenCompose(_ -> ofRivals()) : completedFuture(true))
                .thenCompose(_ -> withdrawWait()).thenApply(_ -> true);
    }

    /** The same for every result up to a time, whatever became of its slot. */
    CompletableFuture<Boolean> adoptUpTo(long time) {
        latest = time;
        return calls.read(shard, new Query.FindKey(KeyHash.firstWith(0), time))
                .thenCompose(any -> any instanceof Reply.Forgotten ? completedFuture(true) : ofAllSlots());
    }

    /** Release 0.5.0 listed this if its mending could not end at cluster version 4. It may have been referred to another shard. */
    private CompletableFuture<Reply> withdrawWait() {
        Command withdraw = new Command.Withdraw(
                new Command.Flag(Case.Kind.STRANDED_SLOTS, "the keys of shard " + shard,
                        "after a forced quorum, cluster version 4 cannot tie a key to its payment again;"
                                + " replace the lost nodes and run `payledger cluster finalize`"),
                null);
        return calls.write(shard, withdraw).thenCompose(
                reply -> reply instanceof Reply.Moved(int home) ? calls.write(home, withdraw) : completedFuture(reply));
    }

    void startAgain() {
        cursors.clear();
        unreserved.clear();
    }

    private CompletableFuture<Boolean> ofSentSlots() {
        // Widening a doubt of no slots leaves just those that the shard has sent.
        SlotMap none = allOf(shard + 1);
        return lostTime.widen(new Doubt(shard, Doubt.OWN_RESULTS, Long.MAX_VALUE, none, null)).thenCompose(
                sent -> sent.slots().equals(none) ? completedFuture(true) : adoptAll(sent));
    }

    private CompletableFuture<Boolean> ofRivals() {
        return new Rivals(calls, shard).areRuledOut()
                .thenCompose(ruledOut -> ruledOut ? completedFuture(true) : ofAllSlots());
    }

    private CompletableFuture<Boolean> ofAllSlots() {
        return adoptAll(new Doubt(shard, Doubt.OWN_RESULTS, 0, allOf(shard), null)).thenCompose(_ -> ofHiddenTags());
    }

    /**
     * A search gives a result that tells no tag a reservation in the plain slot, and the walk then looks no further. It still meets
     * the true reservation among this shard's rows, unless a move has put a rival's in its place.
     */
    private CompletableFuture<Boolean> ofHiddenTags() {
        return lostTime.moves().thenCompose(moves -> moves.steps().isEmpty()
                ? completedFuture(true)
                : walk(ownTags(), (reservations, _) -> Futures.all(
                        reservations.stream().filter(tagged -> cameInAMove(tagged.key().slot(), moves)).toList(),
                        this::adoptIfTakenForPlain)));
    }

    private CompletableFuture<Reply> adoptIfTakenForPlain(Parcel.OfReservation tagged) {
        Digest digest = tagged.key().digest();
        KeyHash plain = new KeyHash(KeyHash.untaggedSlot(digest), digest);
        return calls.atOwner(plain.slot(), owner -> calls.read(owner, new Query.ReservationOf(plain.prefix())))
                .thenCompose(reply -> {
                    if (!(reply instanceof Reply.FoundReservation(KeyHash found, KeyReservation guess))
                            || !found.equals(plain)
                            || guess.shard() != shard || guess.time() == tagged.reservation().time())
                        return completedFuture(reply);
                    return calls.read(shard, new Query.FindKey(plain, guess.time()))
                            .thenCompose(result -> result instanceof Reply.Found(Tracked made)
                                    && !outlivedItsKey(guess, made.recorded(), tagged.reservation())
                                            ? adopt(new Parcel.OfReservation(tagged.key(), guess), false)
                                            : completedFuture(result));
                });
    }

    /** A guess that was restated is later than its transaction, and may still be there when the key is used anew. */
    private boolean outlivedItsKey(KeyReservation guess, Recorded made, KeyReservation latest) {
        return guess.time() > made.time() && latest.time() > made.time() + rules.keyLifeMicros();
    }

    private Doubt ownTags() {
        return new Doubt(shard, Doubt.OWN_TAGS, 0, allOf(shard), null);
    }

    private SlotMap allOf(int owner) {
        return new SlotMap(0, shard + 2, List.of(new SlotMap.Range(0, owner)));
    }

    private CompletableFuture<Boolean> adoptAll(Doubt covered) {
        return walk(covered, (reservations, isLast) -> Futures.all(reservations, own -> adopt(own, true)).thenCompose(
                _ -> isLast || unreserved.size() >= MOST_UNRESERVED ? adoptUnreserved() : completedFuture(true)));
    }

    private CompletableFuture<Boolean> walk(Doubt covered, PageStep step) {
        long until = Math.min(latest, calls.clock());
        return Futures.loop(cursors.getOrDefault(covered, new byte[0]),
                cursor -> calls.read(shard, new Query.ImpliedReservations(covered, until, cursor))
                        .thenCompose(reply -> {
                            cursors.put(covered, cursor);
                            Reply.Parcels page = (Reply.Parcels) reply;
                            boolean isLast = page.cursor().length == 0;
                            return step
                                    .take(page.parcels().stream().map(Parcel.OfReservation.class::cast).toList(),
                                            isLast)
                                    .thenApply(_ -> isLast ? Optional.empty() : Optional.of(page.cursor()));
                        }));
    }

    /** Each is of a tagged key if this shard has a reservation that says so. Otherwise its reservation was lost. */
    private CompletableFuture<Boolean> adoptUnreserved() {
        if (unreserved.isEmpty()) return completedFuture(true);
        List<Parcel.OfReservation> all = List.copyOf(unreserved);
        return tagsOf(all).thenCompose(tags -> lostTime.moves().thenCompose(moves -> Futures.loop(0, from -> {
            int to = Math.min(from + ADOPTED_AT_ONCE, all.size());
            return Futures.all(all.subList(from, to),
                    own -> possibleKeys(own, tags.getOrDefault(own.key().digest(), List.of()), moves)
                            .thenCompose(keys -> Futures.all(keys,
                                    key -> adopt(new Parcel.OfReservation(key, own.reservation()), false)))
                            .thenApply(_ -> unreserved.remove(own)))
                    .thenApply(_ -> Optional.of(to).filter(next -> next < all.size()));
        })));
    }

    /**
     * A move may have brought the {@link GuessedTags} of another shard's mending. If this shard has no other reservation of the
     * key, that may be a plain one all the same, so it is tied in each slot.
     */
    private CompletableFuture<List<KeyHash>> possibleKeys(Parcel.OfReservation own, List<KeyHash> tags,
            MoveHistory moves) {
        if (tags.isEmpty()) return completedFuture(List.of(own.key()));
        if (!tags.stream().allMatch(tag -> cameInAMove(tag.slot(), moves))) return completedFuture(tags);
        return calls.read(shard, new Query.FindKey(own.key(), own.reservation().time())).thenApply(reply -> {
            boolean mayBePlain = reply instanceof Reply.Found(Tracked made) && tags.stream()
                    .allMatch(tag -> GuessedTags.slotsOf(made.recorded()).anyMatch(slot -> slot == tag.slot()));
            return mayBePlain ? Stream.concat(tags.stream(), Stream.of(own.key())).toList() : tags;
        });
    }

    private boolean cameInAMove(int slot, MoveHistory moves) {
        return moves.steps().stream().anyMatch(step -> step.move().target() == shard && step.move().covers(slot));
    }

    private CompletableFuture<Map<Digest, List<KeyHash>>> tagsOf(List<Parcel.OfReservation> results) {
        Set<Digest> wanted = results.stream().map(own -> own.key().digest()).collect(Collectors.toSet());
        Map<Digest, List<KeyHash>> tags = new HashMap<>();
        return Futures.loop(new byte[0],
                cursor -> calls.read(shard, new Query.ImpliedReservations(ownTags(), 0, cursor)).thenApply(reply -> {
                    Reply.Parcels page = (Reply.Parcels) reply;
                    page.parcels().stream().map(parcel -> ((Parcel.OfReservation) parcel).key())
                            .filter(key -> wanted.contains(key.digest()))
                            .forEach(key -> tags.computeIfAbsent(key.digest(), _ -> new ArrayList<>()).add(key));
                    return Optional.of(page.cursor()).filter(next -> next.length > 0);
                })).thenApply(_ -> tags);
    }

    /** A key that has expired is left free, or to its next use. */
    private CompletableFuture<Reply> adopt(Parcel.OfReservation own, boolean mayHideATag) {
        return calls.atOwner(own.key().slot(), owner -> reservationOn(owner, own.key())).thenCompose(reply -> {
            if (!(reply instanceof Reply.Reserved reservation)) return ifAlive(own, calls.clock(), () -> {
                if (!mayHideATag || own.key().slot() != KeyHash.untaggedSlot(own.key().digest()))
                    return replace(own, 0);
                unreserved.add(own);
                return completedFuture(Reply.OK);
            });
            if (reservation.time() == own.reservation().time()) return completedFuture(Reply.OK);
            return ifAlive(own, reservation.time(), () -> calls
                    .read(reservation.shard(), new Query.FindKey(own.key(), reservation.time()))
                    .thenCompose(result -> switch (result) {
                        case Reply.Absent _ -> replace(own, reservation.time());
                        case Reply.Found(Tracked other) -> listIfPaidTwice(own, other.recorded());
                        case Reply.Refused _ -> listIfPaidAfterAll(own, reservation.time());
                        default -> completedFuture(result);
                    }));
        });
    }

    /** Downtime does not age a key, so only its owner knows whether it has outlived the calendar. */
    private CompletableFuture<Reply> ifAlive(Parcel.OfReservation own, long time,
            Supplier<CompletableFuture<Reply>> action) {
        if (time <= own.reservation().time() + rules.keyLifeMicros()) return action.get();
        Query ofItsTime = new Query.FindKey(own.key(), own.reservation().time());
        return calls
                .atOwner(own.key().slot(), owner -> reservationOn(owner, own.key())
                        .thenCompose(reply -> reply instanceof Reply.Reserved || reply instanceof Reply.Absent
                                ? calls.read(owner, ofItsTime)
                                : completedFuture(reply)))
                .thenCompose(reply -> reply instanceof Reply.Forgotten ? completedFuture(reply) : action.get());
    }

    /** Both may have been acknowledged, so neither can be taken back unasked. */
    private CompletableFuture<Reply> listIfPaidTwice(Parcel.OfReservation own, Recorded other) {
        return list(own, other.time(), first -> !first.id().equals(other.id()),
                "paid again, as " + new Ids(rules).format(other) + "; reverse or refund one of them");
    }

    private CompletableFuture<Reply> listIfPaidAfterAll(Parcel.OfReservation own, long refused) {
        return list(own, refused, _ -> true, "been refused; reverse or refund it, unless its sender still wants it");
    }

    /** @param otherTime that of the key's other outcome, which may be from an earlier use */
    private CompletableFuture<Reply> list(Parcel.OfReservation own, long otherTime, Predicate<Recorded> differs,
            String outcome) {
        return calls.read(shard, new Query.FindKey(own.key(), own.reservation().time())).thenCompose(reply -> {
            if (!(reply instanceof Reply.Found(Tracked first)) || !differs.test(first.recorded())
                    || own.reservation().time() - otherTime > rules.retentionMicros())
                return completedFuture(reply);
            return calls.write(shard, new Command.Flag(Case.Kind.CONTRADICTION,
                    new Ids(rules).format(first.recorded()),
                    "a forced quorum brought it back after its key had " + outcome));
        });
    }

    /** The first query shows that the shard answers for the slot, but misses a reservation that was rebuilt under an unknown one. */
    private CompletableFuture<Reply> reservationOn(int owner, KeyHash key) {
        return calls.read(owner, new Query.ReservationOf(key.prefix())).thenCompose(reply -> switch (reply) {
            case Reply.FoundReservation(KeyHash found, KeyReservation reservation) when found.equals(key) ->
                completedFuture(new Reply.Reserved(reservation.shard(), reservation.time(), false));
            case Reply.FoundReservation _,Reply.Absent _ ->
                calls.read(owner, new Query.FindKey(key, 0, new Query.Anyway()));
            default -> completedFuture(reply);
        });
    }

    /** Former owners keep the replaced reservation, and in a move the later of two wins. So the result needs a later one. */
    private CompletableFuture<Reply> replace(Parcel.OfReservation own, long replaced) {
        return calls.write(shard, new Command.Restate(own.key(), own.reservation().time())).thenCompose(restated -> {
            if (!(restated instanceof Reply.Reserved later)) return completedFuture(restated);
            Command adopt = new Command.Adopt(
                    new Parcel.OfReservation(own.key(),
                            new KeyReservation(own.reservation().fingerprint(), shard, later.time())),
                    replaced);
            return calls.atOwner(own.key().slot(), owner -> calls.write(owner, adopt));
        }).thenApply(reply -> {
            if (reply instanceof Reply.Later) throw Unavailable.whileMending(shard);
            return reply;
        });
    }
}
