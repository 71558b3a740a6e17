package org.payledger.server.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;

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

    private final String register;

    /** A restored ledger has another secret, so it takes back no key of its backup, which may have been revoked since. */
    SpareKeys(KeyCluster cluster) {
        register = "admin_api_keys/" + ApiKey.idOf(Secrets.hash(cluster.voucherFor("admin_api_keys")));
    }

    /** Copies a key that the table has to every shard that answers. Never fails. */
    CompletableFuture<Void> keep(Gateway caller, ApiKey key) {
        return CompletableFuture.allOf(IntStream.range(1, caller.shards())
                .mapToObj(shard -> keep(caller, shard, List.of(key)).exceptionally(_ -> false))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Copies the admin keys that work to a shard that has been added. */
    CompletableFuture<Boolean> handTo(Gateway gateway, int shard) {
        return gateway.register(KeyTable.REGISTER).thenApply(KeyTable::of)
                .thenCompose(table -> keep(gateway, shard, table.created().reversed().stream()
                        .filter(key -> key.isAdmin() && table.isOn(key)).limit(MOST_KEYS)
                        .toList()));
    }

    CompletableFuture<List<ApiKey>> on(Gateway gateway, int shard) {
        return gateway.register(shard, register).thenApply(Kept::in);
    }

    private CompletableFuture<Boolean> keep(Gateway caller, int shard, List<ApiKey> keys) {
        return caller.register(shard, register).thenCompose(read -> {
            List<ApiKey> kept = Kept.in(read);
            if (kept.containsAll(keys)) return completedFuture(true);
            var more = new Kept(Stream.concat(keys.stream(), kept.stream()).distinct().limit(MOST_KEYS).toList());
            return caller.compareAndSet(shard, register, read.version(), CODEC.encode(more))
                    .thenCompose(_ -> keep(caller, shard, keys));
        });
    }
}
