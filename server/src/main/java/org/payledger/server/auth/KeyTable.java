package org.payledger.server.auth;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.model.Register;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;

/**
 * The replicated part of the API keys. The root key is in each node's configuration instead, so that a new or restored
 * cluster can be reached at all; revoking it is recorded here.
 *
 * @param revoked the hashes of the root key, if it is revoked, and of the latest others, which a late copy of a request
 *        must not create again
 */
record KeyTable(int format, List<ApiKey> created, List<String> revoked) {
    private static final int FORMAT = 1;
    private static final int MAX_KEYS = 1000;
    private static final Codec<KeyTable> CODEC = Codec.of(KeyTable.class);

    KeyTable {
        if (format != FORMAT)
            throw new IllegalArgumentException("API keys in format " + format + " need a later release");
    }

    static KeyTable of(Register register) {
        return register.version() == 0 ? new KeyTable(FORMAT, List.of(), List.of()) : CODEC.decode(register.value());
    }

    byte[] encode() {
        return CODEC.encode(this);
    }

    List<ApiKey> live(ApiKey root) {
        return revoked.contains(root.hash())
                ? created
                : Stream.concat(Stream.of(root), created.stream()).toList();
    }

    /** Adds a key, unless an earlier attempt has. */
    KeyTable with(ApiKey key, ApiKey root) {
        if (created.stream().anyMatch(key::isSameAs)) return this;
        if (revoked.contains(key.hash()) || live(root).stream().map(ApiKey::hash).anyMatch(key.hash()::equals)) {
            throw new Problem(422, "api_key_exists", "this secret belongs to another key, or to a revoked one");
        }
        if (created.size() >= MAX_KEYS) {
            throw new Problem(422, "too_many_api_keys", "there may be at most " + MAX_KEYS + " API keys");
        }
        return new KeyTable(format, Stream.concat(created.stream(), Stream.of(key)).toList(), revoked);
    }

    KeyTable without(ApiKey key, ApiKey root) {
        List<ApiKey> live = live(root);
        if (!live.contains(key)) return this;
        if (live.stream().noneMatch(other -> !other.equals(key) && other.permission() == Permission.ADMIN)) {
            throw new Problem(422, "last_admin_key", "create another admin key before revoking this one");
        }
        List<String> hashes = new ArrayList<>(revoked);
        hashes.add(key.hash());
        if (hashes.size() > MAX_KEYS) hashes.remove(hashes.getFirst().equals(root.hash()) ? 1 : 0);
        return new KeyTable(format, created.stream().filter(other -> !other.equals(key)).toList(), hashes);
    }
}
