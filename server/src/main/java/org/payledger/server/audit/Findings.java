package org.payledger.server.audit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Recorded;

/** Collects one replica's findings: the latest for each kind and subject, and a bounded number of each kind. */
final class Findings {
    private static final int MAX_PER_KIND = 25;

    private record Topic(Finding.Kind kind, String subject) {}

    private final int node;
    private final int shard;
    private final Ids ids;
    private final Map<Topic, Finding> found = new LinkedHashMap<>();
    private final int[] counts = new int[Finding.Kind.values().length];

    Findings(int node, int shard, Ids ids) {
        this.node = node;
        this.shard = shard;
        this.ids = ids;
    }

    int shard() {
        return shard;
    }

    /** An empty collector for the same replica. */
    Findings fresh() {
        return new Findings(node, shard, ids);
    }

    void addTransaction(Finding.Kind kind, Recorded recorded, String detail) {
        add(kind, "transaction " + ids.format(recorded) + " at position " + recorded.position(), detail);
    }

    void addAccount(Finding.Kind kind, String account, String detail) {
        add(kind, "account " + account, detail);
    }

    synchronized void add(Finding.Kind kind, String subject, String detail) {
        Topic topic = new Topic(kind, subject);
        if (!found.containsKey(topic)) {
            if (counts[kind.ordinal()] == MAX_PER_KIND) return;
            counts[kind.ordinal()]++;
        }
        found.put(topic, new Finding(kind, node, shard, subject, detail));
    }

    void addAll(List<Finding> findings) {
        findings.forEach(finding -> add(finding.kind(), finding.subject(), finding.detail()));
    }

    synchronized List<Finding> all() {
        return List.copyOf(found.values());
    }
}
