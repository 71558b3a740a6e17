package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.util.Objects;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.engine.EngineHost;
import org.payledger.consensus.engine.EngineParts;
import org.payledger.consensus.engine.Proposal;

/**
 * What the library calls on its applying thread. Nothing here throws or leaves early, since the library would then
 * repeat or skip entries.
 */
final class Callbacks implements StateMachine {
    /** Carries a proposal through the library, which runs it only if the entry will not be applied with it. */
    record Carrier(Proposal proposal) implements Closure {
        @Override
        public void run(Status status) {
            proposal.abandon();
        }
    }

    private final EngineHost host;
    private final Checkpoints checkpoints;
    private final Runnable deserted;
    private volatile long readyTerm;
    private volatile long appliedIndex;

    /** {@code deserted} is told when this replica has stepped down for want of a majority, and must not block. */
    Callbacks(EngineParts parts, Runnable deserted) {
        this.deserted = deserted;
        host = parts.host();
        checkpoints = parts.checkpoints();
    }

    /** The term in which this replica led and had applied all earlier entries, or 0 once it has stepped down. */
    long readyTerm() {
        return readyTerm;
    }

    /** The last entry that the state machine holds. */
    long appliedIndex() {
        return appliedIndex;
    }

    @Override
    public void onApply(Iterator entries) {
        for (; entries.hasNext(); entries.next()) {
            Proposal proposal = entries.done() instanceof Carrier carrier ? carrier.proposal() : null;
            host.apply(entries.getIndex(), Objects.requireNonNullElse(entries.getData(), LogEntry.EMPTY_DATA).slice(),
                    proposal);
            appliedIndex = entries.getIndex();
        }
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        try {
            host.checkpoint(checkpoints.beginDraft()).whenComplete((_, failure) -> done
                    .run(failure == null ? Status.OK() : new Status(RaftError.ESTATEMACHINE, "%s", failure)));
        } catch (IOException e) {
            host.fail(e);
            done.run(new Status(RaftError.ESTATEMACHINE, "%s", e));
        }
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        long index = reader.load().getLastIncludedIndex();
        try (Checkpoints.Pin pin = checkpoints.pin(index)) {
            if (pin == null) return false;
            host.restore(index, pin.files());
        }
        appliedIndex = index;
        return true;
    }

    @Override
    public void onLeaderStart(long term) {
        readyTerm = term;
        host.changed();
    }

    @Override
    public void onLeaderStop(Status status) {
        readyTerm = 0;
        if (status.getRaftError() == RaftError.ERAFTTIMEDOUT) deserted.run();
        host.changed();
    }

    @Override
    public void onStartFollowing(LeaderChangeContext context) {
        host.changed();
    }

    @Override
    public void onStopFollowing(LeaderChangeContext context) {
        host.changed();
    }

    @Override
    public void onConfigurationCommitted(Configuration configuration) {
        host.changed();
    }

    @Override
    public void onError(RaftException error) {
        host.fail(new IllegalStateException("the consensus library stopped: " + error.getStatus()));
    }

    @Override
    public void onShutdown() {}
}
