package org.payledger.server.audit;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.consensus.Origin;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.accounts.ReplacedRows;
import org.payledger.server.objects.BadObject;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.storage.FileCheck;
import org.payledger.storage.StoreView;

/** What the audit needs from its node. Any thread that may block can call it. */
public interface Site {
    /** @param notes null if none were asked for */
    record Round(StoreView view, ReplacedRows.@Nullable Notes notes) {}

    LedgerRules rules();

    int shards();

    /** Who owns each slot; empty while some are moving. */
    Optional<SlotMap> settledSlots();

    /** The nodes that hold a replica of the shard. */
    List<Integer> holders(int shard);

    /** The shards that have a replica on this node. */
    List<Integer> localShards();

    boolean leads(int shard);

    /** The local replica's state between two log entries. Fails unless it is caught up. */
    CompletableFuture<StoreView> view(int shard);

    /**
     * Has the local replica hand over its state at the last moment before its clock passes a time, which is the same
     * state on every replica. The receiver must not block. Completes with false if that moment has passed.
     */
    CompletableFuture<Boolean> viewAt(int shard, long timeMicros, Consumer<StoreView> receiver);

    /** A check of the files that the local replica uses, or would need to start again. */
    CompletableFuture<FileCheck> checkFiles(int shard);

    /** Reads back the local replica's log and checkpoint, and says what is damaged. The replica sees to its repair. */
    CompletableFuture<Optional<String>> checkLog(int shard);

    /** A {@link #view}, and the notes that end with it. See {@link org.payledger.ledger.shard.Shard#takeReplacedRows}. */
    CompletableFuture<Round> endRound(int shard, @Nullable Encoder spare, int spaceBytes);

    /** Has the local replica take no more notes. */
    void stopNotes(int shard);

    /** See {@link org.payledger.consensus.Replica#reportFault}. */
    void reportFault(int shard, RuntimeException failure);

    /** Says whether there is a finding against the local replica, which then gives way to any that has none. */
    void suspect(int shard, boolean hasFinding);

    /** Stops the local replica, whose rows are wrong, until it has been rebuilt from its peers. */
    void rebuild(int shard, String reason);

    /** The local replica's, or null if there is none. */
    @Nullable
    Origin origin(int shard);

    /** Differs whenever the local replica has loaded its state anew, and so may hold another history. */
    default @Nullable Object load(int shard) {
        return null;
    }

    /** See {@link org.payledger.consensus.Replica#compared}. */
    void compared(int shard, Origin copy);

    /** The same for a copy that has matched all the others. They may share its origin, so its rows must match its journal too. */
    default void matchedAll(int shard, Origin copy) {
        compared(shard, copy);
    }

    /** Where the local replica's findings are kept. The file goes when the replica is rebuilt or deleted. */
    Path findingsFile(int shard);

    /** Where a volume's objects are. */
    VolumeFiles filesOf(Volume volume);

    /** The size of the scrub's {@link Sample}. */
    default long sampledRecords() {
        return 100_000;
    }

    <T> CompletableFuture<T> ask(Function<Gateway, CompletableFuture<T>> call);

    /** Hears of a bad object in the archive, which is no fault of a replica's. */
    default void met(Volume volume, BadObject bad) {}
}
