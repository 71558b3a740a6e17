package org.payledger.server.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;
import org.payledger.runtime.Loop;
import org.payledger.server.registers.SharedEdits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A forced quorum on shard 0 may lose a revocation. So after each, the revocations are recovered from shards that have lost
 * nothing, or else the keys are turned off, as after a restore. If no admin key is left, the operator's {@link Rescue} gives one, or else a node does.
 * A register says after how many that was last done.
 */
public final class KeyReview {
    public static final String REGISTER = "api_keys_reviewed";
    /** Begins the name of a key that a node has made. The rest names its file. */
    public static final String LEFT_IN = "rescue, in the file ";
    private static final Logger LOG = LoggerFactory.getLogger(KeyReview.class);
    private static final Codec<Reviewed> CODEC = Codec.of(Reviewed.class);

    private record Reviewed(int forcedQuorums) {}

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
     * Makes sure that a quorum which has just been forced is reviewed, however late. Without the register, it would pass for one
     * that an earlier release forced as soon as it had been repaired.
     */
    public static CompletableFuture<Optional<Register>> makeDue(Gateway gateway, Optional<Rescue> rescue) {
        return rescue.map(left -> left.handOver(gateway)).orElse(completedFuture(true))
                .thenCompose(_ -> gateway.register(REGISTER)).thenCompose(last -> last.version() == 0
                        ? gateway.compareAndSet(REGISTER, 0, none())
                        : completedFuture(Optional.<Register>empty()));
    }

    /** What the register holds in a restored ledger, which counts its forced quorums from 0 again. */
    public static byte[] none() {
        return CODEC.encode(new Reviewed(0));
    }

    /**
     * Completes once the keys have been reviewed since the last forced quorum. Any number of nodes may do it at once.
     *
     * @param recover gives shard 0's list the revocations that it has lost, and says whether that is surely all
     */
    CompletableFuture<Boolean> ensure(Supplier<CompletableFuture<Boolean>> recover) {
        return gateway.forcedQuorums(0).thenCompose(forced -> gateway.register(REGISTER).thenCompose(last -> {
            boolean first = last.version() == 0;
            if (!first && CODEC.decode(last.value()).forcedQuorums == forced) return completedFuture(true);
            // With no register, either the quorum has just lost it, or an earlier release forced that and its keys must go on.
            CompletableFuture<Boolean> isDue = first && forced > 0
                    ? cluster.firstShardHasOneCopy().whenCompleteAsync((_, _) -> {}, loop)
                    : completedFuture(forced > 0);
            byte[] reviewed = CODEC.encode(new Reviewed(forced));
            return isDue.thenCompose(due -> due ? review(forced, recover) : completedFuture(true))
                    .thenCompose(_ -> gateway.compareAndSet(REGISTER, last.version(), reviewed))
                    .thenCompose(_ -> ensure(recover));
        }));
    }

    /** The table itself says that it has been reviewed, so a node that comes late cannot undo what an admin has done since. */
    private CompletableFuture<Boolean> review(int forced, Supplier<CompletableFuture<Boolean>> recover) {
        return recover.get().thenCompose(whole -> Rescue.handedAfter(gateway, forced)
                .thenCompose(rescue -> edits.apply(0, table -> table.reviewed() >= forced
                        ? table
                        : rescued(whole ? table : distrusting(table, rescue), rescue).reviewedAfter(forced))))
                .thenApply(_ -> true);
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
     * Adds a key of this node's making to a table that has been reviewed, if no admin key works. That is so where the survivor or
     * the command was of 0.4.0, which hand over no {@link Rescue}.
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

    /** Root can be revoked only once another admin key exists, and the operator then goes over to that. */
    private KeyTable distrusting(KeyTable table, Optional<Rescue> rescue) {
        // The recovery of the revocations may have added the new key already.
        List<ApiKey> old = table.created().stream().filter(key -> rescue.isEmpty() || !key.equals(rescue.get().key()))
                .toList();
        boolean usesRoot = rescue.map(left -> left.operatorsHash().equals(root.hash())).orElse(true);
        return usesRoot && old.stream().noneMatch(ApiKey::isAdmin)
                ? table.turningOff(old)
                : table.turningOff(old).turningOff(List.of(root));
    }
}
