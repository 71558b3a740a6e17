package org.payledger.server.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;
import org.payledger.runtime.Loop;
import org.payledger.server.registers.SharedEdits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A forced quorum on shard 0 may lose a revocation. So after each, the revocations are recovered from shards that have lost
 * nothing, or else every key is turned off, root too. If no admin key is left, the operator's {@link Rescue} gives one, or else a
 * node does. The table says after how many forced quorums that was last done.
 */
public final class KeyReview {
    /** Begins the name of a key that a node has made. The rest names its file. */
    public static final String LEFT_IN = "rescue, in the file ";
    private static final Logger LOG = LoggerFactory.getLogger(KeyReview.class);

    private final Loop loop;
    private final Gateway gateway;
    private final KeyCluster cluster;
    private final ApiKey root;
    private final SharedEdits<KeyTable> edits;
    /** This node's key, until it is known whether that was added. So a write that keeps failing does not fill the directory. */
    private @Nullable ApiKey offered;

    /** It belongs to the loop, as the gateway does. */
    KeyReview(Loop loop, Gateway gateway, KeyCluster cluster, ApiKey root, SharedEdits<KeyTable> edits) {
        this.loop = loop;
        this.gateway = gateway;
        this.cluster = cluster;
        this.root = root;
        this.edits = edits;
    }

    /**
     * Reads the table, once it has been reviewed since the last forced quorum. Any number of nodes may do that at once.
     *
     * @param recover gives shard 0's list the revocations that it has lost, and says whether that is surely all
     */
    CompletableFuture<Register> ensure(Supplier<CompletableFuture<Boolean>> recover) {
        // In the other order, a table from after a loss could be judged by the count from before it.
        return gateway.register(KeyTable.REGISTER).thenCompose(table -> gateway.forcedQuorums(0)
                .thenCompose(forced -> KeyTable.of(table).reviewed() >= forced
                        ? completedFuture(table)
                        : review(forced, recover).thenCompose(_ -> ensure(recover))));
    }

    /**
     * A node that comes late finds the table reviewed, and so cannot undo what an admin has done since. A forced quorum with no
     * rescue is from before 0.5.0, and may be older than the other shards' lists, which then only look whole.
     */
    private CompletableFuture<Register> review(int forced, Supplier<CompletableFuture<Boolean>> recover) {
        return recover.get().thenCompose(
                whole -> Rescue.handedAfter(gateway, forced).thenCompose(rescue -> edits.apply(0, table -> {
                    if (table.reviewed() >= forced) return table;
                    KeyTable trusted = whole && rescue.isPresent() ? table : distrusting(table, rescue);
                    return rescued(trusted, rescue).reviewedAfter(forced);
                })));
    }

    /** Records revocations that the table has lost, whatever keys are left. */
    CompletableFuture<?> retire(Set<Long> numbers) {
        return gateway.forcedQuorums(0).thenCompose(forced -> Rescue.handedAfter(gateway, forced))
                .thenCompose(rescue -> edits.apply(0, table -> {
                    KeyTable left = table;
                    for (ApiKey key : table.live(root)) {
                        if (numbers.contains(key.number())) left = left.retiring(key, root);
                    }
                    return rescued(left, rescue);
                }));
    }

    /** Puts back keys that the table has lost. An earlier forced quorum may have lost their revocations everywhere. */
    CompletableFuture<?> regain(List<ApiKey> keys) {
        return gateway.forcedQuorums(0)
                .thenCompose(forced -> edits.apply(0, table -> table.regaining(forced == 1 ? keys : List.of())));
    }

    /**
     * Adds a key of this node's making to a table that has been reviewed, if no admin key works. That is so after a quorum was forced
     * by a release before 0.5.0, which handed over no {@link Rescue}.
     */
    CompletableFuture<?> keepAdmin(KeyTable read) {
        if (read.hasWorkingAdmin(root)) {
            offered = null;
            return completedFuture(true);
        }
        // With no loss, other nodes have been given a root key that this one has yet to get.
        return gateway.forcedQuorums(0).thenCompose(forced -> forced == 0 ? completedFuture(true) : offerKey());
    }

    private CompletableFuture<Boolean> offerKey() {
        CompletableFuture<ApiKey> made = offered == null ? cluster.leaveRescueKey() : completedFuture(offered);
        return made.thenComposeAsync(key -> {
            offered = key;
            return edits.apply(0, table -> table.rescuedBy(key, root)).thenApply(written -> {
                offered = null;
                LOG.warn("A forced quorum left no admin key that worked{}", hint(KeyTable.of(written)));
                return true;
            });
        }, loop);
    }

    /** Ends a sentence by saying where to find a working key that a node has made, if there is one. */
    String hint(KeyTable table) {
        return table.working(root).stream().map(ApiKey::name).filter(name -> name.startsWith(LEFT_IN)).findFirst()
                .map(name -> ". There is a new admin key: " + name).orElse("");
    }

    private KeyTable rescued(KeyTable table, Optional<Rescue> rescue) {
        return rescue.map(left -> table.rescuedBy(left.key(), root)).orElse(table);
    }

    /** The recovery of the revocations may have added the rescue's key already. */
    private KeyTable distrusting(KeyTable table, Optional<Rescue> rescue) {
        return table.turningOff(
                table.live(root).stream().filter(key -> rescue.isEmpty() || !key.equals(rescue.get().key())).toList());
    }
}
