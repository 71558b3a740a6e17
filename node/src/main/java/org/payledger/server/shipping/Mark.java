package org.payledger.server.shipping;

import java.util.List;
import java.util.function.Supplier;
import org.payledger.codec.Codec;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.recovery.ForcedTimes;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.archive.ArchiveSettings.Days;
import org.payledger.server.archive.RestoredShard;
import org.payledger.server.archive.Standing;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.ShardHost;
import org.payledger.server.volumes.VolumeFiles;

/**
 * A place in a leader's log at which a chunk can end, with what the shard was like there.
 *
 * @param revoked the hashes of revoked API keys, which only shard 0 has
 * @param isHeldBack whether the standing's time stops before a write that has yet to be confirmed
 */
record Mark(LogMark log, Standing standing, Supplier<List<String>> revoked, long takenNanos,
        boolean isHeldBack) {
    /** Call it between two entries, on the replica's loop. */
    static Mark of(ShardHost host, Shard shard, StoreReader store, ClusterMap map) {
        ShardStatus status = shard.status();
        boolean isFirst = host.number() == 0;
        byte[] keys = isFirst ? store.get(Table.REGISTERS, RowKeys.register(KeyTable.REGISTER)) : null;
        var catalogue = new Catalogue(store);
        boolean namesVolume = catalogue.floor() > 0 && map.clusterVersion() >= Gateway.VERSION_9;
        // A restore reaches only this far, so it never brings back a write that may have used a wrong row, and was not answered.
        long timeMicros = Math.min(shard.clock(), host.vouchedBeforeMicros());
        var standing = new Standing(timeMicros, status.lastPosition(), catalogue.floor(),
                List.of(new Standing.Growth(status.shardsKnown(), 0)), map.slotsAmongFounded().shards(),
                shard.forcings(), ForcedTimes.in(store, shard.forcedQuorums()),
                isFirst ? RestoredShard.restoresOf(store) : 0, isFirst ? map.slots() : null,
                isFirst ? Days.of(map.archive(), map.clusterVersion()) : null,
                namesVolume ? VolumeFiles.Name.of(catalogue.volumeOf(catalogue.floor())) : null);
        return new Mark(host.replica().appliedLog().end(), standing,
                () -> keys == null ? List.of() : KeyTable.of(Codec.of(Register.class).decode(keys)).revoked(),
                host.loop().nanoTime(), timeMicros < shard.clock());
    }
}
