package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Candidacy;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Tail;

/**
 * What a copy asks of every other shard before it obeys a request to force its quorum. It takes the {@link Verdict} on their
 * milestones, cuts its tail by the {@link TailCheck}, and takes the verdict again on what is left.
 *
 * <p>Copies that are forced together record each other's forcings. So none obeys until each of the others has passed too, or
 * it would remember a forcing that is never made, and which the better copy of that shard lacks.
 */
public final class Inquest {
    /** What one hearing comes to. */
    public sealed interface Finding {}

    /**
     * @param kept how many entries of the tail to commit
     * @param record must be in the entry that follows them
     */
    public record Obey(int kept, List<Command> record) implements Finding {}

    public record Decline(String reason) implements Finding {}

    /** Another copy has to get further, so hear the shards again. */
    public record Wait(String reason) implements Finding {}

    /** These shards have to answer too. */
    public record Ask(List<Integer> shards) implements Finding {}

    private final Calls calls;
    private final Tail tail;
    private final TailCheck check;
    private final BitSet fenced = new BitSet();
    private volatile Candidacy candidacy;
    private volatile boolean hasAccepted;

    /** @param gateway its reads of a shard that has no leader must reach the committed rows of that shard's copy */
    public Inquest(Gateway gateway, Tail tail) {
        calls = gateway.calls;
        this.tail = tail;
        check = new TailCheck(gateway, tail);
        candidacy = candidacy(tail, null, List.of());
    }

    /** This copy's answer to the other force requests. Any thread may ask. */
    public Candidacy candidacy() {
        return candidacy;
    }

    /** Whether it has ever passed beside another copy, which may then have obeyed. Any thread may ask. */
    public boolean hasAccepted() {
        return hasAccepted;
    }

    /**
     * Hears the other shards once. It fails if one of them does not answer, and may then be called again.
     *
     * @param led those that have a leader
     * @param copies the latest answers of the rest
     */
    public CompletableFuture<Finding> hear(Collection<Integer> led, Collection<Candidacy> copies, int shardsInMap) {
        List<Integer> leaders = List.copyOf(led);
        return Futures.all(leaders, this::ask).thenCompose(answers -> {
            var hearing = new Hearing(leaders, answers, copies, shardsInMap);
            return candidacy.kept() != null
                    ? hearing.judgeKept()
                    : hearing.judge(Candidacy::whole,
                            verdict -> hearing.cut(verdict).thenCompose(_ -> hearing.judgeKept()));
        });
    }

    /** The fence covers no slot. Its new password keeps a paused node from finishing a move or a payment after the answer. */
    private CompletableFuture<Milestones> ask(int shard) {
        if (fenced.get(shard)) return calls.milestones(shard);
        int own = tail.shard();
        var none = new SlotMap(0, own + 2, List.of(new SlotMap.Range(0, own + 1)));
        return calls.write(shard, new Command.Fence(new Doubt(own, 0, tail.after(), none, tail.forceRequest())))
                .thenCompose(_ -> {
                    fenced.set(shard);
                    return calls.milestones(shard);
                });
    }

    private static Candidacy candidacy(Tail tail, @Nullable Milestones kept, List<Long> accepted) {
        return new Candidacy(tail.forceRequest(), tail.deeds(), tail.lapses(), tail.rows(), tail.milestones().getLast(),
                kept,
                accepted);
    }

    private final class Hearing {
        private final List<Integer> led;
        private final List<Milestones> answers;
        private final Collection<Candidacy> copies;
        private final int shardsInMap;

        Hearing(List<Integer> led, List<Milestones> answers, Collection<Candidacy> copies, int shardsInMap) {
            this.led = led;
            this.answers = answers;
            this.copies = copies;
            this.shardsInMap = shardsInMap;
        }

        CompletableFuture<Finding> judge(Function<Candidacy, Milestones> state,
                Function<Verdict.Obey, CompletableFuture<Finding>> next) {
            List<Milestones> all = Stream
                    .concat(answers.stream(), Stream.concat(Stream.of(candidacy), copies.stream()).map(state))
                    .sorted(Comparator.comparingInt(Milestones::shard)).toList();
            return switch (Verdict.of(all, shardsInMap)) {
                case Verdict.Obey verdict -> next.apply(verdict);
                case Verdict.Ask ask -> completedFuture(new Ask(ask.shards()));
                // A copy that lacks something declines its own force request, and this one can then be obeyed beside a later copy.
                case Verdict.Decline lack ->
                    completedFuture(copies.stream().anyMatch(copy -> copy.shard() == lack.shard())
                            ? new Wait(lack.reason())
                            : new Decline(lack.reason()));
            };
        }

        CompletableFuture<Integer> cut(Verdict.Obey verdict) {
            return check.countKept(led, copies, verdict).thenApply(kept -> {
                Milestones left = tail.milestones().get(kept);
                if (!left.equals(candidacy.kept())) candidacy = candidacy(tail, left, List.of());
                return kept;
            });
        }

        /** A shard may have come to answer through another copy since the cut, so the tail may be cut further. */
        CompletableFuture<Finding> judgeKept() {
            List<Integer> uncut = shardsOf(copy -> copy.kept() == null);
            // A copy that took another's place may be waiting for this one to decline.
            if (!uncut.isEmpty()) return judge(Candidacy::whole, _ -> completedFuture(waitFor(uncut)));
            Milestones judged = candidacy.kept();
            return judge(copy -> Objects.requireNonNull(copy.kept()), verdict -> cut(verdict).thenCompose(
                    kept -> Objects.equals(judged, candidacy.kept())
                            ? completedFuture(accept(kept, verdict))
                            : judgeKept()));
        }

        private Finding accept(int kept, Verdict.Obey verdict) {
            if (!copies.isEmpty()) hasAccepted = true;
            candidacy = candidacy(tail, candidacy.kept(), copies.stream().map(Candidacy::forceRequest).toList());
            List<Integer> undecided = shardsOf(copy -> !copy.accepted().contains(tail.forceRequest()));
            if (!undecided.isEmpty()) return waitFor(undecided);
            return new Obey(kept, Stream.concat(Stream.of(verdict.recordOf(tail.shard())),
                    KeptTails.note(tail, kept, shardsOf(_ -> true)).stream()).toList());
        }

        private List<Integer> shardsOf(Predicate<Candidacy> which) {
            return copies.stream().filter(which).map(Candidacy::shard).toList();
        }

        private static Finding waitFor(List<Integer> shards) {
            return new Wait("the copies of the shards " + shards + " are still being checked");
        }
    }
}
