package org.payledger.ledger.gateway.recovery;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Milestones.Duty;
import org.payledger.ledger.protocol.Milestones.Recovery;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;

/**
 * Whether some copies may be forced. Each must hold every one of its own {@link Milestones} that another shard remembers, and
 * the others must hold those that it remembers. Ownership and lineage then never go back, so a loss is one of reservations,
 * results and counters, which the mending puts right.
 */
public sealed interface Verdict {
    /** These shards must answer too. */
    record Ask(List<Integer> shards) implements Verdict {}

    /** @param reason says what the shard lacks, and what to do */
    record Decline(int shard, String reason) implements Verdict {}

    /** @param answers every shard's, in order */
    record Obey(List<Milestones> answers) implements Verdict {
        /**
         * What a copy must log in the entry that raises its count of forced quorums. An older release's mending noted no other
         * shard's forcings, so a copy of that time may have had a rival that none remembers. It is then mended as it would have been.
         */
        public Command.Forced recordOf(int shard) {
            Milestones own = answers.get(shard);
            boolean mayHaveHadARival = !own.older().areAllHeld()
                    && answers.stream()
                            .anyMatch(other -> other.shard() != shard && other.older().oldLossMicros() != null);
            return new Command.Forced(KnownForcings.in(answers).dueTo(shard), mayHaveHadARival
                    ? new Recovery(Duty.OLD_MENDING, true, own.recovery().soundMicros())
                    : own.recovery());
        }

        /** The shard whose rows have a slot's reservations: its owner, or else the last to hand it over. */
        public int holderOf(int slot) {
            return answers.stream().max(Comparator.comparingLong(answer -> heldUntil(answer, slot))).orElseThrow()
                    .shard();
        }

        /** No shard will search for a slot's reservations up to this time. So one that its holder lacks had no committed result. */
        public long settledUntil(int slot) {
            Milestones holder = answers.get(holderOf(slot));
            Recovery owner = answers.get(holder.moves().slots().shardOf(slot)).recovery();
            boolean searchesOnArrival = holder.moves().slots().shardOf(slot) != holder.shard()
                    && owner.duty() == Duty.KEYS_AND_ACCOUNTS;
            return Math.min(holder.recovery().inDoubt() ? holder.recovery().soundMicros() : Long.MAX_VALUE,
                    owner.inDoubt() || searchesOnArrival ? owner.soundMicros() : Long.MAX_VALUE);
        }

        private static long heldUntil(Milestones answer, int slot) {
            if (answer.moves().slots().shardOf(slot) == answer.shard()) return Long.MAX_VALUE;
            Stream<Move> noted = answer.moves().steps().stream().filter(step -> step.stage() == Stage.SENT)
                    .map(step -> step.move());
            // Release 0.3.0 noted no handover.
            return Stream.concat(noted, Stream.ofNullable(answer.handedOver())).filter(move -> move.covers(slot))
                    .mapToLong(Move::started).max().orElse(0);
        }
    }

    /**
     * @param answers at most one for each shard: its leader's after a fence, or that of its copy which is to be forced
     * @param shardsInMap how many shards are known of besides
     */
    static Verdict of(Collection<Milestones> answers, int shardsInMap) {
        List<Milestones> all = answers.stream().sorted(Comparator.comparingInt(Milestones::shard)).toList();
        for (Milestones own : all.stream().sorted(inOrderOfBlame(all)).toList()) {
            // Two leaders answer at different moments, and lose nothing.
            Optional<String> missing = new Lacks(own).first(all.stream()
                    .filter(other -> other.shard() != own.shard() && (own.isCopy() || other.isCopy())).toList());
            if (missing.isPresent()) return decline(own, missing.get());
        }
        int shards = all.stream().mapToInt(Milestones::shardsNamed).reduce(shardsInMap, Math::max);
        List<Integer> answered = all.stream().map(Milestones::shard).toList();
        List<Integer> silent = IntStream.range(0, shards).filter(shard -> !answered.contains(shard)).boxed().toList();
        if (!silent.isEmpty()) return new Ask(silent);
        return all.stream().filter(Milestones::isCopy)
                .flatMap(copy -> new Lacks(copy).ofFirstMoves(all).map(missing -> decline(copy, missing)).stream())
                .findFirst().orElseGet(() -> new Obey(all));
    }

    /**
     * The copies come first, since a later one may do. Two of them may be from different sides of a forced quorum, and each lack
     * something that the other remembers. The side that was given up is one that a leader rules out, or else has missed the later force request.
     */
    private static Comparator<Milestones> inOrderOfBlame(List<Milestones> all) {
        List<Milestones> leaders = all.stream().filter(answer -> !answer.isCopy()).toList();
        return Comparator.comparing(Milestones::isCopy)
                .thenComparing(own -> own.isCopy() && new Lacks(own).first(leaders).isPresent())
                .thenComparingLong(own -> own.isCopy() ? new Lacks(own).latestMissedForceRequest(all) : 0).reversed();
    }

    private static Verdict decline(Milestones own, String missing) {
        return new Decline(own.shard(), own.isCopy()
                ? "the copy of shard " + own.shard() + " lacks " + missing + ". Forcing it could pay twice, so force a"
                        + " later copy of shard " + own.shard() + ", or restore a backup"
                : "shard " + own.shard() + " runs without " + missing + ". Forcing a quorum could pay twice, so"
                        + " force another copy of that shard, or restore a backup");
    }
}
