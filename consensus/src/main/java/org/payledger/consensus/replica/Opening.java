package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.payledger.consensus.ForceRequest;
import org.payledger.consensus.LogMark;
import org.payledger.consensus.Origin;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.RaftLog;
import org.payledger.consensus.log.Damaged;
import org.payledger.runtime.Loop;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.CheckedFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a replica from its disk to the start of a run. It is made on the loop, and does its work on a worker.
 *
 * @param nonce names whatever it creates
 * @param generation of the freshness marker
 */
record Opening(Site site, long nonce, int generation, long nowMicros, long startedAtMicros) {
    /** What has to happen to the files first. */
    sealed interface Plan {
        record AsTheyAre() implements Plan {}

        /** The state machine has failed, and nobody could replace the files. */
        record Retry() implements Plan {}

        /** @param applied where the state machine is, if it need not be loaded again */
        record Force(long lineageId, Position lastKept, List<byte[]> entries, OptionalLong applied) implements Plan {
            Force resumingAt(long index) {
                return new Force(lineageId, lastKept, entries, OptionalLong.of(index));
            }
        }

        /** The replica has no files, and a force request to begin its group from nothing. */
        record Begin(ForceRequest forceRequest) implements Plan {}

        /** @param keepsState false if the old state must make room for the copy */
        record Renew(Lineage lineage, boolean keepsState) implements Plan {}

        /** The replica has no entry, and is wanted in another lineage than its own. */
        record Join(Lineage lineage) implements Plan {}

        record SetAside(Lineage lineage, boolean withLoss) implements Plan {}

        /** After another plan, a state from outside the group becomes the latest checkpoint. */
        record Adopt(Plan first, LogMark mark, Path checkpoint) implements Plan {}

        /** A copy takes the place of a damaged state. It has an origin if it is a peer's. */
        record Mend(LogMark mark, Path checkpoint, OptionalInt origin) implements Plan {}

        /** For a running replica that has learned of a lineage which overrules its own. */
        static Plan overruled(Lineage own, RaftLog log, Lineage theirs) {
            return log.last().index() == 0
                    ? new Join(theirs)
                    : new SetAside(theirs, Retirement.losesEntries(own, log.last().index(), theirs));
        }
    }

    /** Files whose checkpoint the state machine has loaded, and whose log it has applied up to an index. */
    record Opened(ReplicaFiles files, long applied, boolean sure, Origin origin, boolean hadForceRequests,
            Set<Bar> bars, Optional<Lineage> yieldedTo) {}

    private static final Logger LOG = LoggerFactory.getLogger(Opening.class);

    static Opening now(Site site, ReplicaClock clock) {
        clock.advance();
        Loop loop = site.loop();
        long uptimeMicros = (loop.nanoTime() - site.options().startedAtNanos()) / 1000;
        return new Opening(site, loop.random().nextLong(), site.freshnessMarker().generation(), clock.wallMicros(),
                clock.wallMicros() - uptimeMicros);
    }

    private void prepare(Plan plan) throws IOException {
        ReplicaDirectory directory = site.directory();
        if (plan instanceof Plan.Adopt(Plan first, LogMark mark, Path checkpoint)) {
            prepare(first);
            Bar.ADOPTED.set(directory, true);
            LOG.warn("Group {} goes on from a copy of its log, which ends with entry {}", site.group(), mark.index());
            directory.origin().write(new Origin(site.self(), nonce | 1));
            directory.link(checkpoint, Manifest.ofCopy(LogReader.positionOf(mark), Membership.decode(mark.members())),
                    nonce);
        } else if (plan instanceof Plan.SetAside(Lineage lineage, boolean withLoss)) {
            setAside(withLoss);
            directory.renew(site.self(), lineage, nonce);
        } else if (plan instanceof Plan.Join(Lineage lineage)) {
            if (directory.hasRemains()) setAside(false);
            else
                directory.delete();
            directory.renew(site.self(), lineage, nonce);
        } else if (plan instanceof Plan.Renew(Lineage lineage, boolean keepsState)) {
            LOG.info("Group {} starts afresh on this node", site.group());
            directory.renew(site.self(), lineage, nonce);
            if (!keepsState) directory.deleteOldStates();
        } else if (plan instanceof Plan.Begin) {
            directory.renew(site.self(), directory.lineage(), nonce);
        }
    }

    Opened open(Plan plan, StateMachine<?> machine) throws IOException {
        ReplicaDirectory directory = site.directory();
        // The plan may take an unread force request away with the other files.
        boolean requested = directory.forceRequests().isGiven();
        prepare(plan);
        if (plan instanceof Plan.Mend(LogMark mark, Path state, OptionalInt origin)) {
            ReplicaFiles.requireEntry(site, mark, origin.isPresent());
            LOG.warn("Group {} replaces its damaged state with a copy as of entry {}", site.group(), mark.index());
            machine.restore(null);
            directory.origin().write(new Origin(origin.orElse(site.self()), nonce | 1));
            directory.replaceCheckpoints(state,
                    Manifest.ofCopy(LogReader.positionOf(mark), Membership.decode(mark.members())), nonce);
        }
        ReplicaFiles files = ReplicaFiles.openPastDamage(site, plan instanceof Plan.Retry);
        try {
            boolean sure = files.consult(site, generation, nonce, nowMicros, startedAtMicros);
            Manifest checkpoint = files.checkpoint();

            OptionalLong applied = OptionalLong.empty();
            if (plan instanceof Plan.Force(long lineageId, Position lastKept, List<byte[]> entries, OptionalLong at)) {
                LOG.warn(
                        "Group {} goes on with this node alone, by an operator's force request. Anything after {} is lost",
                        site.group(), lastKept);
                directory.setAside(files.log().read(lastKept.index() + 1, files.last().index()));
                files.forceQuorum(lineageId, lastKept, entries);
                directory.forceRequests().forgetIds();
                for (Bar bar : Bar.values())
                    bar.set(directory, false);
                directory.noteYielding(null);
                // The force request has made this log the whole truth.
                site.freshnessMarker().vouch(files.log(), generation, nowMicros);
                sure = true;
                directory.note(files.log().state().lineage());
                applied = at.stream().filter(index -> index >= checkpoint.index() && index <= files.commit()).findAny();
            }
            if (applied.isPresent()) machine.resume(applied.getAsLong());
            else
                restore(machine, checkpoint, plan instanceof Plan.Retry);
            if (directory.forceRequests().drop() || requested) {
                // Its peers may have gone on since then, and be down now.
                LOG.error("Group {} declines to force a quorum: the force request was given before it started",
                        site.group());
                directory.forceRequests().answer(ForceRequest.VOID);
            }
            return new Opened(files, applied.orElse(checkpoint.index()), sure, directory.origin().read(site.self()),
                    directory.forceRequests().hasIds(),
                    Bar.in(directory), directory.yieldedTo());
        } catch (IOException | RuntimeException e) {
            files.close();
            throw e;
        }
    }

    private void setAside(boolean withLoss) throws IOException {
        LOG.warn("A forced quorum has overruled this replica of group {}. Its files are now in {}", site.group(),
                site.directory().setAside(withLoss));
    }

    /** @param again whether the state machine has failed before, so that it now has nothing but the checkpoint */
    private void restore(StateMachine<?> machine, Manifest checkpoint, boolean again) throws IOException {
        Path files = site.directory().checkpoints().filesOf(checkpoint);
        long index;
        try {
            index = machine.restore(checkpoint.index() == 0 ? null : files);
        } catch (IOException | RuntimeException e) {
            // A file that rotted before the checkpoint was taken matches the manifest. Trying again would never end.
            if (again && e instanceof DamagedStore) throw new Damaged(files, String.valueOf(e.getMessage()));
            if (again) site.directory().checkpoints().verify(checkpoint, checkpoint.files());
            throw Halt.ofStateMachine(e);
        } finally {
            // The files' check on arrival stands in for that of their first load only.
            CheckedFiles.forget(files);
        }
        // A group's first state has no index, and earlier releases gave the state that of its last entry of data.
        boolean exact = checkpoint.last().hash() != 0;
        if (exact ? index != checkpoint.index() : index > checkpoint.index()) {
            throw new Damaged(files, "it holds the state as of entry " + index + ", and not " + checkpoint.index());
        }
    }
}
