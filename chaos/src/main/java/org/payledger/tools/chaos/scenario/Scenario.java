package org.payledger.tools.chaos.scenario;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.TimeoutException;

/** The scenarios. The comment on each script tells its story. */
public enum Scenario {
    RESTORED_MACHINE,
    RESTORED_MACHINES_OF_FIVE,
    RESTORED_MACHINE_CLOCK_BEHIND,
    OLD_DISK_AT_POWER_LOSS,
    RESTART_BESIDE_DEAD_NODE,
    REBOOT_BESIDE_DEAD_NODE,
    BENCHED_NODE_RETURNS,
    SWAPPED_DISKS,
    CLONED_DISK,
    TWO_EMPTY_DISKS,
    UNWRITABLE_DISK,
    COPY_ELSEWHERE,
    COPY_STARTED_TWICE,
    COPY_THEN_ORIGINAL,
    FORCED_QUORUM,
    STALE_ORDER,
    OVERTAKEN_ORDER,
    DECLINED_ORDER,
    ORDER_IN_OLD_COPY,
    RIVAL_ORDERS,
    LOST_NODES_RETURN,
    OUTDATED_COPY,
    CLOCKS_AHEAD_AT_RESTART,
    REVOKED_KEYS,
    RESTORED_BACKUP,
    DESTROYED_CLUSTER,
    DESTROYED_SHARDS,
    DESTROYED_SHARDS_AFTER_EVICTION,
    OUTDATED_COPY_WITH_ARCHIVE;

    /** Each node has a replica of every shard, unless each shard has nodes of its own. */
    int nodes() {
        return this == OUTDATED_COPY || this == DESTROYED_SHARDS || evicts() || this == OUTDATED_COPY_WITH_ARCHIVE
                ? Stage.SHARDS * replicas()
                : replicas();
    }

    int replicas() {
        return this == RESTORED_MACHINES_OF_FIVE || this == RIVAL_ORDERS ? 5 : 3;
    }

    boolean hasArchive() {
        return this == DESTROYED_CLUSTER || this == DESTROYED_SHARDS || evicts() || this == OUTDATED_COPY_WITH_ARCHIVE;
    }

    /** Whether history leaves the nodes at once. */
    boolean evicts() {
        return this == DESTROYED_SHARDS_AFTER_EVICTION;
    }

    boolean needsMachines() {
        return switch (this) {
            case RESTORED_MACHINE_CLOCK_BEHIND, UNWRITABLE_DISK, STALE_ORDER, RIVAL_ORDERS, CLOCKS_AHEAD_AT_RESTART ->
                true;
            default -> false;
        };
    }

    void play(Stage stage) throws IOException, InterruptedException, TimeoutException {
        var disks = new DiskScripts(stage, stage.bed());
        var copies = new CopyScripts(stage, stage.bed());
        var forceRequests = new ForceRequestScripts(stage, stage.bed());
        switch (this) {
            case RESTORED_MACHINE, RESTORED_MACHINES_OF_FIVE -> disks.restoredMachines(false);
            case RESTORED_MACHINE_CLOCK_BEHIND -> disks.restoredMachines(true);
            case OLD_DISK_AT_POWER_LOSS -> disks.oldAtPowerLoss();
            case RESTART_BESIDE_DEAD_NODE -> disks.restartBesideDeadNode();
            case REBOOT_BESIDE_DEAD_NODE -> disks.rebootBesideDeadNode();
            case BENCHED_NODE_RETURNS -> disks.deactivatedNodeReturns();
            case SWAPPED_DISKS -> disks.swapped();
            case CLONED_DISK -> disks.cloned();
            case TWO_EMPTY_DISKS -> disks.twoEmpty();
            case UNWRITABLE_DISK -> disks.unwritable();
            case COPY_ELSEWHERE -> copies.elsewhere();
            case COPY_STARTED_TWICE -> copies.startedTwice();
            case COPY_THEN_ORIGINAL -> copies.thenOriginal();
            case FORCED_QUORUM -> forceRequests.repeatedAndCutOff();
            case STALE_ORDER -> forceRequests.stale();
            case OVERTAKEN_ORDER -> forceRequests.overtaken();
            case DECLINED_ORDER -> forceRequests.declined();
            case ORDER_IN_OLD_COPY -> forceRequests.inOldCopy();
            case RIVAL_ORDERS -> forceRequests.rivals();
            case LOST_NODES_RETURN -> forceRequests.lostNodesReturn();
            case OUTDATED_COPY -> forceRequests.outdatedCopy();
            case CLOCKS_AHEAD_AT_RESTART -> new ClockScripts(stage, stage.bed()).aheadAtRestart();
            case REVOKED_KEYS -> new AccessScripts(stage, stage.bed()).revokedKeys();
            case RESTORED_BACKUP -> new RestoreScript(stage).fromBackup();
            case DESTROYED_CLUSTER -> new RestoreScript(stage).fromArchive();
            case DESTROYED_SHARDS, DESTROYED_SHARDS_AFTER_EVICTION ->
                new ArchiveScripts(stage, stage.bed()).destroyedShards();
            case OUTDATED_COPY_WITH_ARCHIVE -> new ArchiveScripts(stage, stage.bed()).outdatedCopy();
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
