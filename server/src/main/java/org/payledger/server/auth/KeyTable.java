package org.payledger.server.auth;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Register;
import org.payledger.server.http.Problem;

/**
 * The replicated part of the API keys. The root key is in each node's configuration instead, so that a new or restored
 * cluster can be reached at all; revoking it is recorded here.
 *
 * @param revoked the hashes of the root key, if it is revoked, and of the latest others, which a late copy of a request
 *        must not create again
 * @param off the hashes of the keys that came through a restore or a forced quorum, and that no admin has turned on since
 * @param retired the latest revoked keys, so that a repeated revocation gets the first one's answer
 * @param reviewed the number of the forced quorum after which the {@link KeyReview} last changed this, or 0
 */
public record KeyTable(List<ApiKey> created, List<String> revoked, List<String> off, List<ApiKey> retired,
        int reviewed) {
    /** The name of the register that holds the table, on shard 0. */
    public static final String REGISTER = "api_keys";
    public static final int MAX_KEYS = 1000;
    private static final int FORMAT = 2;
    private static final Codec<First> FIRST = Codec.of(First.class);
    private static final Codec<Second> SECOND = Codec.of(Second.class);
    private static final Codec<Third> THIRD = Codec.of(Third.class);

    private record First(int format, List<ApiKey> created, List<String> revoked) {}

    /** Follows from format 2. */
    private record Second(List<String> off, List<ApiKey> retired) {}

    /** May follow that. 0.4.0 does not read it, and drops it when it changes the table. */
    private record Third(int reviewed) {}

    public static KeyTable of(Register register) {
        if (register.version() == 0) return new KeyTable(List.of(), List.of(), List.of(), List.of(), 0);
        Decoder in = new Decoder(register.value());
        First first = FIRST.read(in);
        if (first.format > FORMAT)
            throw new IllegalArgumentException("API keys in format " + first.format + " need a later release");
        Second second = first.format == 1 ? new Second(List.of(), List.of()) : SECOND.read(in);
        return new KeyTable(first.created, first.revoked, second.off, second.retired,
                in.hasMore() ? THIRD.read(in).reviewed : 0);
    }

    public byte[] encode() {
        Encoder out = new Encoder(256);
        FIRST.write(out, new First(FORMAT, created, revoked));
        SECOND.write(out, new Second(off, retired));
        if (reviewed > 0) THIRD.write(out, new Third(reviewed));
        return out.take();
    }

    /** A backup cannot know which of its keys were revoked after it was taken, so none is trusted. An archive knows of some. */
    public KeyTable restored(List<String> revokedSince) {
        KeyTable table = this;
        for (ApiKey key : created) {
            if (revokedSince.contains(key.hash())) table = table.retiring(key, key);
        }
        // Keys that were made later must not be made again by a caller who sends old requests.
        List<String> hashes = Stream.concat(table.revoked.stream(), revokedSince.stream()).distinct().limit(MAX_KEYS)
                .toList();
        return new KeyTable(table.created, hashes, table.off, table.retired, 0).turningOff(table.created);
    }

    KeyTable reviewedAfter(int forcedQuorums) {
        return new KeyTable(created, revoked, off, retired, forcedQuorums);
    }

    boolean hasWorkingAdmin(ApiKey root) {
        return working(root).stream().anyMatch(ApiKey::isAdmin);
    }

    KeyTable turningOff(List<ApiKey> keys) {
        Stream<String> hashes = keys.stream().map(ApiKey::hash).filter(hash -> !revoked.contains(hash));
        return new KeyTable(created, revoked, Stream.concat(off.stream(), hashes).distinct().toList(), retired,
                reviewed);
    }

    /** Adds an admin key if none works, even to a table that is full. */
    KeyTable rescuedBy(ApiKey key, ApiKey root) {
        if (hasWorkingAdmin(root) || created.contains(key) || revoked.contains(key.hash()))
            return this;
        return new KeyTable(Stream.concat(created.stream(), Stream.of(key)).toList(), revoked, off, retired, reviewed);
    }

    /** The keys that have not been revoked, whether on or off. */
    List<ApiKey> live(ApiKey root) {
        return revoked.contains(root.hash())
                ? created
                : Stream.concat(Stream.of(root), created.stream()).toList();
    }

    List<ApiKey> working(ApiKey root) {
        return live(root).stream().filter(this::isOn).toList();
    }

    boolean isOn(ApiKey key) {
        return !off.contains(key.hash()) && !revoked.contains(key.hash());
    }

    /** Finds a key that is live or was lately revoked. */
    Optional<ApiKey> find(String id, ApiKey root) {
        return Stream.concat(live(root).stream(), retired.stream()).filter(key -> key.id().equals(id)).findFirst();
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
        return new KeyTable(Stream.concat(created.stream(), Stream.of(key)).toList(), revoked, off, retired, reviewed);
    }

    /** Adds those of some keys that it has never heard of, as far as there is room. */
    KeyTable regaining(List<ApiKey> keys) {
        Stream<ApiKey> lost = keys.stream().distinct().filter(key -> !revoked.contains(key.hash())
                && created.stream().map(ApiKey::hash).noneMatch(key.hash()::equals));
        return new KeyTable(Stream.concat(created.stream(), lost).limit(Math.max(MAX_KEYS, created.size())).toList(),
                revoked, off, retired, reviewed);
    }

    KeyTable turningOn(ApiKey key) {
        return new KeyTable(created, revoked, offBut(key), retired, reviewed);
    }

    KeyTable without(ApiKey key, ApiKey root) {
        if (!live(root).contains(key)) return this;
        if (working(root).stream().noneMatch(other -> !other.equals(key) && other.isAdmin())) {
            throw new Problem(422, "last_admin_key", "create another admin key before revoking this one");
        }
        return retiring(key, root);
    }

    /** Records the revocation of a live key, whatever keys are left. */
    KeyTable retiring(ApiKey key, ApiKey root) {
        List<String> hashes = new ArrayList<>(revoked);
        hashes.add(key.hash());
        if (hashes.size() > MAX_KEYS) hashes.remove(hashes.getFirst().equals(root.hash()) ? 1 : 0);
        return new KeyTable(created.stream().filter(other -> !other.equals(key)).toList(), hashes, offBut(key),
                Stream.concat(Stream.of(key), retired.stream()).limit(MAX_KEYS).toList(), reviewed);
    }

    private List<String> offBut(ApiKey key) {
        return off.stream().filter(hash -> !hash.equals(key.hash())).toList();
    }
}
