package org.payledger.server.auth;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;
import org.payledger.server.registers.SharedEdits;

/**
 * Copies of the latest admin keys on the shards other than 0. Those shards remember the revocation of an old admin key, so they
 * must remember its replacement too, or a forced quorum on shard 0 would leave the operator with neither.
 */
final class SpareKeys {
    private static final int MOST_KEYS = 32;
    private static final Codec<Kept> CODEC = Codec.of(Kept.class);

    /** Newest first. */
    private record Kept(List<ApiKey> keys) {
        static List<ApiKey> in(Register register) {
            return register.version() == 0 ? List.of() : CODEC.decode(register.value()).keys;
        }
    }

    private final Gateway gateway;
    private final String register;
    private final SharedEdits<List<ApiKey>> edits;

    /** A restored ledger has another secret, so it takes back no key of its backup, which may have been revoked since. */
    SpareKeys(Executor loop, Gateway gateway, KeyCluster cluster) {
        this.gateway = gateway;
        register = "admin_api_keys/" + ApiKey.idOf(Secrets.hash(cluster.voucherFor("admin_api_keys")));
        edits = new SharedEdits<>(loop, gateway, register, Kept::in, keys -> CODEC.encode(new Kept(keys)));
    }

    /** Copies a key that the table has to every shard that answers. Never fails. */
    CompletableFuture<Void> keep(ApiKey key) {
        return CompletableFuture.allOf(IntStream.range(1, gateway.shards())
                .mapToObj(shard -> keep(shard, List.of(key)).exceptionally(_ -> false))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Copies the admin keys that work to a shard that has been added. */
    CompletableFuture<Boolean> handTo(int shard) {
        return gateway.register(KeyTable.REGISTER).thenApply(KeyTable::of)
                .thenCompose(table -> keep(shard, table.created().reversed().stream()
                        .filter(key -> key.isAdmin() && table.isOn(key)).limit(MOST_KEYS)
                        .toList()));
    }

    CompletableFuture<List<ApiKey>> on(int shard) {
        return gateway.register(shard, register).thenApply(Kept::in);
    }

    private CompletableFuture<Boolean> keep(int shard, List<ApiKey> keys) {
        return edits.apply(shard, kept -> kept.containsAll(keys)
                ? kept
                : Stream.concat(keys.stream(), kept.stream()).distinct().limit(MOST_KEYS).toList())
                .thenApply(_ -> true);
    }
}
