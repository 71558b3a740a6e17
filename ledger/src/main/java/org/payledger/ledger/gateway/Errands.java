package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.protocol.Aid;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Need;
import org.payledger.ledger.protocol.Reply;

/** Sends a command until its shard can decide it, fetching whatever the shard says that it lacks. */
final class Errands {
    private static final int MAX_TRIES = 30;

    private final Calls calls;
    private final SpanReads spans;

    Errands(Calls calls, SpanReads spans) {
        this.calls = calls;
        this.spans = spans;
    }

    /** @param send sends the command with some aids */
    CompletableFuture<Reply> run(Function<List<Aid>, CompletableFuture<Reply>> send) {
        return run(send, List.of(), 0);
    }

    private CompletableFuture<Reply> run(Function<List<Aid>, CompletableFuture<Reply>> send, List<Aid> aids,
            int tries) {
        return send.apply(aids).thenCompose(reply -> {
            if (!(reply instanceof Reply.Unopened || reply instanceof Reply.Lacking || reply instanceof Reply.Later)) {
                return completedFuture(reply);
            }
            if (tries == MAX_TRIES) throw new Unavailable("the account is too contended to decide this now", false);
            return calls.pause(tries)
                    .thenCompose(_ -> fetch(reply, aids.stream().anyMatch(Aid.Yield.class::isInstance)))
                    .thenCompose(fetched -> {
                        // The shard has applied the counters and openings that it was sent; what is known stays true.
                        List<Aid> next = new ArrayList<>(aids);
                        next.removeIf(aid -> aid instanceof Aid.Yield || aid instanceof Aid.Opening);
                        fetched.forEach(next::addAll);
                        return run(send, next, tries + 1);
                    });
        });
    }

    private CompletableFuture<List<List<Aid>>> fetch(Reply obstacle, boolean gathered) {
        return switch (obstacle) {
            case Reply.Unopened(int shard, List<String> accounts) -> Futures.all(accounts,
                    account -> calls.writeHome(account, new Command.Join(account, shard)).thenApply(Errands::aids));
            case Reply.Lacking(int shard, List<Need> needs) -> Futures.all(needs, need -> {
                HomeView home = need.home();
                return home != null ? gather(need, home, gathered) : ask(shard, need);
            });
            default -> completedFuture(List.of());
        };
    }

    /** For a part that is not the home: asks the home, which may itself need a gather. */
    private CompletableFuture<List<Aid>> ask(int shard, Need need) {
        return run(aids -> calls.writeHome(need.account(), new Command.Ask(shard, need, aids)))
                .thenApply(Errands::aids);
    }

    /**
     * For a home: collects rights from its span. If they fall short, it reads the span again. At an instant between
     * the two reads, the account had at most what the second saw come in, less what the first saw go out.
     */
    private CompletableFuture<List<Aid>> gather(Need need, HomeView home, boolean again) {
        String id = home.id();
        return Futures.all(home.activeLinks(), link -> calls
                .write(link.shard(), new Command.Gather(id, link.counters(), need.missing()))
                .thenApply(Reply.Part.class::cast))
                .thenApply(parts -> SpanView.of(home, parts))
                .thenCompose(first -> {
                    List<Aid> aids = new ArrayList<>();
                    Exact collected = Exact.ZERO;
                    for (SpanView.Visited visited : first.parts()) {
                        aids.add(new Aid.Yield(id, visited.link().shard(), visited.counters()));
                        collected = collected.add(visited.link().counters().dueFrom(visited.counters()));
                    }
                    // What seemed enough before may have come from the very part that is asking.
                    boolean enough = !again && collected.compareTo(need.missing()) >= 0;
                    if (enough || need.debit() == 0) return completedFuture(aids);
                    return spans.read(id).thenApply(second -> {
                        aids.add(new Aid.Bound(id, second.orElseThrow().inflow().subtract(first.outflow())));
                        return aids;
                    });
                });
    }

    private static List<Aid> aids(Reply reply) {
        return reply instanceof Reply.Aided(Aid aid) ? List.of(aid) : List.of();
    }
}
