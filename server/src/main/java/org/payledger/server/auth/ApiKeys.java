package org.payledger.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Register;
import org.payledger.runtime.Loop;
import org.payledger.server.http.Authenticator;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Scope;
import org.payledger.server.registers.SharedEdits;

/**
 * The cluster's API keys. They live in a replicated register, and each node checks callers against its own copy, so no
 * request waits for that register's shard. The copy is renewed at intervals, and at once when an unknown key is seen:
 * a new key works everywhere immediately. {@link Revocations} stop a revoked one everywhere.
 *
 * <p>An operator must be able to read the status of a node that reaches no shard, and so can confirm no key. The root key
 * may do that, so its revocation is complete only when every node has saved it. Any other key needs a
 * {@linkplain Secrets#voucher voucher}.
 */
public final class ApiKeys implements Authenticator, AutoCloseable {
    /** The detail of the 401 that a revoked key gets. */
    public static final String REVOKED = "the API key in Authorization has been revoked";
    /** Follows that, if the key has asked for its own revocation again and that is complete. */
    public static final String EVERYWHERE = ", and no node accepts it";
    private static final String REGISTER = KeyTable.REGISTER;
    private static final Copy UNLOADED = new Copy(0, new Register(-1, new byte[0]), KeyTable.of(Register.UNSET),
            Map.of());
    /** How long a node that starts with a saved copy waits for a newer one, before it goes by any shard's revocations. */
    private static final long FIRST_READ_MILLIS = 1000;
    private static final long POLL_MILLIS = 1000;
    /** Larger clusters poll more slowly, so that the register's shard hears about a hundred reads a second at most. */
    private static final long POLL_MILLIS_PER_NODE = 10;
    /** The same for nodes that have no copy yet, whose reads must not swamp a shard that is trying to elect. */
    private static final long FIRST_POLL_MILLIS_PER_NODE = 3;
    /** The least time between reads, however many unknown keys arrive. */
    private static final long PAUSE_MILLIS = 50;

    /** @param generation counts this node's copies, since a forced quorum can take the register's version back */
    private record Copy(long generation, Register register, KeyTable table, Map<String, ApiKey> byHash) {}

    /** A key, and whether it works. */
    public record Listed(ApiKey key, boolean on) {}

    private final ApiKey root;
    private final KeyCache cache;
    private final Loop loop;
    private final KeyCluster cluster;
    private final Revocations revocations;
    private final KeyReview review;
    private final SpareKeys spares;
    private final SharedEdits<KeyTable> edits;
    /** What the shards' lists and earlier copies have named, which the copy may not show yet. */
    private final Set<Long> revoked = ConcurrentHashMap.newKeySet();
    /** The revocations that are being made sure of for the keys themselves. */
    private final Map<String, CompletableFuture<Boolean>> repeats = new ConcurrentHashMap<>();
    private volatile Copy copy = UNLOADED;
    /** Whether the copy is recent enough that the shards' lists have every revocation that it lacks. */
    private volatile boolean covered;
    private volatile boolean closed;

    // Only on the loop. A read in progress began too early to serve a later caller, who waits for the next.
    private boolean reading;
    private @Nullable CompletableFuture<Register> nextRead;
    /** After how many forced quorums the archive's revocations were last read. */
    private int archiveReadAfter = -1;
    private CompletableFuture<?> archiveRead = CompletableFuture.completedFuture(true);

    /** @param gateway belongs to the loop */
    public ApiKeys(String rootHash, Path cacheFile, Loop loop, Gateway gateway, KeyCluster cluster) {
        this.cluster = cluster;
        this.root = new ApiKey(rootHash, "root", Permission.ADMIN, 0);
        this.cache = new KeyCache(cacheFile, loop);
        this.loop = loop;
        edits = new SharedEdits<>(loop, gateway, REGISTER, KeyTable::of, KeyTable::encode);
        spares = new SpareKeys(loop, gateway, cluster);
        review = new KeyReview(loop, gateway, cluster, root, edits);
        revocations = new Revocations(loop, gateway, cluster, review, spares, this::noteRevoked,
                () -> copy.table().retired().stream().map(ApiKey::number).toList(), this::renew);
        cache.load().ifPresent(register -> copy = copyOf(register));
        covered = loaded() && cache.isCoveredByLists();
    }

    public void start() {
        loop.execute(() -> {
            CompletableFuture.anyOf(renew(), loop.after(MILLISECONDS.toNanos(FIRST_READ_MILLIS)))
                    .whenCompleteAsync((_, _) -> revocations.run(), loop);
            poll();
        });
    }

    /** Until it is, not even the root key works here: it may have been revoked. */
    public boolean loaded() {
        return copy.generation() > 0;
    }

    @Override
    public Permission permissionOf(String key) {
        ApiKey known = copy.byHash().get(Secrets.hash(key));
        return known == null ? Permission.PUBLIC : known.permission();
    }

    @Override
    public OptionalInt maxInFlightOf(String key) {
        ApiKey known = copy.byHash().get(Secrets.hash(key));
        return known == null || known.maxInFlight() == null ? OptionalInt.empty() : OptionalInt.of(known.maxInFlight());
    }

    @Override
    public Set<Scope> scopesOf(String key) {
        ApiKey known = copy.byHash().get(Secrets.hash(key));
        return known == null || known.scopes() == null ? Set.of() : Set.copyOf(known.scopes());
    }

    @Override
    public long numberOf(String key) {
        return ApiKey.numberOf(Secrets.hash(key));
    }

    @Override
    public long generation() {
        return copy.generation();
    }

    @Override
    public boolean isCurrent() {
        return covered && revocations.isLeased();
    }

    @Override
    public CompletableFuture<?> lookFor(String key) {
        if (isRevoked(Secrets.hash(key))) return CompletableFuture.failedFuture(Problem.unauthorized(REVOKED));
        if (covered && permissionOf(key) != Permission.PUBLIC)
            return revocations.confirm().thenRun(() -> explainRefusal(key));
        return lookForUnknown(key).thenCompose(_ -> confirmIfKnown(key)).thenRun(() -> explainRefusal(key));
    }

    @Override
    public boolean mayReadStatusUnconfirmed(String key, @Nullable String voucher) {
        return Secrets.hash(key).equals(root.hash()) || (voucher != null
                && cluster.vouchersFor(key).stream()
                        .anyMatch(good -> MessageDigest.isEqual(good.getBytes(UTF_8), voucher.getBytes(UTF_8))));
    }

    /** Whether this node would refuse the root key even if it started again and reached no shard. */
    public boolean hasSavedRootRevocation() {
        return KeyTable.of(cache.saved()).revoked().contains(root.hash());
    }

    private CompletableFuture<Boolean> confirmIfKnown(String key) {
        return permissionOf(key) == Permission.PUBLIC ? CompletableFuture.completedFuture(true) : revocations.confirm();
    }

    private boolean isRevoked(String hash) {
        return revoked.contains(ApiKey.numberOf(hash)) || copy.table().revoked().contains(hash);
    }

    private void explainRefusal(String key) {
        String hash = Secrets.hash(key);
        if (isRevoked(hash)) throw Problem.unauthorized(REVOKED);
        if (copy.table().off().contains(hash)) {
            throw Problem
                    .unauthorized("the API key in Authorization is off until an admin turns it on, since a restore or a"
                            + " forced quorum may have lost its revocation" + review.hint(copy.table()));
        }
    }

    private CompletableFuture<?> lookForUnknown(String key) {
        boolean isRoot = Secrets.hash(key).equals(root.hash());
        if (!Secrets.looksLikeApiKey(key) && !isRoot) return CompletableFuture.completedFuture(true);
        var renewed = CompletableFuture.supplyAsync(this::renew, loop).thenCompose(read -> read);
        if (!isRoot || loaded()) return renewed;
        // Not even the status can be read without a key, so whoever made the cluster is told why it has not started.
        return renewed.exceptionallyCompose(_ -> cluster.trouble().thenApply(why -> {
            throw Problem.unavailable("this node has yet to read the API keys from shard 0. " + why);
        }));
    }

    public CompletableFuture<List<Listed>> list(Gateway caller) {
        return caller.register(REGISTER).thenApply(KeyTable::of).thenApply(
                table -> table.live(root).stream().map(key -> new Listed(key, table.isOn(key))).toList());
    }

    /**
     * Completes with the key as it is kept, which an earlier attempt may have created.
     *
     * @param actor the secret of the admin key that asks, here and in the other changes
     */
    public CompletableFuture<Listed> add(String actor, ApiKey key) {
        return change(actor, Logged.API_KEY_CREATE, key.id(), table -> table.with(key, root))
                .thenApply(written -> listed(written, key.id()))
                .thenCompose(added -> added.on && key.isAdmin()
                        ? spares.keep(added.key).thenApply(_ -> added)
                        : CompletableFuture.completedFuture(added));
    }

    public CompletableFuture<Listed> turnOn(String actor, String id) {
        return change(actor, Logged.API_KEY_ENABLE, id, table -> table.turningOn(
                table.find(id, root).filter(table.live(root)::contains).orElseThrow(ApiKeys::notFound)))
                .thenApply(written -> listed(written, id));
    }

    /** Completes once no node accepts the key. Doing it again gives the same answer. */
    public CompletableFuture<Listed> revoke(String actor, String id) {
        return change(actor, Logged.API_KEY_REVOKE, id, table -> table.without(listed(table, id).key, root))
                .thenApply(written -> listed(written, id))
                .thenCompose(gone -> bind(gone.key).thenApply(_ -> gone));
    }

    @Override
    public CompletableFuture<?> lookForRevoker(String key, String id) {
        String hash = Secrets.hash(key);
        return lookFor(key).exceptionallyCompose(failure -> {
            ApiKey own = copy.table().find(id, root).filter(found -> found.hash().equals(hash)).orElse(null);
            if (own == null || !own.isAdmin() || !isRevoked(hash))
                return CompletableFuture.failedFuture(failure);
            CompletableFuture<Boolean> repeat = repeats.compute(hash,
                    (_, running) -> running != null && !running.isDone()
                            ? running
                            : CompletableFuture.completedFuture(own).thenComposeAsync(this::bind,
                                    loop));
            return repeat.thenApply(_ -> {
                throw Problem.unauthorized(REVOKED + EVERYWHERE);
            });
        });
    }

    private CompletableFuture<Boolean> bind(ApiKey key) {
        return revocations.publish(key).thenCompose(
                _ -> key.hash().equals(root.hash())
                        ? confirmRootRevocation()
                        : CompletableFuture.completedFuture(true));
    }

    private CompletableFuture<Boolean> confirmRootRevocation() {
        return cluster.nodesThatMayKeepRoot().thenApply(nodes -> {
            if (nodes.isEmpty()) return true;
            throw Problem.unavailable("the root key is revoked, but the nodes " + nodes
                    + " have not confirmed that. They may show it their status while they reach no shard."
                    + " Start or drain them, and send this again");
        });
    }

    @Override
    public synchronized void close() {
        closed = true;
        revocations.close();
        cache.close();
    }

    private Listed listed(KeyTable table, String id) {
        return table.find(id, root).map(key -> new Listed(key, table.isOn(key))).orElseThrow(ApiKeys::notFound);
    }

    private static Problem notFound() {
        return new Problem(404, "api_key_not_found", "no live API key has this id");
    }

    /** The actor is judged by the very table that is edited, so a key that has been revoked changes nothing. */
    private CompletableFuture<KeyTable> change(String actor, Logged logged, String id, UnaryOperator<KeyTable> edit) {
        Copy before = copy;
        String actorsHash = Secrets.hash(actor);
        return edits.apply(0, Act.by(numberOf(actor), logged.action(), id), table -> {
            KeyTable edited = edit.apply(table);
            if (!edited.equals(table) && table.working(root).stream().map(ApiKey::hash).noneMatch(actorsHash::equals))
                throw Problem.unauthorized(REVOKED);
            return edited;
        }).thenApply(register -> KeyTable.of(adopt(register, before)));
    }

    private void poll() {
        if (closed) return;
        cache.retry();
        spares.outliveRotation();
        renew().thenCompose(this::repair)
                .whenComplete((_, _) -> loop.schedule(MILLISECONDS.toNanos(pollMillis()), this::poll));
    }

    /** A forced quorum on shard 0 can lose a revocation that the other shards, the archive or this node remember. */
    private CompletableFuture<?> repair(Register read) {
        KeyTable table = KeyTable.of(read);
        if (archiveReadAfter != table.reviewed() && archiveRead.isDone()) {
            archiveRead = cluster.revokedInArchive().thenAcceptAsync(hashes -> {
                Set<String> named = Set.copyOf(hashes);
                noteRevoked(table.live(root).stream().filter(key -> named.contains(key.hash())).map(ApiKey::number)
                        .toList());
                archiveReadAfter = table.reviewed();
            }, loop);
        }
        return table.live(root).stream().anyMatch(key -> revoked.contains(key.number()))
                ? review.retire(revoked)
                : review.keepAdmin(table);
    }

    private long pollMillis() {
        return loaded()
                ? Math.max(POLL_MILLIS, POLL_MILLIS_PER_NODE * cluster.nodes())
                : Math.max(PAUSE_MILLIS, FIRST_POLL_MILLIS_PER_NODE * cluster.nodes());
    }

    private CompletableFuture<Register> renew() {
        CompletableFuture<Register> read = nextRead == null ? new CompletableFuture<>() : nextRead;
        nextRead = read;
        if (!reading) readIfAsked();
        return read;
    }

    private void readIfAsked() {
        CompletableFuture<Register> read = nextRead;
        nextRead = null;
        reading = read != null;
        if (read == null) return;
        Copy before = copy;
        // Until its review, a forced table may lack a key that is good, and whose holder must not be told otherwise.
        revocations.review().thenApply(register -> adopt(register, before))
                .whenComplete((register, failure) -> {
                    loop.schedule(MILLISECONDS.toNanos(PAUSE_MILLIS), this::readIfAsked);
                    if (failure == null) {
                        read.complete(register);
                    } else {
                        read.completeExceptionally(failure);
                    }
                });
    }

    /** Whatever its version, a register is the later if it was asked for while the present copy was held. */
    private synchronized Register adopt(Register register, Copy heldWhenAsked) {
        Register held = copy.register();
        boolean later = register.version() > held.version() || heldWhenAsked.generation() == copy.generation();
        boolean same = register.version() == held.version() && Arrays.equals(register.value(), held.value());
        if (later && (!same || !covered) && !closed) {
            copy = copyOf(register);
            cache.save(register);
            covered = true;
        }
        return register;
    }

    private synchronized void noteRevoked(List<Long> numbers) {
        if (!revoked.addAll(numbers) || !loaded()) return;
        copy = copyOf(copy.register());
        // In a large cluster the next poll would come too late for whoever waits for this to be saved.
        if (revoked.contains(root.number()) && copy.table().isOn(root)) loop.execute(this::renew);
    }

    private Copy copyOf(Register register) {
        KeyTable table = KeyTable.of(register);
        // A later copy may have lost them in a forced quorum.
        table.retired().forEach(key -> revoked.add(key.number()));
        return new Copy(copy.generation() + 1, register, table, table.working(root).stream()
                .filter(key -> !revoked.contains(key.number()))
                .collect(Collectors.toUnmodifiableMap(ApiKey::hash, key -> key)));
    }
}
