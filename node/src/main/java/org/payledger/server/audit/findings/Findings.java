package org.payledger.server.audit.findings;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Recorded;

/**
 * Collects what one replica's audit finds: the latest finding for each kind, node and subject, and a bounded number of
 * each kind. Thread-safe.
 */
public final class Findings {
    public static final int MAX_PER_KIND = 25;

    /** Hears of everything whose rows contradict the journal, however many findings there are. */
    public interface Subjects {
        default void account(String id) {}

        /** Some account of this slot, which is not named. */
        default void slot(int slot) {}

        default void transaction(long position) {}
    }

    private record Topic(Finding.Kind kind, int node, String subject) {}

    /** @param report the number of the latest report of it */
    private record Found(Finding finding, long report) {}

    public final Subjects subjects;
    private final int node;
    private final int shard;
    private final Ids ids;
    private final @Nullable Findings earlier;
    /** The least lately reported comes first. */
    private final Map<Topic, Found> found = new LinkedHashMap<>();
    private final AtomicIntegerArray counts = new AtomicIntegerArray(Finding.Kind.values().length);
    private long reports;
    private boolean checkedJournal;

    public Findings(int node, int shard, Ids ids) {
        this(node, shard, ids, new Subjects() {
        });
    }

    public Findings(int node, int shard, Ids ids, Subjects subjects) {
        this(node, shard, ids, subjects, null);
    }

    private Findings(int node, int shard, Ids ids, Subjects subjects, @Nullable Findings earlier) {
        this.subjects = subjects;
        this.node = node;
        this.shard = shard;
        this.ids = ids;
        this.earlier = earlier;
    }

    public int shard() {
        return shard;
    }

    /** An empty collector for the same replica. */
    public Findings fresh() {
        return new Findings(node, shard, ids, subjects, this);
    }

    public String subjectOf(Recorded recorded) {
        return "transaction " + ids.format(recorded) + " at position " + recorded.position();
    }

    public void addTransaction(Finding.Kind kind, Recorded recorded, String detail) {
        add(kind, subjectOf(recorded), detail);
    }

    /** Takes the outcome of {@link org.payledger.server.audit.Site#checkLog}. */
    public void addLogDamage(String damage) {
        add(Finding.Kind.UNREADABLE, "the replicated log", "could not be read at a restart: " + damage);
    }

    public void addAccount(Finding.Kind kind, String account, String detail) {
        subjects.account(account);
        add(kind, "account " + account, detail);
    }

    public void add(Finding.Kind kind, String subject, String detail) {
        add(new Finding(kind, node, shard, subject, detail));
    }

    /** When a kind is full its oldest finding goes, so that a check which finds something never looks clean. */
    public synchronized void add(Finding finding) {
        Finding.Kind kind = finding.kind();
        Topic topic = new Topic(kind, finding.node(), finding.subject());
        if (found.remove(topic) == null) {
            if (counts.get(kind.ordinal()) < MAX_PER_KIND) counts.incrementAndGet(kind.ordinal());
            else
                found.remove(found.keySet().stream().filter(old -> old.kind == kind).findFirst().orElseThrow());
        }
        found.put(topic, new Found(finding, ++reports));
    }

    /** Whether this collector, or the one that it is a fresh copy of, has a finding of a kind. */
    public boolean hasHad(Finding.Kind kind) {
        return counts.get(kind.ordinal()) > 0 || (earlier != null && earlier.hasHad(kind));
    }

    /** To be taken when a check begins. */
    public synchronized long mark() {
        return reports;
    }

    /** Drops the findings of some kinds that a complete check, which began at a mark, did not report again. */
    public synchronized void clearUnconfirmed(long mark, Set<Finding.Kind> kinds) {
        checkedJournal |= kinds.contains(Finding.Kind.CHAIN);
        found.values().removeIf(old -> {
            boolean gone = old.report <= mark && kinds.contains(old.finding.kind());
            if (gone) counts.decrementAndGet(old.finding.kind().ordinal());
            return gone;
        });
    }

    /** Whether a check of the whole journal has been completed. */
    public synchronized boolean hasCheckedJournal() {
        return checkedJournal;
    }

    /** The findings against this very replica. A disagreement does not say which side is wrong. */
    public List<Finding> own() {
        return all().stream().filter(any -> any.node() == node && any.kind() != Finding.Kind.DISAGREEMENT).toList();
    }

    public boolean blamesOwn() {
        return !own().isEmpty();
    }

    public synchronized List<Finding> all() {
        return found.values().stream().map(Found::finding).toList();
    }
}
