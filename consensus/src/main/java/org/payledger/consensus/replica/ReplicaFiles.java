package org.payledger.consensus.replica;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.payledger.consensus.LogMark;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.HardState;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.RaftLog;
import org.payledger.consensus.log.Damaged;
import org.payledger.consensus.log.DiskFreshnessMarker;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Salvage;
import org.payledger.consensus.migration.EarlierFiles;
import org.payledger.storage.files.UnreadableFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's log and latest checkpoint, open, checked and in step with each other. It blocks. */
record ReplicaFiles(Log log, Manifest checkpoint) implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaFiles.class);

    /**
     * Opens the files, and finishes whatever a crash or an upgrade left half done.
     *
     * @throws Damaged if they have lost something
     * @throws Halt if there are none, or they are another node's
     */
    static ReplicaFiles open(Site site) throws IOException {
        ReplicaDirectory directory = site.directory();
        if (!directory.hasLog()) throw new Halt(Halt.Remedy.FILL, "its disk is empty");
        CheckpointCopy.makeRoom(site);
        directory.syncNames();
        var earlier = new EarlierFiles();
        Log log = openLog(site, earlier);
        try {
            if (log.node() != site.self()) {
                throw new Halt(Halt.Remedy.STOP, directory.log() + " holds the data of node " + log.node()
                        + ", and this is node " + site.self() + ". Give each node its own data directory back");
            }
            KeptLog.makeRoom(site, log);
            directory.note(log.state().lineage());
            directory.checkNotCondemned();
            var files = new ReplicaFiles(log, directory.checkpoints().latest(earlier::manifest));
            if (log.firstIndex() > files.checkpoint.index() + 1) {
                throw new Damaged(directory.log(),
                        "it starts at entry " + log.firstIndex() + ", and no checkpoint reaches that far");
            }
            if (log.isFromEarlierRelease()) {
                log.write(earlier.upgrade(log.state(), files.last()), 0, List.of());
            }
            return files;
        } catch (IOException | RuntimeException e) {
            log.close();
            throw e;
        }
    }

    /**
     * The same, but it gives up damaged log that the checkpoint has made needless.
     *
     * @param unreadableToo whether reads have failed for so long that they count as damage
     */
    static ReplicaFiles openPastDamage(Site site, boolean unreadableToo) throws IOException {
        try {
            return open(site);
        } catch (Damaged | UnreadableFile e) {
            if (!(unreadableToo || e instanceof Damaged) || !salvage(site.directory())) throw e;
            LOG.warn("Group {} has given up some old log, which its checkpoint covers: {}", site.group(),
                    e.getMessage());
            return open(site);
        }
    }

    private static boolean salvage(ReplicaDirectory directory) throws IOException {
        return Salvage.after(directory.checkpoints().latest(new EarlierFiles()::manifest).last(), directory.log(),
                EarlierFiles::new);
    }

    /**
     * Throws a {@link Halt} unless the log holds a mark's entry, and therefore all that the replica has after it. Damaged log
     * before that entry is given up.
     *
     * @param isOfPeer whether the mark may instead lie beyond a sound log. A peer's committed state then covers that log, as a
     *     leader's would, but an archive that is ahead may hold another history
     */
    static void requireEntry(Site site, LogMark mark, boolean isOfPeer) throws IOException {
        site.directory().checkNotCondemned();
        try (Log log = openLog(site, new EarlierFiles())) {
            boolean isBeyond = isOfPeer && mark.index() >= log.firstIndex() + log.summaries().size();
            if (!(isBeyond || LogReader.positionOf(mark).equals(log.at(mark.index())))
                    || !LogReader.lineageOf(mark).equals(log.state().lineage())) {
                throw new Halt(Halt.Remedy.RESTART,
                        "its log does not hold entry " + mark.index() + ", with which the copy ends");
            }
        } catch (Damaged | UnreadableFile e) {
            if (!Salvage.holding(LogReader.lineageOf(mark), LogReader.positionOf(mark), site.directory().log(),
                    EarlierFiles::new))
                throw e;
            LOG.warn("Group {} has given up some log, which a copy of the state covers: {}", site.group(),
                    e.getMessage());
        }
    }

    private static Log openLog(Site site, EarlierFiles earlier) throws IOException {
        return Log.open(site.directory().log(),
                Math.clamp(site.options().checkpointLogBytes() / 8, 16 << 10, 16 << 20), earlier);
    }

    /** Asks the freshness marker whether the replica is sure. This comes before any other write, which would raise the serial. */
    boolean consult(Site site, int generation, long nonce, long nowMicros, long startedAtMicros) throws IOException {
        DiskFreshnessMarker.Finding finding = site.freshnessMarker().judge(log, startedAtMicros);
        if (finding != DiskFreshnessMarker.Finding.CURRENT) log.fork((int) nonce);
        if (finding == DiskFreshnessMarker.Finding.OLD && !log.state().damaged()) {
            LOG.warn("The log of group {} is older than its freshness marker, so it has lost writes", site.group());
            log.write(log.state().withDamage(), 0, List.of());
        }
        // A checkpoint that was copied from a peer, or taken ahead of the log's fsync, replaces the log.
        if (!meetsCheckpoint()) log.reset(checkpoint.index() + 1);
        HardState state = log.state();
        if (state.term() < checkpoint.last().term()) {
            log.write(new HardState(state.lineage(), checkpoint.last().term(), HardState.NO_BALLOT, state.damaged()), 0,
                    List.of());
        }
        boolean sure = finding == DiskFreshnessMarker.Finding.CURRENT && !log.state().damaged();
        if (sure) site.freshnessMarker().vouch(log, generation, nowMicros);
        else
            site.freshnessMarker().erase();
        return sure;
    }

    /** Where the replica's history ends. */
    Position last() {
        Position logged = log.last();
        return logged != null && meetsCheckpoint() ? logged : checkpoint.last();
    }

    long commit() {
        return Math.max(log.commit(), checkpoint.index());
    }

    RaftLog toRaftLog(LongSupplier cacheBytes) {
        return new RaftLog(checkpoint.last(), checkpoint.members(), log.summaries(), log.commit(), cacheBytes);
    }

    /** Begins a lineage in which this node is the only member, in one write. */
    void forceQuorum(long id, Position lastKept, List<byte[]> data) throws IOException {
        // The end of the log may not have reached the disk.
        Position last = lastKept.index() < last().index() ? lastKept : last();
        long term = Math.max(log.state().term(), last().term()) + 1;
        var lineage = new Lineage(log.state().lineage().forcedQuorums() + 1, id, last.index());
        List<Entry> entries = new ArrayList<>();
        entries.add(Entry.after(last, term, Entry.Kind.MEMBERS, Membership.of(List.of(log.node())).encode()));
        data.forEach(each -> entries.add(Entry.after(entries.getLast().position(), term, Entry.Kind.DATA, each)));
        log.write(new HardState(lineage, term, HardState.NO_BALLOT, false), last.index() + 1, entries);
    }

    @Override
    public void close() throws IOException {
        log.close();
    }

    private boolean meetsCheckpoint() {
        return log.firstIndex() == checkpoint.index() + 1 || checkpoint.last().equals(log.at(checkpoint.index()));
    }
}
