package org.payledger.server.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Origin;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;
import org.payledger.storage.StoreView;

/**
 * Compares every row of every table among a shard's replicas, this node's among them. In each step all of them take a
 * view at the same ledger time, so any difference is a fault. It knows no row's meaning, and so covers new kinds too.
 */
final class RowComparison {
    private static final byte[] FIRST = {};
    private static final Duration FIRST_LEAD = Duration.ofMillis(50);
    private static final Duration LONGEST_LEAD = Duration.ofSeconds(4);
    /** A silent node must not use up the life of the others' views. */
    private static final long HOLD_SECONDS = 5;
    private static final long ROWS_SECONDS = 15;
    /** How long a replica may fail every step, as during an election, before it is left out. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final long SPREAD_MICROS = 20_000;

    private final Site site;
    private final Peers peers;
    private final Findings findings;
    private final int shard;
    private final Queue<Table> tables = new ArrayDeque<>(List.of(Table.values()));
    private final Set<Integer> uncompared;
    private final Origins origins = new Origins();
    private final Dissent dissent;
    /** The nodes that have failed in the present step. */
    private final Set<Integer> failed = new TreeSet<>();
    private final Set<Integer> told = new TreeSet<>();
    private final Map<Integer, Long> failingSinceNanos = new HashMap<>();
    private byte[] cursor = FIRST;
    /** This replica's summary of the range at the cursor, which it makes while the others read the range before. */
    private @Nullable CompletableFuture<RowRange.Summary> ahead;
    private boolean seeksStranger;
    /** The one replica with which a copy is being compared, if it leaves the others out. */
    private @Nullable Integer stranger;
    private boolean differsFromStranger;
    /** How far ahead of the shard's clock a step's time is, which is how long there is to tell every replica. */
    private Duration lead = FIRST_LEAD;

    /** @param absent the nodes that are known not to answer */
    RowComparison(Site site, Peers peers, Findings findings, List<Integer> absent) {
        this.site = site;
        this.peers = peers;
        this.findings = findings;
        this.shard = findings.shard();
        uncompared = new TreeSet<>(absent);
        dissent = new Dissent(peers, shard, site.holders(shard), origins);
    }

    /**
     * Call it before the first step, on a copy. A match with one replica of another origin shows that the copy has none of its source's
     * faults, so it leaves out the rest if it finds one. The source is usually the leader, which has the least time for this.
     * It then goes on from where an earlier such comparison of that copy stopped.
     */
    void preferStranger() {
        seeksStranger = true;
    }

    /** Whether every replica that could be was in it. */
    boolean isOfAll() {
        return stranger == null;
    }

    /** If so, it has ended and blamed nobody, since two replicas cannot tell which is right. */
    boolean differsFromStranger() {
        return differsFromStranger;
    }

    /** Whether some replica is to be rebuilt, unless the rest of the comparison says otherwise. */
    boolean hasOutvoted() {
        return dissent.isOutvoted();
    }

    /** See {@link Dissent#settle}. It does nothing if the comparison ended early. */
    void rebuildOutvoted(boolean inspected) {
        if (!tables.isEmpty()) return;
        Origin copy = origins.steadyCopies().get(peers.self());
        if (isOfAll()) dissent.settle(inspected);
        else if (copy != null) site.compared(shard, copy);
    }

    /** The nodes that were left out. If this node is among them, the comparison has ended early. */
    List<Integer> uncompared() {
        return List.copyOf(uncompared);
    }

    /** Takes a step, which reads for about a given time. Returns whether the comparison has ended. */
    boolean advance(Duration budget) {
        List<Integer> holders = site.holders(shard).stream()
                .filter(node -> !uncompared.contains(node) && isWanted(node)).toList();
        if (holders.size() < 2 || !holders.contains(peers.self())) {
            if (holders.size() > 1 || !isOfAll()) uncompared.add(peers.self());
            return true;
        }
        failed.clear();
        dissent.retain(holders);
        try {
            step(holders, budget);
        } catch (CompletionException _) {
            failed.add(peers.self());
        }
        saveCursor();
        long now = System.nanoTime();
        failingSinceNanos.keySet().retainAll(failed);
        for (int node : failed) {
            if (now - failingSinceNanos.computeIfAbsent(node, _ -> now) > PATIENCE.toNanos()) uncompared.add(node);
        }
        if (!failed.isEmpty()) LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        return tables.isEmpty() || differsFromStranger;
    }

    /** This replica's origin, while every range so far has been matched with a replica of another. */
    private Optional<Origin> copyBesideStranger() {
        return Optional.ofNullable(origins.steadyCopies().get(peers.self())).filter(_ -> !isOfAll());
    }

    private void recallCursor() {
        copyBesideStranger().flatMap(ComparisonCursor.of(site, shard)::read).ifPresent(place -> {
            tables.removeIf(table -> table.compareTo(place.table()) < 0);
            cursor = place.key();
        });
    }

    private void saveCursor() {
        if (tables.isEmpty()) return;
        copyBesideStranger().ifPresent(copy -> ComparisonCursor.of(site, shard)
                .write(new ComparisonCursor.Place(copy, tables.element(), cursor)));
    }

    private boolean isWanted(int node) {
        return stranger == null || node == stranger || node == peers.self();
    }

    private void step(List<Integer> holders, Duration budget) {
        // Release 0.7.0 has no such table to be asked about.
        if (tables.size() > 1
                && site.ask(gateway -> completedFuture(gateway.clusterVersion())).join() < Gateway.VERSION_8)
            tables.remove(Table.SALES);
        // A time names its views, and an idle shard tells the same clock to everyone who compares it.
        long time = site.ask(gateway -> gateway.status(shard)).join().clock() + lead.toNanos() / 1000
                + ThreadLocalRandom.current().nextLong(SPREAD_MICROS);
        try {
            Map<Integer, Question.Held> holding = askEach(holders, new Question.Hold(shard, time), Question.Held.class);
            holding.forEach((node, held) -> {
                origins.note(node, held.origin());
                if (held.inTime()) return;
                failed.add(node);
                if (lead.compareTo(LONGEST_LEAD) < 0) lead = lead.multipliedBy(2);
            });
            if (seeksStranger && stranger == null) {
                stranger = origins.strangerTo(peers.self(), holding.keySet()).orElse(null);
                recallCursor();
            }
            failed.removeIf(node -> !isWanted(node));
            List<Integer> others = holders.stream().filter(node -> node != peers.self() && isWanted(node)).toList();
            // The first range also waits for the time to come, which costs nothing.
            if (failed.isEmpty()) compareRange(time, others);
            for (long end = System.nanoTime() + budget.toNanos(); failed.isEmpty() && !tables.isEmpty()
                    && !differsFromStranger
                    && System.nanoTime() - end < 0;) {
                compareRange(time, others);
            }
        } finally {
            ahead = null;
            holders.forEach(node -> peers.ask(node, new Question.Release(shard, time), Question.Held.class));
        }
    }

    /** Moves on only if every replica has answered. */
    private void compareRange(long time, List<Integer> others) {
        Table table = tables.element();
        seeksStranger = false;
        RowRange.Summary own = (ahead != null ? ahead : summarizeOwn(time, table, cursor)).join();
        ahead = own.next() == null ? null : summarizeOwn(time, table, own.next());
        RowRange range = new RowRange(table, cursor, own.next());
        if (askEach(others, new Question.Rows(shard, time, range, false, false), RowRange.Summary.class).values()
                .stream()
                .anyMatch(other -> other.next() != null || !Arrays.equals(other.hash(), own.hash()))) {
            differsFromStranger = !isOfAll();
            if (differsFromStranger) return;
            Map<Integer, RowRange.Summary> listed = askEach(
                    Stream.concat(Stream.of(peers.self()), others.stream()).toList(),
                    new Question.Rows(shard, time, range, false, true), RowRange.Summary.class);
            if (!failed.isEmpty()) return;
            name(table, listed);
            dissent.note(time, listed);
        }
        if (!failed.isEmpty()) return;
        failingSinceNanos.clear();
        cursor = Objects.requireNonNullElse(own.next(), FIRST);
        if (own.next() == null) tables.remove();
    }

    private CompletableFuture<RowRange.Summary> summarizeOwn(long time, Table table, byte[] from) {
        return peers.ask(peers.self(), new Question.Rows(shard, time, new RowRange(table, from, null), true, false),
                RowRange.Summary.class);
    }

    /** Blames each replica whose row no majority shares. */
    private void name(Table table, Map<Integer, RowRange.Summary> summaries) {
        TreeMap<byte[], Map<Integer, Long>> byKey = new TreeMap<>(Arrays::compareUnsigned);
        summaries.forEach((node, summary) -> summary.rows()
                .forEach(row -> byKey.computeIfAbsent(row.key(), _ -> new HashMap<>()).put(node, row.hash())));
        // A replica with many extra rows has not listed the end of the range.
        summaries.values().stream().map(RowRange.Summary::next).filter(Objects::nonNull)
                .forEach(unlisted -> byKey.tailMap(unlisted).clear());
        int named = 0;
        for (Map.Entry<byte[], Map<Integer, Long>> row : byKey.entrySet()) {
            for (int node : summaries.keySet()) {
                Long hash = row.getValue().get(node);
                List<Integer> alike = summaries.keySet().stream()
                        .filter(any -> Objects.equals(row.getValue().get(any), hash)).toList();
                if (alike.size() == summaries.size() || origins.areMajority(alike, summaries.size())) continue;
                if (named++ == Findings.MAX_PER_KIND) return;
                report(new Finding(Finding.Kind.DIVERGENCE, node, shard,
                        subjectOf(table, row.getKey()) + " in the table of " + table.name().toLowerCase(Locale.ROOT),
                        hash == null
                                ? "is missing, though another replica has it"
                                : "is not as another replica has it"));
            }
        }
    }

    /** The replica is told at once, so that it stops leading long before the comparison ends. */
    private void report(Finding finding) {
        findings.add(finding);
        if (told.add(finding.node()))
            askEach(List.of(finding.node()), new Question.Blame(finding), Question.Done.class);
    }

    private String subjectOf(Table table, byte[] key) {
        if (table == Table.ACCOUNTS || table == Table.SPANS || table == Table.DEBTS)
            return "account " + RowKeys.accountOf(key);
        if (table == Table.STATES && Sequels.isOfTransaction(key)) {
            try (StoreView view = site.view(shard).join()) {
                Recorded recorded = Sequels.recordOf(new HotReader(view), shard, RowKeys.positionOf(key));
                if (recorded != null) return findings.subjectOf(recorded);
            } catch (Evicted _) {
                // It has left the nodes since it was compared.
            }
        }
        return "the row " + HexFormat.of().formatHex(key);
    }

    private <T> Map<Integer, T> askEach(List<Integer> nodes, Question question, Class<T> type) {
        Map<Integer, CompletableFuture<T>> asked = new TreeMap<>();
        nodes.forEach(node -> asked.put(node, peers.ask(node, question, type)
                .orTimeout(question instanceof Question.Hold ? HOLD_SECONDS : ROWS_SECONDS, TimeUnit.SECONDS)));
        Map<Integer, T> answers = new TreeMap<>();
        asked.forEach((node, answer) -> {
            T value = answer.exceptionally(_ -> null).join();
            if (value == null) failed.add(node);
            else
                answers.put(node, value);
        });
        return answers;
    }
}
