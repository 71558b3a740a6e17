package org.payledger.server.auth;

import java.util.List;
import java.util.stream.Stream;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.model.Register;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;

/**
 * The replicated part of the API keys. The root key is in each node's configuration instead, so that a new or restored
 * cluster can be reached at all; revoking it is recorded here.
 */
record KeyTable(int format, List<ApiKey> created, List<String> revokedRootHashes) {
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
        return revokedRootHashes.contains(root.hash())
                ? created
                : Stream.concat(Stream.of(root), created.stream()).toList();
    }

    KeyTable with(ApiKey key) {
        if (created.contains(key)) return this;
        if (created.size() >= MAX_KEYS) {
            throw new Problem(422, "too_many_api_keys", "there may be at most " + MAX_KEYS + " API keys");
        }
        return new KeyTable(format, Stream.concat(created.stream(), Stream.of(key)).toList(), revokedRootHashes);
    }

    KeyTable without(ApiKey key, ApiKey root) {
        List<ApiKey> live = live(root);
        if (!live.contains(key)) return this;
        if (live.stream().noneMatch(other -> !other.equals(key) && other.permission() == Permission.ADMIN)) {
            throw new Problem(422, "last_admin_key", "create another admin key before revoking this one");
        }
        return key.equals(root)
                ? new KeyTable(format, created,
                        Stream.concat(revokedRootHashes.stream(), Stream.of(key.hash())).toList())
                : new KeyTable(format, created.stream().filter(other -> !other.equals(key)).toList(),
                        revokedRootHashes);
    }
}
