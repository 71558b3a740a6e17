package org.payledger.tools.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.store.Table;
import org.payledger.server.cluster.Member;
import org.payledger.server.host.ShardHost;
import org.payledger.simulator.Machine;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.StoreView;

/** What must hold inside the nodes after each turn of a loop. What callers can see is left to the model. */
final class Invariants {
    /** What a test has done to a machine, and the words in which a replica may then say that it has stopped. */
    enum Excuse {
        DISK_ERRORS("disk failed"), DISK_HUNG("has hung"), STOPPED("was closed"), FOREIGN_DISK("holds the data of"),
        COPIED_A_WRONG_ROW("has a finding of its own"), ROTTEN("");

        private final String words;

        Excuse(String words) {
            this.words = words;
        }
    }

    private record Place(int shard, int forcedQuorums, long index) {}

    private record State(int node, Map<String, Long> checksums) {}

    /** A loop still reads a row from disk where fetching ahead has missed it. That costs only time. */
    private static final boolean NO_COLD_READS = Boolean.getBoolean("simulation.noColdReads");
    private static final Pattern OWNER = Pattern.compile("/(group|shard)-(\\d+)");

    /** Set by a test that alters a replica's rows. */
    boolean hasWrongRows;
    /** Set by a test that gives a sound replica a finding, which costs it its proof. */
    boolean hasFalseFindings;

    private final Cluster cluster;
    private final Diary diary;
    private final Map<Integer, Set<Excuse>> excuses = new HashMap<>();
    private final Set<Integer> amnesiacs = new HashSet<>();
    private final Map<Place, State> states = new HashMap<>();
    /** For each replica that has forgotten, the last committed index that its disk had. */
    private final Map<Holder, Long> forgotten = new HashMap<>();

    Invariants(Cluster cluster) {
        this.cluster = cluster;
        diary = cluster.diary;
    }

    void excuse(int node, Excuse excuse) {
        excusesOf(node).add(excuse);
    }

    /** From now on this node's disk may lack what it once held. */
    void excuseLoss(int node) {
        amnesiacs.add(node);
    }

    /** Notes what a node's replicas must have again before they count. Call it just before its disk forgets. */
    void expectBack(NodeProcess node) {
        for (ShardHost host : node.hosts()) {
            long held = Math.min(host.replica().status().appliedIndex(), survivingIndex(node.id, host.number()));
            forgotten.merge(new Holder(node.id, host.number()), held, Math::max);
        }
    }

    boolean hasForgotten(int node) {
        return amnesiacs.contains(node);
    }

    /** A rival of an earlier survivor has been forced, and its log has other entries under the same numbers. */
    void forgetStates(int shard, int fromForcedQuorums) {
        states.keySet().removeIf(place -> place.shard == shard && place.forcedQuorums >= fromForcedQuorums);
    }

    boolean mayBeRotten(int node) {
        return excusesOf(node).contains(Excuse.ROTTEN);
    }

    void watch(NodeProcess node) {
        node.machine.disk().whenUsedOnLoop(change -> {
            diary.reached.add(Rare.READ_ON_A_LOOP);
            if (change || NO_COLD_READS)
                diary.fail("No disk on a loop", "node " + node.id + " in " + ledgerFrames(),
                        new Throwable("used here"));
        });
        Map<ShardHost, ReplicaStatus> seen = new HashMap<>();
        Set<ShardHost> proved = new HashSet<>();
        var proofs = new ProofWatch();
        var zones = new Zones(cluster);
        var regions = new RegionRules(diary);
        node.process.checkAfterEachTurn(() -> {
            zones.look(node.map());
            regions.look(node.map());
            for (ShardHost host : node.hosts()) {
                ReplicaStatus status = host.replica().status();
                diary.require(!String.valueOf(host.fitness().problem()).contains("another answer") || hasWrongRows,
                        "Replicas give the same answers", () -> "node " + node.id + " shard " + host.number());
                diary.require(
                        !String.valueOf(host.fitness().problem()).contains("contradict its journal") || hasWrongRows,
                        "Rows match the journal", () -> "node " + node.id + " shard " + host.number());
                boolean needsProof = !(mayStartUnproved(host.number()) || hasFalseFindings)
                        || (proved.contains(host) && host.fitness().isTrusted());
                diary.require(host.isProved() || !needsProof || !status.caughtUp() || hasWrongRows,
                        "A store keeps its proof", () -> "node " + node.id + " shard " + host.number());
                diary.require(
                        !mustGainAProof(node.id, host.number())
                                || !proofs.isOverdue(host, cluster.scheduler.nowNanos()),
                        "A copy from the archive gains a proof", () -> "node " + node.id + " shard " + host.number());
                if (host.isProved() && status.caughtUp()) proved.add(host);
                else
                    proved.remove(host);
                cluster.confirmations.look(node.id, host, String.valueOf(host.fitness().problem()));
                Shard shard = host.shardIfOpen();
                if (shard != null && status.phase() == Phase.LEADING)
                    cluster.homeClocks.look(host.number(), shard, Machine.trueMicros(cluster.scheduler));
                ReplicaStatus before = seen.put(host, status);
                if (before != null && !status.equals(before)) changed(node, host, before, status);
            }
        });
    }

    /** Compares the state of every replica that has caught up with any other's at the same index. */
    void compareAll() {
        cluster.running().forEach(node -> node.hosts().forEach(host -> compare(node, host)));
    }

    /** Checks what a power loss would leave of the replica that a path belongs to, in the middle of a worker's task. */
    void probe(Machine machine, String path) {
        Matcher owner = OWNER.matcher(path);
        if (!owner.find() || mayBeRotten(machine.number())) return;
        int shard = Integer.parseInt(owner.group(2));
        try {
            if (owner.group(1).equals("group")) survivingIndex(machine.number(), shard);
            else if (serves(machine.number(), shard)) Durability.checkStore(machine, shard);
        } catch (IOException | DamagedStore damage) {
            diary.fail("A power loss damages nothing", "node " + machine.number() + ": " + damage.getMessage(), damage);
        }
    }

    /** A restore and a rebuild from the archive bring no proof, and a lone replica's checkpoints carry none. */
    private boolean mayStartUnproved(int shard) {
        return cluster.wasRecovered || cluster.plan.replicas() == 1 || diary.rebuiltFromArchive.contains(shard);
    }

    /** A lone replica makes no such check, and one that cannot read its rows or finds wrong ones gets no proof. */
    private boolean mustGainAProof(int node, int shard) {
        return diary.rebuiltFromArchive.contains(shard) && cluster.plan.replicas() > 1 && !hasWrongRows
                && !hasFalseFindings
                && !mayBeRotten(node) && !excusesOf(node).contains(Excuse.DISK_ERRORS);
    }

    private Set<Excuse> excusesOf(int node) {
        return excuses.computeIfAbsent(node, _ -> EnumSet.noneOf(Excuse.class));
    }

    private void changed(NodeProcess node, ShardHost host, ReplicaStatus before, ReplicaStatus status) {
        Supplier<String> what = () -> "node " + node.id + " shard " + host.number() + " " + status;
        if (cluster.plan.losesWrites()) cluster.lineages.changed(node, host, before, status);
        if (status.phase() == Phase.LEADING)
            cluster.stops.leads(node.id, host.number(), before.phase() != Phase.LEADING);
        if (!status.away().isEmpty()) diary.reached.add(Rare.VOTER_AWAY);
        if (!status.away().isEmpty() && before.phase() == Phase.REJOINING && status.phase() != Phase.REJOINING
                && status.leader() != ReplicaStatus.NO_LEADER && status.isActive(node.id))
            diary.reached.add(Rare.REJOINED_BESIDE_A_VOTER_AWAY);
        if (status.phase() != before.phase() || !Objects.equals(status.problem(), before.problem())) {
            diary.note(what.get());
            judgeProblem(node, status, what);
            if (status.phase() == Phase.LEADING && cluster.leadersOf(host.number()).size() > 1)
                diary.reached.add(Rare.TWO_LEADERS);
        }
        if (status.caughtUp() || (status.phase() == Phase.CATCHING_UP && status.leader() != ReplicaStatus.NO_LEADER))
            checkBack(node.id, host.number(), what);
        if (!status.caughtUp() || !before.caughtUp()) return;
        if (!status.members().equals(before.members())) {
            diary.reached.add(Rare.MEMBERS_CHANGED);
            if (node.map().members().stream().anyMatch(member -> member.state() == Member.State.DEAD))
                diary.reached.add(Rare.NODE_GIVEN_UP);
        }
        diary.require(status.appliedIndex() >= before.appliedIndex(), "A serving replica never goes back", what);
        if (status.appliedIndex() > before.appliedIndex() && status.appliedIndex() % cluster.plan.probeEvery() == 0) {
            compare(node, host);
            if (status.phase() == Phase.LEADING) checkDurable(host.number(), status);
        }
    }

    private void checkBack(int node, int shard, Supplier<String> what) {
        Long held = forgotten.remove(new Holder(node, shard));
        if (held == null || cluster.lostWrites || mayBeRotten(node)) return;
        diary.require(survivingIndex(node, shard) >= held, "A replica counts only once it has what it forgot",
                () -> what.get() + " once held " + held);
    }

    /** Half of an even number of voters is enough, since one of them may be on its way out. */
    private void checkDurable(int shard, ReplicaStatus leader) {
        List<Integer> holders = new ArrayList<>();
        for (int voter : leader.members()) {
            long surviving = survivingIndex(voter, shard);
            if (amnesiacs.contains(voter) || surviving >= leader.appliedIndex()) holders.add(voter);
        }
        diary.require(2 * holders.size() >= leader.members().size(), "What is applied is on a majority's disks",
                () -> "shard " + shard + " " + leader + " is only on " + holders);
    }

    private long survivingIndex(int node, int shard) {
        if (mayBeRotten(node)) return 0;
        try {
            return Durability.survivingIndex(cluster.machine(node), shard, serves(node, shard));
        } catch (IOException damage) {
            diary.fail("A power loss damages nothing", "node " + node + ": " + damage.getMessage(), damage);
            return 0;
        }
    }

    private boolean serves(int node, int shard) {
        return cluster.status(node, shard).filter(ReplicaStatus::caughtUp).isPresent();
    }

    private void judgeProblem(NodeProcess node, ReplicaStatus status, Supplier<String> what) {
        String problem = String.valueOf(status.problem());
        // A declined force request may name an object of the archive.
        if (cluster.bucket.isDamaged()) problem = problem.replaceAll("simulated:[^:]* is damaged", "");
        boolean damaged = problem.contains("damaged");
        if (damaged) diary.reached.add(Rare.DAMAGE_FOUND);
        if (status.phase() == Phase.REJOINING && status.appliedIndex() > 0) diary.reached.add(Rare.REJOINING);
        if (status.phase() != Phase.HALTED && !damaged) return;
        diary.reached.add(Rare.HALT);
        boolean moved = problem.contains("was closed") && !damaged;
        diary.require(moved || excusesOf(node.id).stream().map(excuse -> excuse.words).anyMatch(problem::contains),
                "No halt or damage without a fault", what);
    }

    private void compare(NodeProcess node, ShardHost host) {
        node.view(host, (index, view) -> {
            var place = new Place(host.number(), host.replica().status().forcedQuorums(), index);
            // A status is published at the end of a turn, so it names this state only if the turn applies nothing.
            cluster.scheduler.after(0, () -> {
                if (!node.isUp()) return;
                if (host.replica().status().caughtUp() && host.replica().status().appliedIndex() == index)
                    compare(node, place, view);
                else
                    view.close();
            });
        });
    }

    private void compare(NodeProcess node, Place place, StoreView view) {
        try (view) {
            var state = new State(node.id, checksums(view));
            State other = states.putIfAbsent(place, state);
            if (other == null) return;
            diary.reached.add(Rare.STATES_COMPARED);
            diary.require(other.checksums.equals(state.checksums), "One state at one index",
                    () -> place + ": " + other + " and " + state);
        } catch (DamagedStore damage) {
            if (!mayBeRotten(node.id)) throw damage;
        } catch (UncheckedIOException failure) {
            if (!excusesOf(node.id).contains(Excuse.DISK_ERRORS)) throw failure;
        } catch (CancellationException _) {
            // The store was closed meanwhile.
        }
    }

    private Map<String, Long> checksums(StoreView view) {
        Map<String, Long> sums = new TreeMap<>();
        var catalogue = new Catalogue(view);
        for (Table table : Table.values()) {
            // Each store drops expired and evicted rows in its own time.
            if (table.expires() && cluster.plan.shortKeys()) continue;
            var rows = new CRC32C();
            view.scan(table, catalogue.firstKept(table, new byte[0]), (key, value) -> {
                rows.update(key);
                rows.update(value);
                return true;
            });
            sums.put(table.name(), rows.getValue());
        }
        var journal = new CRC32C();
        for (long position = catalogue.floor() + 1; position <= view.lastPosition(); position++)
            journal.update(view.read(position));
        sums.put("journal", journal.getValue());
        return sums;
    }

    private static List<String> ledgerFrames() {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName().contains(".ledger.shard."))
                        .map(StackWalker.StackFrame::getMethodName).limit(8).toList());
    }
}
