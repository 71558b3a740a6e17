package org.payledger.tools.chaos.check;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.payledger.tools.chaos.check.Journal.Commit;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.ReadHold;
import org.payledger.tools.chaos.history.Views.Hold;
import org.payledger.tools.chaos.history.Window;

/** Holds that nobody captured or voided. Each holds nothing once it has expired, though the record of that comes later. */
final class Lapses {
    /**
     * @param earliest the first instant at which it can have expired
     * @param shown when a look-up first showed it as expired, which may be never
     * @param recorded when its end was written, which may be never
     */
    record Lapse(String hold, long amount, long earliest, Window shown, Window recorded) {}

    private static final Window NEVER = new Window(Long.MAX_VALUE, Long.MAX_VALUE);

    private final Map<String, Lapse> byHold = new HashMap<>();
    private final Map<String, List<Lapse>> byAccount = new HashMap<>();

    Lapses(Journal journal, Outcomes outcomes, Collection<Exchange> exchanges) {
        Map<String, Window> shown = new HashMap<>();
        for (Exchange exchange : exchanges) {
            if (exchange.operation() instanceof ReadHold read && exchange.reply().succeeded()
                    && exchange.reply().as(Hold.class).status().equals("expired"))
                shown.merge(read.hold(), exchange.window(), Window::firstOf);
        }
        Map<String, Commit> endings = new HashMap<>();
        for (Commit commit : journal.commits()) {
            String hold = Books.endedHold(commit);
            if (hold != null) endings.putIfAbsent(hold, commit);
        }
        for (List<Commit> partition : journal.partitions()) {
            for (Commit commit : partition) {
                String id = commit.transaction().id();
                Outcome placed = outcomes.byTransaction().get(id);
                Commit ending = endings.get(id);
                if (placed == null || !(placed.operation() instanceof PlaceHold hold)) continue;
                if (ending != null && ending.cause() != null) continue;
                // Whatever the shard stamped before the expiry time had been sent by the time that the hold expired.
                Instant expires = placed.reply().as(Hold.class).expires();
                int before = Books.count(partition, each -> each.transaction().time().isBefore(expires));
                long earliest = Math.max(partition.get(Math.max(0, before - 1)).window().start(),
                        placed.window().start()
                                + Duration.ofSeconds(hold.expiresInSeconds()).minus(EndingCheck.SKEW).toNanos());
                var lapse = new Lapse(id, hold.reserved(), earliest, shown.getOrDefault(id, NEVER),
                        ending == null ? NEVER : ending.window());
                byHold.put(id, lapse);
                byAccount.computeIfAbsent(hold.customer(), _ -> new ArrayList<>()).add(lapse);
            }
        }
    }

    boolean mayHaveExpired(String hold, Window window) {
        Lapse lapse = byHold.get(hold);
        return lapse != null && lapse.earliest() <= window.end();
    }

    /** The account's holds that may have expired, and yet have had no record of it, at some instant of the window. */
    List<Lapse> unrecorded(String account, Window window) {
        return byAccount.getOrDefault(account, List.of()).stream()
                .filter(lapse -> lapse.earliest() <= window.end() && !lapse.recorded().before(window)).toList();
    }
}
