package org.payledger.consensus.replica;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.StateMachine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes a replica's status to any thread, and tells the state machine and the log what has changed. */
final class StatusBoard {
    private static final Logger LOG = LoggerFactory.getLogger(StatusBoard.class);

    /** Whether the replica ran with no entry in its log at its last tick. */
    volatile boolean holdsNothing;

    private final int group;
    private final StateMachine<?> machine;
    private final Damage damage;
    private final ForcedQuorum forceRequest;
    private volatile ReplicaStatus status = new ReplicaStatus(ReplicaStatus.Phase.CATCHING_UP, ReplicaStatus.NO_LEADER,
            List.of(), 0, 0, null);
    private volatile boolean damaged;
    private @Nullable String loss;

    StatusBoard(int group, StateMachine<?> machine, Damage damage, ForcedQuorum forceRequest) {
        this.damage = damage;
        this.forceRequest = forceRequest;
        this.group = group;
        this.machine = machine;
    }

    ReplicaStatus status() {
        return status;
    }

    boolean isDamaged() {
        return damaged;
    }

    /** Names a replica that was set aside with committed entries. It is a problem until an operator takes it away. */
    void noteSetAside(@Nullable Path directory) {
        if (directory == null) {
            loss = null;
        } else if (ReplicaDirectory.isUnchecked(directory)) {
            loss = "it was too damaged to check that the leader has all its entries. Its old files are kept in "
                    + directory + ". Delete that, unless a running machine was put back to a snapshot";
        } else {
            loss = "a forced quorum overruled entries that had been committed here. They are kept in " + directory
                    + ", where transactions.jsonl lists them once this replica has caught up. Move that directory away"
                    + " once their requests have been sent again";
        }
    }

    /** Shows a replica that is not running. */
    void show(ReplicaStatus.Phase phase, @Nullable String problem) {
        show(new ReplicaStatus(phase, ReplicaStatus.NO_LEADER, status.members(), status.appliedIndex(),
                status.forcedQuorums(), problem, status.deactivated(), status.away(), status.joint()));
    }

    void show(ReplicaStatus shown) {
        ReplicaStatus before = status;
        damaged = damage.isSuspected();
        ReplicaStatus next = loss == null && !damaged && damage.shortage == null && forceRequest.refusal() == null
                ? shown
                : withNotes(shown);
        status = next;
        if (next.phase() == ReplicaStatus.Phase.REJOINING && !Objects.equals(next.problem(), before.problem())) {
            LOG.info("The replica of group {} is not serving: {}", group, next.problem());
        }
        if (next.phase() == ReplicaStatus.Phase.LEADING && !next.deactivated().equals(before.deactivated()))
            LOG.warn("The deactivated voters of group {}, which count for no majority, are now {}", group,
                    next.deactivated());
        if (next.phase() == before.phase() && next.leader() == before.leader()
                && next.members().equals(before.members())) {
            return;
        }
        if (next.phase() == ReplicaStatus.Phase.LEADING && before.phase() != ReplicaStatus.Phase.LEADING) {
            LOG.info("This node leads group {} on nodes {}", group, next.members());
        }
        machine.changed(next);
    }

    private ReplicaStatus withNotes(ReplicaStatus shown) {
        boolean runs = shown.phase() != ReplicaStatus.Phase.HALTED;
        String problems = Stream.of(shown.problem(), forceRequest.refusal(), runs ? damage.problem() : null, loss)
                .filter(Objects::nonNull).collect(Collectors.joining("; "));
        return new ReplicaStatus(shown.phase(), shown.leader(), shown.members(), shown.appliedIndex(),
                shown.forcedQuorums(), problems, shown.deactivated(), shown.away(), shown.joint());
    }
}
