package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.simulation.SimulatedShard.Copy;

/** The copies that may outlive their shards, and an operator who tries a later one whenever a force request is declined. */
final class Survivors {
    private static final Pattern SHARD = Pattern.compile("shard (\\d+)");

    private record Stray(int shard, Copy copy, int losses) {}

    /**
     * @param known how many entries it knows to be committed
     * @param due how many it must keep: all that are committed, but for those of an older release that a forced quorum has lost
     * @param isWhole whether it lacks no milestone and remembers none that was lost, as the log shows
     */
    private record Candidate(Copy copy, int known, int due, boolean isWhole) {}

    private final World world;
    private final SplittableRandom random;
    private final LongSupplier clockError;
    private final Consumer<String> tally;
    private final List<Stray> strays = new ArrayList<>();
    private final Map<Integer, Integer> entriesAfterLastLoss = new TreeMap<>();
    private final Map<Integer, Integer> entriesAfterOldMoves = new TreeMap<>();
    private int losses;

    /** @param tally hears what came of the first force request after each loss */
    Survivors(World world, LongSupplier clockError, Consumer<String> tally) {
        this.world = world;
        random = world.random;
        this.clockError = clockError;
        this.tally = tally;
    }

    /** The copy may turn up after any later loss. */
    void keep(int shard, Copy copy) {
        strays.add(new Stray(shard, copy, losses));
    }

    /** A copy must be known to be later than the moves of 0.3.0. Real shards tick every second. */
    void tickPastOldMoves() {
        for (int shard = 0; shard < world.shards.size(); shard++) {
            world.send(shard, new Command.Tick());
            entriesAfterOldMoves.put(shard, world.shards.get(shard).entries());
        }
    }

    void forgetAll() {
        strays.clear();
    }

    /** Takes the quorums of some shards, and forces them. The last copy to be tried has the whole log. */
    void lose(Collection<Integer> losers, Runnable meanwhile) {
        Map<Integer, List<Candidate>> candidates = new TreeMap<>();
        losers.forEach(shard -> candidates.put(shard, stop(shard)));
        Optional<String> refusal = requestForce(candidates, meanwhile);
        tally.accept(refusal.map(Survivors::kindOf).orElse("obeyed"));
        while (refusal.isPresent()) {
            String reason = refusal.get();
            assertThat(candidates.values()).as(reason).anyMatch(left -> !left.getFirst().isWhole);
            SHARD.matcher(reason).results().map(named -> candidates.get(Integer.valueOf(named.group(1))))
                    .filter(Objects::nonNull).filter(left -> !left.getFirst().isWhole).findFirst()
                    .orElseThrow(() -> new AssertionError("it names no copy that lacks anything: " + reason))
                    .removeFirst();
            refusal = requestForce(candidates, meanwhile);
        }
        losses++;
        losers.forEach(entriesAfterOldMoves::remove);
        IntStream.range(0, world.shards.size())
                .forEach(shard -> entriesAfterLastLoss.put(shard, world.shards.get(shard).entries()));
    }

    private List<Candidate> stop(int number) {
        SimulatedShard shard = world.shards.get(number);
        shard.reachable = false;
        shard.hasQuorum = false;
        List<Stray> copies = new ArrayList<>();
        List<Stray> own = strays.stream().filter(stray -> stray.shard == number).toList();
        if (!own.isEmpty() && random.nextBoolean()) {
            copies.add(random.nextBoolean() ? own.getLast() : own.get(random.nextInt(own.size())));
        }
        for (int mostLost : new int[]{shard.entries(), 30, 6}) {
            if (random.nextInt(3) > 0) copies.add(new Stray(number, behind(shard, mostLost), losses));
        }
        copies.add(new Stray(number, shard.copy(shard.entries()), losses));
        strays.addAll(copies);
        // A milestone with no name counts only if it is known to be committed.
        int unnamed = Math.max(shard.lastMilestone(RuleVersion.V0_5), entriesAfterOldMoves.getOrDefault(number, 0));
        List<Candidate> candidates = new ArrayList<>();
        for (Stray stray : copies) {
            int known = Math.max(stray.equals(copies.getLast()) ? unnamed : shard.restoredEntries(),
                    stray.copy.committed - random.nextInt(12));
            boolean mayRememberTooMuch = stray.copy.hasLoggedAlone()
                    && (stray.copy.endsBeforeVersion6() || stray.losses < losses
                            || stray.copy.committed < entriesAfterLastLoss.getOrDefault(number, 0));
            boolean isOld = stray.copy.committed > 0 && stray.copy.endsBeforeVersion6();
            int due = isOld ? stray.copy.stillCommitted() : stray.copy.committed;
            candidates.add(new Candidate(stray.copy, known, due,
                    known >= unnamed && !mayRememberTooMuch && stray.copy.lacksNoMilestone()));
        }
        return candidates;
    }

    /** A follower, or a leader that went on to log some of the frames that were on their way, or that were sent later. */
    private Copy behind(SimulatedShard shard, int mostLost) {
        int entries = Math.max(shard.restoredEntries(), shard.entries() - random.nextInt(mostLost + 1));
        while (entries > 0 && shard.wasLoggedAlone(entries - 1)) {
            entries++;
        }
        Copy copy = shard.copy(entries);
        if (entries < shard.entries() && random.nextBoolean()) {
            long date = shard.log.get(entries).clock() + clockError.getAsLong();
            (random.nextBoolean() ? shard.onTheirWayAfter(entries) : shard.framesOf(entries, 12))
                    .filter(_ -> random.nextInt(4) > 0)
                    .gather(Gatherers.windowFixed(random.nextInt(1, 6))).forEach(frames -> copy.logAlone(frames, date));
            copy.logAlone(List.of(), date);
        }
        return copy;
    }

    /** Each copy is unsure of its last few committed entries, and must keep them all the same. */
    private Optional<String> requestForce(Map<Integer, List<Candidate>> candidates, Runnable meanwhile) {
        Map<Integer, Integer> known = new TreeMap<>();
        Map<Integer, List<SimulatedShard.LogEntry>> committed = new TreeMap<>();
        candidates.forEach((number, left) -> {
            SimulatedShard shard = world.shards.get(number);
            left.getFirst().copy.takeOver();
            known.put(number, left.getFirst().known);
            committed.put(number, List.copyOf(shard.log.subList(0, left.getFirst().due)));
        });
        Optional<String> refusal = new SimulatedForceRequest(world, known).give(() -> random.nextInt(8) == 0,
                meanwhile);
        committed.forEach((shard, entries) -> assertThat(
                world.shards.get(shard).log.stream().limit(entries.size()).toList().equals(entries))
                .as("shard " + shard + " keeps its committed entries").isTrue());
        return refusal;
    }

    private static String kindOf(String reason) {
        if (reason.contains("runs without")) return "remembers what another shard lacks";
        if (reason.contains("earlier forced quorum")) return "lacks a forced quorum";
        return reason.contains("handover") ? "lacks a handover" : "lacks an arrival";
    }
}
