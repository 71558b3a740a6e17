package org.payledger.server.auth;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
    private static final String PREFIX = "admin_api_keys/";
    private static final int MOST_KEYS = 32;
    private static final int COPIES_AT_ONCE = 8;
    private static final Codec<Kept> CODEC = Codec.of(Kept.class);

    /** Newest first. */
    private record Kept(List<ApiKey> keys) {
        static List<ApiKey> in(Register register) {
            return register.version() == 0 ? List.of() : CODEC.decode(register.value()).keys;
        }
    }

    private final Gateway gateway;
    private final KeyCluster cluster;
    private final String register;
    private final SharedEdits<List<ApiKey>> edits;
    /** The shards to which this process has copied the keys because of a rotation, or is copying them. */
    private final Set<Integer> copiedTo = ConcurrentHashMap.newKeySet();

    /** A restored ledger has another id, so it takes back no key of its backup, which may have been revoked since. */
    SpareKeys(Executor loop, Gateway gateway, KeyCluster cluster) {
        this.gateway = gateway;
        this.cluster = cluster;
        register = PREFIX + cluster.id();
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
        return gateway.register(shard, register).thenCombine(gateway.register(shard, earlierRegisters().getFirst()),
                (own, earlier) -> Stream.concat(Kept.in(own).stream(), Kept.in(earlier).stream()).distinct().toList());
    }

    /** While the peer secret is being rotated, each call copies the keys to a few more shards, before their old name is lost. */
    void outliveRotation() {
        if (earlierRegisters().size() == 1) return;
        IntStream.range(1, gateway.shards()).filter(shard -> !copiedTo.contains(shard)).limit(COPIES_AT_ONCE)
                .forEach(shard -> {
                    copiedTo.add(shard);
                    handTo(shard).exceptionally(_ -> copiedTo.remove(shard));
                });
    }

    /** Releases before 0.8.0 named the register by the peer secret. */
    private List<String> earlierRegisters() {
        return cluster.vouchersFor("admin_api_keys").stream()
                .map(voucher -> PREFIX + ApiKey.idOf(Secrets.hash(voucher))).toList();
    }

    private CompletableFuture<Boolean> keep(int shard, List<ApiKey> keys) {
        return edits.apply(shard, kept -> kept.containsAll(keys)
                ? kept
                : Stream.concat(keys.stream(), kept.stream()).distinct().limit(MOST_KEYS).toList())
                .thenApply(_ -> true);
    }
}
