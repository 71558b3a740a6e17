package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Deed;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Tail;

/**
 * Asks the other shards about a survivor's {@link Tail}, before a forced quorum commits it. If the lost replicas went on
 * without an entry and then gave slots away, a retry of its {@link Deed}s may be paid on another shard. An entry that they
 * did commit left its claims and accounts in those slots, and no other shard has a result for its keys. So whatever fails that test was
 * never acknowledged, and neither was anything after it.
 */
public final class TailCheck {
    private final Calls calls;
    private final Tail tail;
    private final List<Integer> heirs;
    private final TreeMap<Integer, MoveHistory> histories = new TreeMap<>();
    private final Set<Deed> refuted = new HashSet<>();

    private TailCheck(Calls calls, Tail tail, List<Integer> heirs) {
        this.calls = calls;
        this.tail = tail;
        this.heirs = heirs;
    }

    /**
     * How many of the entries may be committed. It fails if a shard that must be asked does not answer.
     *
     * @param heirs for each slot, the other shards that may have had it since this one. It is empty for one that cannot have left
     */
    public static CompletableFuture<Integer> countKept(Gateway gateway, Tail tail, IntFunction<List<Integer>> heirs) {
        List<Deed> suspects = tail.entries().stream().flatMap(List::stream)
                .filter(deed -> slotsOf(deed).anyMatch(slot -> !heirs.apply(slot).isEmpty())).toList();
        List<Integer> asked = suspects.stream().flatMapToInt(TailCheck::slotsOf).distinct().mapToObj(heirs)
                .flatMap(List::stream).distinct().sorted().toList();
        return new TailCheck(gateway.calls, tail, asked).check(suspects);
    }

    /** The fences keep a paused node from finishing a move or a retry after the shards have been asked. */
    private CompletableFuture<Integer> check(List<Deed> suspects) {
        calls.saw(tail.after());
        Command fence = new Command.Fence(doubtOf(suspects));
        return Futures
                .all(heirs, heir -> calls.write(heir, fence).thenCompose(_ -> new LostTime(calls, heir).moves())
                        .thenAccept(history -> histories.put(heir, history)))
                .thenCompose(_ -> Futures.all(suspects.stream().filter(deed -> hasLeft(deed.slot())).toList(),
                        this::askOwner))
                .thenCompose(_ -> searchForRetries(
                        suspects.stream().filter(deed -> payerSlotOf(deed).anyMatch(this::hasLeft)).toList()))
                .thenApply(_ -> (int) tail.entries().stream()
                        .takeWhile(deeds -> deeds.stream().noneMatch(refuted::contains)).count());
    }

    /** Whether another shard has had the slot since it last came to this one. Release 0.3.0 kept no steps. */
    private boolean hasLeft(int slot) {
        long arrived = lastArrival(tail.moves(), slot);
        return histories.entrySet().stream().anyMatch(heir -> heir.getValue().slots().shardOf(slot) == heir.getKey()
                || lastArrival(heir.getValue(), slot) > arrived);
    }

    private static long lastArrival(MoveHistory history, int slot) {
        return history.steps().stream().filter(step -> step.stage() == Stage.RECEIVED && step.move().covers(slot))
                .mapToLong(step -> step.move().started()).max().orElse(0);
    }

    private CompletableFuture<?> askOwner(Deed deed) {
        return switch (deed) {
            case Deed.Keyed(KeyHash key, long time, _) -> askOwner(deed, new Query.ClaimOf(key.prefix()),
                    reply -> reply instanceof Reply.KeyClaim found && found.claim().shard() == tail.shard()
                            && found.claim().time() == time);
            case Deed.Opening(String account, long time) -> askOwner(deed, new Query.HomeOf(account, 0),
                    reply -> reply instanceof Reply.OneHome found && found.view().home().opened() == time);
        };
    }

    /** A shard in doubt waits for this one, so neither its claims nor the end of its moves can be waited for. */
    private CompletableFuture<?> askOwner(Deed deed, Query query, Predicate<Reply> confirms) {
        return Futures.all(heirs, heir -> calls.read(heir, query))
                .thenCombine(Futures.all(heirs, calls::doubts), (replies, states) -> {
                    if (replies.stream().allMatch(Reply.Moved.class::isInstance)
                            && histories.values().stream().anyMatch(this::isSendingToAnother)
                            && states.stream().allMatch(state -> state.doubt() == null)) {
                        throw new Unavailable("the slot is moving between shards", false);
                    }
                    return replies.stream().anyMatch(confirms) || refuted.add(deed);
                });
    }

    private boolean isSendingToAnother(MoveHistory heir) {
        Move leaving = heir.leaving();
        return leaving != null && leaving.target() != tail.shard();
    }

    /** The lost replicas may have claimed these keys for the new homes of their payers. */
    private CompletableFuture<?> searchForRetries(List<Deed> deeds) {
        if (deeds.isEmpty()) return completedFuture(true);
        Doubt doubt = doubtOf(deeds);
        long until = calls.clock();
        return Futures.all(heirs, heir -> Futures.loop(new byte[0],
                cursor -> calls.read(heir, new Query.ImpliedClaims(doubt, until, cursor)).thenApply(reply -> {
                    Reply.Parcels page = (Reply.Parcels) reply;
                    Set<KeyHash> paid = new HashSet<>();
                    for (Parcel parcel : page.parcels()) {
                        if (parcel instanceof Parcel.OfClaim found && found.claim().time() > tail.after())
                            paid.add(found.key());
                    }
                    deeds.stream().filter(deed -> deed instanceof Deed.Keyed keyed && paid.contains(keyed.key()))
                            .forEach(refuted::add);
                    return Optional.of(page.cursor()).filter(next -> next.length > 0);
                })));
    }

    /** It covers the claims that were made in the deeds' slots since the tail began. */
    private Doubt doubtOf(List<Deed> deeds) {
        int shard = tail.shard();
        TreeMap<Integer, Integer> owners = new TreeMap<>();
        deeds.forEach(deed -> owners.put(deed.slot(), shard));
        deeds.forEach(deed -> owners.putIfAbsent((deed.slot() + 1) % SlotMap.SLOTS, shard + 1));
        owners.putIfAbsent(0, shard + 1);
        List<SlotMap.Range> ranges = new ArrayList<>();
        owners.forEach((from, owner) -> ranges.add(new SlotMap.Range(from, owner)));
        return new Doubt(shard, tail.forcedQuorums(), tail.after(), new SlotMap(0, shard + 2, ranges), null);
    }

    private static IntStream slotsOf(Deed deed) {
        return IntStream.concat(IntStream.of(deed.slot()), payerSlotOf(deed));
    }

    private static IntStream payerSlotOf(Deed deed) {
        String payer = deed instanceof Deed.Keyed keyed ? KeyedRequests.payerOf(keyed.order()) : null;
        return payer == null ? IntStream.empty() : IntStream.of(SlotMap.slotOf(payer));
    }
}
