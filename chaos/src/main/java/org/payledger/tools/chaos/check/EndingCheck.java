package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.FRESH_READS;
import static org.payledger.tools.chaos.check.Promise.HOLDS;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Journal.Commit;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.HiddenStop;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.Reverse;
import org.payledger.tools.chaos.history.Operation.VoidHold;
import org.payledger.tools.chaos.history.Views.Hold;
import org.payledger.tools.chaos.history.Window;

/** Things that happen at most once to something else: the end of a hold, the reversal of a transaction. */
final class EndingCheck {
    private static final Duration EXPIRY_ALLOWANCE = Duration.ofSeconds(30);
    /** What round trips and healthy clocks may leave uncertain of a hold's age. */
    static final Duration SKEW = Duration.ofSeconds(1);

    private final Map<String, Commit> endings = new HashMap<>();
    private final List<HiddenStop> hiddenStops;
    private final Jumps jumps;
    private final Lapses lapses;
    private final Findings findings;

    EndingCheck(Journal journal, Lapses lapses, Outcomes outcomes, Findings findings) {
        this.lapses = lapses;
        this.findings = findings;
        jumps = new Jumps(journal);
        hiddenStops = outcomes.rules.hiddenStops();
        for (Commit commit : journal.commits()) {
            String hold = Books.endedHold(commit);
            if (hold != null) holdEnded(commit, outcomes.byTransaction().get(hold));
            String ended = commit.cause() instanceof Reverse reverse ? reverse.transaction() : hold;
            if (ended == null) continue;
            Commit other = endings.putIfAbsent(ended, commit);
            findings.expect(HOLDS, other == null, () -> ended + " ended twice: " + other + " and " + commit);
        }
        for (Outcome outcome : outcomes.keyed()) {
            if (!outcome.reply().succeeded() || !(outcome.operation() instanceof VoidHold request)) continue;
            Commit ending = endings.get(request.hold());
            findings.expect(HOLDS, ending != null && request.equals(ending.cause()),
                    () -> outcome + ", but it ended with " + ending);
        }
    }

    /** A hold that nobody ended must expire, in time to be seen before the run's last transaction. */
    void expiries(Journal journal, Outcomes outcomes) {
        Instant last = journal.partitions().stream().filter(commits -> !commits.isEmpty())
                .map(commits -> commits.getLast().transaction().time()).max(Instant::compareTo).orElse(Instant.MIN);
        outcomes.byTransaction().forEach((id, placed) -> {
            if (!(placed.operation() instanceof PlaceHold) || endings.containsKey(id)) return;
            findings.expect(HOLDS, placed.reply().as(Hold.class).expires().plus(EXPIRY_ALLOWANCE).isAfter(last),
                    () -> "never expired: " + placed);
        });
    }

    private void holdEnded(Commit commit, @Nullable Outcome placed) {
        if (placed == null || !(placed.operation() instanceof PlaceHold hold)) {
            findings.fail(HOLDS, "no client placed the hold in " + commit);
            return;
        }
        Instant expires = placed.reply().as(Hold.class).expires();
        Instant time = commit.transaction().time();
        Duration life = Duration.ofSeconds(hold.expiresInSeconds());
        Duration mostRealAge = Duration.ofNanos(commit.window().end() - placed.window().start());
        Duration leastRealAge = Duration.ofNanos(commit.window().start() - placed.window().end());
        Duration hidden = hiddenStops.stream()
                .filter(stop -> placed.window().start() <= stop.at() && stop.at() <= commit.window().end())
                .map(HiddenStop::length).reduce(Duration.ZERO, Duration::plus);
        boolean right = switch (commit.cause()) {
            case Capture capture -> capture.amount() <= hold.amount()
                    && leastRealAge.compareTo(life.plus(hidden).plus(SKEW)) < 0
                    && (!time.isAfter(expires)
                            || jumps.leastAge(expires.minus(life), commit, leastRealAge, life).compareTo(life) <= 0);
            case null -> !time.isBefore(expires) && mostRealAge.plus(SKEW).compareTo(life) >= 0;
            default -> true;
        };
        findings.expect(HOLDS, right, () -> commit + " may not end " + placed);
    }

    /** Whether the hold or transaction can have ended, other than by this request, before the window closed. */
    boolean mayHaveEnded(String id, Window window) {
        Commit ending = endings.get(id);
        return ending != null && !window.before(ending.window());
    }

    boolean hasEnded(String id, Window window) {
        Commit ending = endings.get(id);
        return ending != null && ending.window().before(window);
    }

    /** A fact waits exactly while a card's hold is open. */
    void notified(Exchange exchange, String hold) {
        boolean right = exchange.reply().status() == 202
                ? !hasEnded(hold, exchange.window())
                : mayHaveEnded(hold, exchange.window()) || lapses.mayHaveExpired(hold, exchange.window());
        findings.expect(Promise.ANSWERS, right, () -> exchange + " for a hold that ended with " + endings.get(hold));
    }

    void read(Exchange exchange, String hold) {
        Commit ending = endings.get(hold);
        String status = exchange.reply().succeeded() ? exchange.reply().as(Hold.class).status() : "not found";
        boolean right = status.equals("open")
                ? ending == null || !ending.window().before(exchange.window())
                : ending != null && mayHaveEnded(hold, exchange.window()) && status.equals(statusAfter(ending));
        boolean lapsed = status.equals("expired") && lapses.mayHaveExpired(hold, exchange.window());
        findings.expect(FRESH_READS, right || lapsed, () -> exchange + " of a hold that ended with " + ending);
    }

    private static String statusAfter(Commit ending) {
        return switch (ending.cause()) {
            case null -> "expired";
            case Capture _ -> "captured";
            default -> "voided";
        };
    }
}
