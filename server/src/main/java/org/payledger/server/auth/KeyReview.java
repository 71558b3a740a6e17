package org.payledger.server.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;

/**
 * A forced quorum on shard 0 may lose a revocation. So after each, the revocations are recovered from shards that have lost
 * nothing, or else the keys are turned off, as after a restore. If no admin key is left, the operator's {@link Rescue} gives one.
 * A register says after how many that was last done.
 */
public final class KeyReview {
    public static final String REGISTER = "api_keys_reviewed";
    private static final Codec<Reviewed> CODEC = Codec.of(Reviewed.class);

    private record Reviewed(int forcedQuorums) {}

    private KeyReview() {}

    /**
     * Makes sure that a quorum which has just been forced is reviewed, however late. Without the register, it would pass for one
     * that an earlier release forced as soon as it had been repaired.
     */
    public static CompletableFuture<Optional<Register>> makeDue(Gateway gateway, Optional<Rescue> rescue) {
        return rescue.map(left -> left.handOver(gateway)).orElse(completedFuture(true))
                .thenCompose(_ -> gateway.register(REGISTER)).thenCompose(last -> last.version() == 0
                        ? gateway.compareAndSet(REGISTER, 0, CODEC.encode(new Reviewed(0)))
                        : completedFuture(Optional.<Register>empty()));
    }

    /**
     * Completes once the keys have been reviewed since the last forced quorum. Any number of nodes may do it at once.
     *
     * @param recover gives shard 0's list the revocations that it has lost, and says whether that is surely all
     * @param hasOneCopy see {@link KeyCluster#firstShardHasOneCopy}; it completes on the gateway's loop
     */
    static CompletableFuture<Boolean> ensure(Gateway gateway, ApiKey root, Supplier<CompletableFuture<Boolean>> recover,
            Supplier<CompletableFuture<Boolean>> hasOneCopy) {
        return gateway.forcedQuorums(0).thenCompose(forced -> gateway.register(REGISTER).thenCompose(last -> {
            boolean first = last.version() == 0;
            if (!first && CODEC.decode(last.value()).forcedQuorums == forced) return completedFuture(true);
            // With no register, either the quorum has just lost it, or an earlier release forced that and its keys must go on.
            CompletableFuture<Boolean> isDue = first && forced > 0 ? hasOneCopy.get() : completedFuture(forced > 0);
            byte[] reviewed = CODEC.encode(new Reviewed(forced));
            return isDue.thenCompose(due -> due ? review(gateway, root, forced, recover) : completedFuture(true))
                    .thenCompose(_ -> gateway.compareAndSet(REGISTER, last.version(), reviewed))
                    .thenCompose(_ -> ensure(gateway, root, recover, hasOneCopy));
        }));
    }

    private static CompletableFuture<Boolean> review(Gateway gateway, ApiKey root, int forced,
            Supplier<CompletableFuture<Boolean>> recover) {
        return recover.get()
                .thenCompose(whole -> Rescue.handedAfter(gateway, forced).thenCompose(rescue -> edit(gateway,
                        table -> rescued(whole ? table : distrusting(table, root, rescue), root, rescue))));
    }

    /** Records revocations that the table has lost, whatever keys are left. */
    static CompletableFuture<Boolean> retire(Gateway gateway, ApiKey root, Set<Long> numbers) {
        return gateway.forcedQuorums(0).thenCompose(forced -> Rescue.handedAfter(gateway, forced))
                .thenCompose(rescue -> edit(gateway, table -> {
                    KeyTable left = table;
                    for (ApiKey key : table.live(root)) {
                        if (numbers.contains(key.number())) left = left.retiring(key, root);
                    }
                    return rescued(left, root, rescue);
                }));
    }

    private static KeyTable rescued(KeyTable table, ApiKey root, Optional<Rescue> rescue) {
        return rescue.map(left -> table.rescuedBy(left.key(), root)).orElse(table);
    }

    /**
     * Root can be revoked only once another admin key exists, and the operator then goes over to that. It stays on all the
     * same if no new key can take its place.
     */
    private static KeyTable distrusting(KeyTable table, ApiKey root, Optional<Rescue> rescue) {
        if (rescue.isEmpty()) return table.restored();
        // Another node may have finished this review already.
        List<ApiKey> old = table.created().stream().filter(key -> !key.equals(rescue.get().key())).toList();
        return rescue.get().operatorsHash().equals(root.hash()) && old.stream().noneMatch(ApiKey::isAdmin)
                ? table.turningOff(old)
                : table.turningOff(old).turningOff(List.of(root));
    }

    /** Changes the table with no admin's word. The edit must be idempotent. */
    static CompletableFuture<Boolean> edit(Gateway gateway, UnaryOperator<KeyTable> edit) {
        return gateway.register(KeyTable.REGISTER).thenCompose((Register read) -> {
            KeyTable table = KeyTable.of(read);
            KeyTable edited = edit.apply(table);
            return table.equals(edited)
                    ? completedFuture(true)
                    : gateway.compareAndSet(KeyTable.REGISTER, read.version(), edited.encode())
                            .thenCompose(written -> written.isPresent() ? completedFuture(true) : edit(gateway, edit));
        });
    }
}
