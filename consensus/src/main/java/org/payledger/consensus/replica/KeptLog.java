package org.payledger.consensus.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.RaftLog;
import org.payledger.consensus.log.Log;
import org.payledger.runtime.Loop;

/**
 * Decides what becomes of the log that a run no longer indexes. It stays on disk while somebody wants it and there is room. Wanted
 * entries are of no use once the first of them has gone, so either all are kept or none. Safety rests on none of this.
 */
final class KeptLog {
    /**
     * Somebody lacks the entries after an index.
     *
     * @param assuredBytes how much is kept for it even beyond the node's room, while as much of the disk stays free
     */
    private record Want(long after, long assuredBytes) {}

    private record Held(long index, long sinceNanos) {}

    /** In units of the log between two checkpoints, for the {@linkplain StateMachine#logWantedAfter state machine}. */
    static final int GROWTH_WHILE_WANTED = 8;
    /** The same for a peer that copies a checkpoint. */
    private static final int GROWTH_DURING_A_COPY = 32;
    private static final long LONGEST_ABSENCE_NANOS = TimeUnit.DAYS.toNanos(1);
    /** Other files may be filling the disk, so the room is measured this often. */
    private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Site site;
    private final Jobs jobs;
    private final Raft raft;
    private final RaftLog log;
    private final Log disk;
    private final Map<Integer, Held> holdings = new TreeMap<>();
    private long reviewedAt;
    private boolean tidying;
    /** It is measured with each new file of the log. */
    private volatile long mostIndexedBytes = Long.MAX_VALUE;

    KeptLog(Site site, Jobs jobs, Raft raft, Log disk) {
        this.site = site;
        this.jobs = jobs;
        this.raft = raft;
        this.disk = disk;
        log = raft.log();
        log.keptFrom(disk.oldestIndex());
        reviewedAt = site.loop().nanoTime() - REVIEW_NANOS;
        if (!disk.hasShelvedUpTo(Long.MAX_VALUE)) site.room().note(site.group(), 0, 0);
    }

    /** Gives up old log, if the disk is short of room. A replica with a full disk never gets as far as a run. It blocks. */
    static void makeRoom(Site site, Log disk) throws IOException {
        if (!disk.hasShelvedUpTo(Long.MAX_VALUE) || site.options().logRoom().mostBytes(0) >= 0) return;
        disk.shrinkShelfTo(Math.min(GROWTH_WHILE_WANTED * site.options().checkpointLogBytes(),
                disk.shelvedBytes() / 2 + site.options().logRoom().freeBytes() / 2));
    }

    /** How much wanted log the run may go on indexing, beyond what it needs itself. */
    long mostIndexedBytes() {
        return mostIndexedBytes;
    }

    /**
     * Starts whatever is due.
     *
     * @param copied the indexes from which peers are catching up by a copy
     * @param indexedBytes how much the run indexes only because it is wanted
     */
    void tend(List<Long> copied, long machineWantsAfter, long indexedBytes) {
        log.keptFrom(disk.oldestIndex());
        if (tidying) return;

        long stretchBytes = site.options().checkpointLogBytes();
        List<Want> wants = new ArrayList<>();
        wants.add(new Want(machineWantsAfter, GROWTH_WHILE_WANTED * stretchBytes));
        for (long index : copied)
            addPeer(wants, index, GROWTH_DURING_A_COPY * stretchBytes);
        for (long index : heldByMembers())
            addPeer(wants, index, 0);

        Position base = log.base();
        long now = site.loop().nanoTime();
        long unwanted = now - reviewedAt >= REVIEW_NANOS
                ? Long.MAX_VALUE
                : wants.stream().mapToLong(Want::after).min().orElseThrow();
        if (!disk.isUntidy(base.index()) && !disk.hasShelvedUpTo(unwanted)) return;
        tidying = true;
        reviewedAt = now;
        jobs.perform(Loop.Workers.BACKGROUND, () -> tidy(base, wants, indexedBytes), () -> tidying = false);
    }

    /** A peer's last entry is wanted too, since an append names the entry before its own. */
    private void addPeer(List<Want> wants, long held, long assuredBytes) {
        if (held < log.base().index() && held + 1 >= log.oldest()) wants.add(new Want(held - 1, assuredBytes));
    }

    /** How far each other member has the log, unless it has been there for too long. Where that is not known, it may lack all. */
    private List<Long> heldByMembers() {
        long now = site.loop().nanoTime();
        List<Integer> members = log.members().all();
        holdings.keySet().retainAll(members);
        List<Long> indexes = new ArrayList<>();
        for (int node : members) {
            long index = raft.heldBy(node);
            Held held = holdings.merge(node, new Held(index, now), (old, fresh) -> old.index == index ? old : fresh);
            if (node != site.self() && now - held.sinceNanos < LONGEST_ABSENCE_NANOS)
                indexes.add(index == 0 ? log.oldest() - 1 : index);
        }
        return indexes;
    }

    private void tidy(Position base, List<Want> wants, long indexedBytes) throws IOException {
        long roomBytes = site.room().mostBytesFor(site.group());
        long utmostBytes = site.room().utmostBytesFor(site.group());
        long keptAfter = Long.MAX_VALUE;
        for (Want want : wants) {
            long mostBytes = Math.max(roomBytes, Math.min(want.assuredBytes, utmostBytes));
            if (want.after < Math.min(keptAfter, base.index()) && disk.bytesKeptAfter(want.after) < mostBytes)
                keptAfter = want.after;
        }
        disk.shelve(base, keptAfter);
        disk.tidy(base.index());
        long shelvedBytes = disk.shelvedBytes();
        site.room().note(site.group(), shelvedBytes, indexedBytes);
        mostIndexedBytes = site.room().utmostBytesFor(site.group()) - shelvedBytes;
    }
}
