package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Deed;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Tail;

/**
 * Asks the other shards about a survivor's {@link Tail}, before a forced quorum commits it. If the lost replicas went on
 * without an entry and then gave slots away, a retry of its {@link Deed}s may be paid on another shard. An entry that they
 * did commit left its claims and accounts in those slots, and no other shard has paid its keys before they expired. So whatever fails that test was
 * never acknowledged, and neither was anything after it.
 */
public final class TailCheck {
    private static final int ENTRIES_PER_PAGE = 1000;

    private final Calls calls;
    private final long keyLifeMicros;
    private final Tail tail;
    private final List<Integer> heirs;
    private final TreeMap<Integer, MoveHistory> histories = new TreeMap<>();
    /** What the evidence shows. A deed with none either way is kept, and has no retry. */
    private final Map<Deed, Boolean> committed = new HashMap<>();

    private TailCheck(Gateway gateway, Tail tail, List<Integer> heirs) {
        calls = gateway.calls;
        keyLifeMicros = gateway.rules().keyLifeMicros();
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
        return new TailCheck(gateway, tail, asked).check(suspects);
    }

    /** The fences keep a paused node from finishing a move or a retry after the shards have been asked. */
    private CompletableFuture<Integer> check(List<Deed> suspects) {
        calls.saw(tail.after());
        Command fence = new Command.Fence(doubtOf(suspects));
        return Futures
                .all(heirs, heir -> calls.write(heir, fence).thenCompose(_ -> new LostTime(calls, heir).moves())
                        .thenAccept(history -> histories.put(heir, history)))
                .thenCompose(_ -> Futures.all(suspects.stream().filter(deed -> hasLeft(deed.slot())).toList(),
                        this::askHolders))
                .thenCompose(_ -> searchResults(undecided(suspects)))
                .thenCompose(_ -> Futures.all(undecided(suspects).stream().filter(this::mayHaveExpired).toList(),
                        this::searchJournals))
                .thenApply(_ -> (int) tail.entries().stream()
                        .takeWhile(deeds -> deeds.stream().allMatch(deed -> committed.getOrDefault(deed, true)))
                        .count());
    }

    /** The orders that another shard may have paid, and of which nothing has shown whether they were committed. */
    private List<Deed.Keyed> undecided(List<Deed> suspects) {
        return suspects.stream().filter(deed -> !committed.containsKey(deed) && slotsOf(deed).anyMatch(this::hasLeft))
                .filter(Deed.Keyed.class::isInstance).map(Deed.Keyed.class::cast).toList();
    }

    private boolean hasLeft(int slot) {
        return !holdersOf(slot).isEmpty();
    }

    /** The shards that have had all of a slot since it last came to this one. Release 0.3.0 kept no steps. */
    private List<Integer> holdersOf(int slot) {
        long arrived = lastMove(tail.moves(), slot, EnumSet.of(Stage.RECEIVED));
        return heirs.stream().filter(heir -> {
            MoveHistory history = Objects.requireNonNull(histories.get(heir));
            return lastMove(history, slot, EnumSet.of(Stage.RECEIVED, Stage.SENT)) > arrived
                    || (arrived == 0 && !history.oldArrivals().isEmpty() && history.slots().shardOf(slot) == heir);
        }).toList();
    }

    private static long lastMove(MoveHistory history, int slot, Set<Stage> stages) {
        return history.steps().stream().filter(step -> stages.contains(step.stage()) && step.move().covers(slot))
                .mapToLong(step -> step.move().started()).max().orElse(0);
    }

    /** A shard keeps what came with a slot, even if it has been forced since or has passed the slot on. */
    private CompletableFuture<?> askHolders(Deed deed) {
        Query query = switch (deed) {
            case Deed.Keyed keyed -> new Query.FindKey(keyed.key(), 0, new Query.Anyway());
            case Deed.Opening opening -> new Query.HomeOf(opening.account(), 0, new Query.Anyway());
        };
        List<Integer> holders = holdersOf(deed.slot());
        return Futures.all(holders, holder -> calls.read(holder, query)).thenAccept(replies -> {
            if (replies.stream().anyMatch(reply -> confirms(reply, deed))) {
                committed.put(deed, true);
            } else if (replies.stream()
                    .allMatch(reply -> reply instanceof Reply.Moved || reply instanceof Reply.Doubting)) {
                throw new Unavailable("the leaders of the shards " + holders + " need this release to answer", false);
            } else if (!(deed instanceof Deed.Keyed keyed && mayHaveExpired(keyed))) {
                committed.put(deed, false);
            }
        });
    }

    private boolean confirms(Reply reply, Deed deed) {
        return switch (reply) {
            case Reply.Claimed claim -> claim.shard() == tail.shard() && claim.time() == deed.time();
            case Reply.Parcels found -> ((Parcel.OfHome) found.parcels().getFirst()).home().opened() == deed.time();
            // From release 0.4.0.
            case Reply.OneHome found -> found.view().home().opened() == deed.time();
            default -> false;
        };
    }

    private boolean mayHaveExpired(Deed.Keyed deed) {
        return calls.clock() > endOfLife(deed);
    }

    /** Had the deed been committed, its key could not have been used again up to this time. */
    private long endOfLife(Deed.Keyed deed) {
        return deed.time() + keyLifeMicros;
    }

    /** The lost replicas may have claimed these keys for the new homes of their payers. */
    private CompletableFuture<?> searchResults(List<Deed.Keyed> deeds) {
        if (deeds.isEmpty()) return completedFuture(true);
        Doubt doubt = doubtOf(deeds);
        long until = calls.clock();
        return Futures.all(heirs, heir -> Futures.loop(new byte[0],
                cursor -> calls.read(heir, new Query.ImpliedClaims(doubt, until, cursor)).thenApply(reply -> {
                    Reply.Parcels page = (Reply.Parcels) reply;
                    Map<KeyHash, Long> claimed = new HashMap<>();
                    for (Parcel parcel : page.parcels()) {
                        if (parcel instanceof Parcel.OfClaim found && found.claim().time() > tail.after())
                            claimed.merge(found.key(), found.claim().time(), Math::min);
                    }
                    deeds.stream().filter(deed -> claimed.getOrDefault(deed.key(), Long.MAX_VALUE) <= endOfLife(deed))
                            .forEach(deed -> committed.put(deed, false));
                    return Optional.of(page.cursor()).filter(next -> next.length > 0);
                })));
    }

    /** A retry's result expires with its key, but its transaction stays among the payer's entries. */
    private CompletableFuture<?> searchJournals(Deed.Keyed deed) {
        String payer = KeyedRequests.payerOf(deed.order());
        if (payer == null) return completedFuture(true);
        long until = endOfLife(deed);
        return Futures.all(holdersOf(SlotMap.slotOf(payer)),
                holder -> Futures.loop(new Query.Entries(payer, tail.after(), 0, until, ENTRIES_PER_PAGE, null),
                        query -> calls.read(holder, query).thenApply(reply -> {
                            List<Recorded> page = ((Reply.Transactions) reply).transactions();
                            if (page.stream().anyMatch(made -> isRetry(made, deed))) committed.put(deed, false);
                            return page.isEmpty() || committed.containsKey(deed)
                                    ? Optional.empty()
                                    : Optional.of(new Query.Entries(payer, page.getLast().time(),
                                            page.getLast().position(), until, ENTRIES_PER_PAGE, null));
                        })));
    }

    private static boolean isRetry(Recorded made, Deed.Keyed deed) {
        long prefix = made.transaction().keyPrefix();
        if (prefix == KeyHash.NO_PREFIX && (made.cause() instanceof Cause.Payment
                || made.cause() instanceof Cause.Transfer || made.cause() instanceof Cause.Legs)) {
            throw new Unavailable("release 0.3.0 may have paid one of its last entries on shard " + made.shard()
                    + ", and kept no trace of the key, so force a later copy or restore a backup", false);
        }
        return prefix == deed.key().prefix();
    }

    /** It covers the claims that were made in the deeds' slots since the tail began. */
    private Doubt doubtOf(List<? extends Deed> deeds) {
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
        String payer = deed instanceof Deed.Keyed keyed ? KeyedRequests.payerOf(keyed.order()) : null;
        return payer == null ? IntStream.of(deed.slot()) : IntStream.of(deed.slot(), SlotMap.slotOf(payer));
    }
}
