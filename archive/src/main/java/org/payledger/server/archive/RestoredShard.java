package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.shard.moves.MilestoneBook;
import org.payledger.ledger.shard.recovery.LostReservations;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.ResendingGate;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.time.UncheckedStops;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.auth.Rescue;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.CheckedFiles;
import org.payledger.storage.files.Disk;

/** Turns a backup's cut into the first state of a restored shard, before any node has seen it. */
public final class RestoredShard {
    /** Shard 0's register with the time of the backup that it was last restored from, in microseconds. Its version counts the restores. */
    public static final String LATEST_REGISTER = "restored/latest";

    private static final long MEMORY_BYTES = 32 << 20;
    private static final Codec<Register> REGISTER = Codec.of(Register.class);

    private RestoredShard() {}

    /**
     * Rewrites a checkpoint's directory, which is empty for a shard that held nothing. It works beside it.
     *
     * @param shards how many held anything
     * @param timeMicros the backup's
     * @param clusterVersion the new cluster's. Each node may prepare its own replica, so the rows must be those of that version's release
     * @param revoked the hashes of API keys that are known to have been revoked, even after that time
     * @param amend makes further changes to the rows
     * @param random names the files that it writes
     */
    public static void prepare(int shard, int shards, Path checkpoint, LedgerRules rules, long timeMicros,
            int clusterVersion, List<String> revoked,
            Consumer<Store> amend, RandomGenerator random)
            throws IOException {
        Path work = checkpoint.resolveSibling(checkpoint.getFileName() + ".work");
        try (DurableStore store = Storage.create(MEMORY_BYTES, random).open(work)) {
            if (!Disk.list(checkpoint).isEmpty()) store.restore(checkpoint);
            // This throws if the backup is of a later cluster version.
            Header.advanceClock(store, rules, timeMicros);
            LostReservations.restartCount(store);
            MilestoneBook.forgetForcingsFrom(shards, store);
            LostReservations.noteRestore(store, timeMicros);
            boolean isFinalized = clusterVersion >= Gateway.VERSION_7;
            if (isFinalized) ResendingGate.beginIn(store);
            if (isFinalized) UncheckedStops.noteRestore(store, rules);
            if (shard == 0) {
                turnApiKeysOff(store, revoked, isFinalized);
                // Forced quorums are counted from 0 again, so this would pass for the next one's.
                store.delete(Table.REGISTERS, RowKeys.register(Rescue.REGISTER));
                store.put(Table.REGISTERS, RowKeys.register(LATEST_REGISTER),
                        REGISTER.encode(new Register(restoresOf(store) + 1L, Codec.of(Long.class).encode(timeMicros))));
            }
            amend.accept(store);
            CheckedFiles checked = CheckedFiles.in(checkpoint);
            Disk.deleteTree(checkpoint);
            store.export(checkpoint).join();
            checked.saveIn(checkpoint);
        } finally {
            Disk.deleteTree(work);
        }
    }

    /** How often the ledger in shard 0's rows has been restored. */
    public static int restoresOf(StoreReader store) {
        byte[] row = store.get(Table.REGISTERS, RowKeys.register(LATEST_REGISTER));
        return row == null ? 0 : Math.toIntExact(REGISTER.decode(row).version());
    }

    private static void turnApiKeysOff(Store store, List<String> revoked, boolean mayBeginTable) {
        byte[] key = RowKeys.register(KeyTable.REGISTER);
        byte[] row = store.get(Table.REGISTERS, key);
        if (row == null && (revoked.isEmpty() || !mayBeginTable)) return;
        Register keys = row == null ? new Register(0, new byte[0]) : REGISTER.decode(row);
        store.put(Table.REGISTERS, key,
                REGISTER.encode(new Register(keys.version() + 1, KeyTable.of(keys).restored(revoked).encode())));
    }
}
