package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.protocol.Candidacy;
import org.payledger.ledger.protocol.Deed;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.NewRow;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Tail;

/**
 * Finds where a copy's {@link Tail} must be cut. If the lost replicas went on without an entry, its keys may have been decided
 * elsewhere. A tail may also have been acknowledged, so it is cut only on proof that one of its {@link Deed}s or {@link NewRow}s was never committed,
 * or was lost in an earlier forced quorum. The same then holds for everything after it.
 */
final class TailCheck {
    /** Who answers for a shard: the copy with this force request, or with 0 its leader. */
    private record Speaker(int shard, long forceRequest) {}

    private static final int ROWS_PER_QUERY = 500;

    private final Calls calls;
    private final long keyLifeMicros;
    private final Tail tail;
    /** The cursor of each search's next page, so that it goes on after a failure. */
    private final Map<Speaker, byte[]> cursors = new HashMap<>();
    private final Set<Speaker> asked = new HashSet<>();
    private int kept;

    TailCheck(Gateway gateway, Tail tail) {
        calls = gateway.calls;
        keyLifeMicros = gateway.rules().keyLifeMicros();
        this.tail = tail;
        kept = tail.entries();
        compareWithItself();
    }

    /** How many of the entries may be committed. The leaders must have put up their fences. The count never rises. */
    CompletableFuture<Integer> countKept(List<Integer> led, Collection<Candidacy> copies, Verdict.Obey verdict) {
        copies.forEach(this::compare);
        copies.forEach(this::compareRows);
        List<Speaker> unasked = Stream
                .concat(led.stream().map(shard -> new Speaker(shard, 0)),
                        copies.stream().map(copy -> new Speaker(copy.shard(), copy.forceRequest())))
                .filter(speaker -> !asked.contains(speaker)).toList();
        return Futures.all(unasked, speaker -> askForReservations(speaker.shard, verdict)
                .thenCompose(_ -> askForRows(speaker.shard)).thenCompose(_ -> searchResults(speaker))
                .thenRun(() -> asked.add(speaker))).thenApply(_ -> kept);
    }

    /**
     * A deposed leader may be sent the second steps of two reservations of one key, since it did not learn that the first was void.
     * What came before a forced quorum was committed by that.
     */
    private void compareWithItself() {
        Map<Digest, Deed> latest = new HashMap<>();
        for (Deed deed : tail.deeds()) {
            if (deed.wasForced()) continue;
            Deed earlier = latest.put(deed.key().digest(), deed);
            if (earlier != null && earlier.time() != deed.time() && areOfOneUse(earlier, deed)) cutBefore(deed);
        }
    }

    private boolean areOfOneUse(Deed one, Deed other) {
        return Math.abs(one.time() - other.time()) <= keyLifeMicros;
    }

    /** Of two tails that decide one key, both copies cut the same. */
    private void compare(Candidacy other) {
        Map<Digest, List<Deed>> theirs = other.deeds().stream()
                .collect(Collectors.groupingBy(deed -> deed.key().digest()));
        Set<Tail.Lapse> lapses = new HashSet<>(other.lapses());
        for (Deed deed : keptDeeds()) {
            if (lapses.contains(new Tail.Lapse(deed.key(), deed.time())) || theirs
                    .getOrDefault(deed.key().digest(), List.of()).stream().anyMatch(rival -> yields(deed, rival))) {
                cutBefore(deed);
            }
        }
    }

    /** A second step shows that its reservation was committed, so the key's shard did not commit another in one step. */
    private boolean yields(Deed deed, Deed rival) {
        if (!areOfOneUse(deed, rival)) return false;
        if (deed.wasForced() != rival.wasForced()) return rival.wasForced();
        return deed.withReservation() == rival.withReservation() ? deed.time() <= rival.time() : deed.withReservation();
    }

    /**
     * A reservation whose result was committed is never replaced, and every mending brings it back. So if it is gone, a retry would
     * be paid again beside the deed.
     */
    private CompletableFuture<?> askForReservations(int holder, Verdict.Obey verdict) {
        List<Deed> settled = keptDeeds().stream().filter(deed -> verdict.holderOf(deed.key().slot()) == holder
                && deed.time() <= verdict.settledUntil(deed.key().slot())).toList();
        return Futures.all(settled,
                deed -> calls.read(holder, new Query.FindKey(deed.key(), 0, new Query.Anyway())).thenAccept(reply -> {
                    boolean stands = reply instanceof Reply.Reserved reservation && reservation.shard() == tail.shard()
                            && reservation.time() == deed.time();
                    if (!stands && calls.clock() - deed.time() <= keyLifeMicros) cutBefore(deed);
                }));
    }

    /** An account that was opened twice, and differently, would add up amounts of two currencies. */
    private CompletableFuture<?> askForRows(int shard) {
        return Futures.all(tail.rows().stream().gather(Gatherers.windowFixed(ROWS_PER_QUERY)).toList(),
                rows -> calls.read(shard, new Query.RivalRows(rows)).thenAccept(reply -> {
                    Set<String> rivalled = new HashSet<>(((Reply.Names) reply).names());
                    rows.stream().filter(row -> rivalled.contains(row.account())).forEach(this::cutBefore);
                }));
    }

    private void compareRows(Candidacy other) {
        Map<String, List<NewRow>> theirs = other.rows().stream().collect(Collectors.groupingBy(NewRow::account));
        Milestones own = tail.milestones().getLast();
        for (NewRow row : tail.rows()) {
            for (NewRow rival : theirs.getOrDefault(row.account(), List.of())) {
                if (row.differsFrom(rival.kind(), rival.currency()) && !prevails(row, own, rival, other.whole())) {
                    cutBefore(row);
                }
            }
        }
    }

    /** A part shows that its account's opening was committed. Only a forced quorum that it has missed can have lost that. */
    private static boolean prevails(NewRow row, Milestones its, NewRow rival, Milestones theirs) {
        if (row.isHome() == rival.isHome()) return its.forcings().size() > theirs.forcings().size();
        return row.isHome() ? !knowsForcingsOf(theirs, its) : knowsForcingsOf(its, theirs);
    }

    private static boolean knowsForcingsOf(Milestones part, Milestones home) {
        return home.forcings().stream().filter(forcing -> forcing.shard() == home.shard() && !forcing.isForceRequest())
                .allMatch(part.forcings()::contains);
    }

    /** Results are filed by the time of their reservations, so it goes through all since the tail began. */
    private CompletableFuture<Boolean> searchResults(Speaker speaker) {
        List<Deed> deeds = keptDeeds();
        if (deeds.isEmpty()) return completedFuture(true);
        long until = speaker.forceRequest == 0 ? calls.clock() : Long.MAX_VALUE;
        return Futures.loop(cursors.getOrDefault(speaker, new byte[0]), cursor -> calls
                .read(speaker.shard, new Query.RivalResults(deeds, tail.after(), until, cursor)).thenApply(reply -> {
                    Reply.Rivalled page = (Reply.Rivalled) reply;
                    page.deeds().forEach(this::cutBefore);
                    cursors.put(speaker, page.cursor());
                    return Optional.of(page.cursor()).filter(next -> next.length > 0);
                }));
    }

    private List<Deed> keptDeeds() {
        return tail.deeds().stream().filter(deed -> deed.entry() < kept).toList();
    }

    private void cutBefore(NewRow row) {
        kept = Math.min(kept, row.entry());
    }

    private void cutBefore(Deed deed) {
        kept = Math.min(kept, deed.entry());
    }
}
