package org.payledger.server.auth;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;
import org.payledger.server.http.Authenticator;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;

/**
 * The cluster's API keys. They live in a replicated register, and each node checks callers against its own copy, so no
 * request waits for that register's shard. The copy is renewed at intervals, and at once when an unknown key is seen:
 * a new key works everywhere immediately, and a revoked one stops working within one interval.
 */
public final class ApiKeys implements Authenticator, AutoCloseable {
    private static final String REGISTER = "api_keys";
    private static final Copy UNLOADED = new Copy(0, new Register(-1, new byte[0]), Map.of());
    private static final long POLL_MILLIS = 1000;
    /** Larger clusters poll more slowly, so that the register's shard hears about a hundred reads a second at most. */
    private static final long POLL_MILLIS_PER_SHARD = 30;
    /** The same for nodes that have no copy yet, whose reads must not swamp a shard that is trying to elect. */
    private static final long FIRST_POLL_MILLIS_PER_SHARD = 10;
    /** The least time between reads, however many unknown keys arrive. */
    private static final long PAUSE_MILLIS = 50;

    /** @param generation counts this node's copies, since a forced quorum can take the register's version back */
    private record Copy(long generation, Register register, Map<String, Permission> byHash) {}

    private final ApiKey root;
    private final KeyCache cache;
    private final EventLoop loop;
    private final Gateway gateway;
    private final Supplier<CompletableFuture<String>> trouble;
    private volatile Copy copy = UNLOADED;
    private volatile boolean closed;

    // Only on the loop. A read in progress began too early to serve a later caller, who waits for the next.
    private boolean reading;
    private @Nullable CompletableFuture<Register> nextRead;

    /**
     * @param gateway belongs to the loop
     * @param trouble says what is wrong with the register's shard
     */
    public ApiKeys(String rootHash, Path cacheFile, EventLoop loop, Gateway gateway,
            Supplier<CompletableFuture<String>> trouble) {
        this.trouble = trouble;
        this.root = new ApiKey(rootHash, "root", Permission.ADMIN, 0);
        this.cache = new KeyCache(cacheFile);
        this.loop = loop;
        this.gateway = gateway;
        cache.load().ifPresent(register -> copy = copyOf(register));
    }

    public void start() {
        loop.execute(this::poll);
    }

    /** Until it is, not even the root key works here: it may have been revoked. */
    public boolean loaded() {
        return copy.generation() > 0;
    }

    @Override
    public Permission permissionOf(String key) {
        return copy.byHash().getOrDefault(Secrets.hash(key), Permission.PUBLIC);
    }

    @Override
    public long generation() {
        return copy.generation();
    }

    @Override
    public CompletableFuture<?> lookFor(String key) {
        boolean isRoot = Secrets.hash(key).equals(root.hash());
        if (!Secrets.looksLikeApiKey(key) && !isRoot) return CompletableFuture.completedFuture(true);
        var renewed = CompletableFuture.supplyAsync(this::renew, loop).thenCompose(read -> read);
        if (!isRoot || loaded()) return renewed;
        // Not even the status can be read without a key, so whoever made the cluster is told why it has not started.
        return renewed.exceptionallyCompose(_ -> trouble.get().thenApply(why -> {
            throw Problem.unavailable("this node has yet to read the API keys from shard 0. " + why);
        }));
    }

    public CompletableFuture<List<ApiKey>> list(Gateway caller) {
        return caller.register(REGISTER).thenApply(register -> KeyTable.of(register).live(root));
    }

    /** Completes with the key as it is kept, which an earlier attempt may have created. */
    public CompletableFuture<ApiKey> add(Gateway caller, ApiKey key) {
        return change(caller, table -> table.with(key, root)).thenApply(
                written -> KeyTable.of(written).created().stream().filter(key::isSameAs).findAny().orElseThrow());
    }

    public CompletableFuture<ApiKey> revoke(Gateway caller, String id) {
        return list(caller).thenCompose(live -> {
            ApiKey key = live.stream().filter(candidate -> candidate.id().equals(id)).findAny()
                    .orElseThrow(() -> new Problem(404, "api_key_not_found", "no live API key has this id"));
            return change(caller, table -> table.without(key, root)).thenApply(_ -> key);
        });
    }

    @Override
    public synchronized void close() {
        closed = true;
        cache.close();
    }

    /** The edit must be idempotent, since a write that seems to have lost a race may have been delivered twice. */
    private CompletableFuture<Register> change(Gateway caller, UnaryOperator<KeyTable> edit) {
        Copy before = copy;
        return caller.register(REGISTER).thenCompose(
                read -> caller.compareAndSet(REGISTER, read.version(), edit.apply(KeyTable.of(read)).encode()))
                .thenCompose(written -> written.isPresent()
                        ? CompletableFuture.completedFuture(adopt(written.get(), before))
                        : change(caller, edit));
    }

    private void poll() {
        if (closed) return;
        renew().whenComplete((_, _) -> loop.schedule(this::poll, pollMillis(), TimeUnit.MILLISECONDS));
    }

    private long pollMillis() {
        return loaded()
                ? Math.max(POLL_MILLIS, POLL_MILLIS_PER_SHARD * gateway.shards())
                : Math.max(PAUSE_MILLIS, FIRST_POLL_MILLIS_PER_SHARD * gateway.shards());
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
        gateway.register(REGISTER).thenApply(register -> adopt(register, before)).whenComplete((register, failure) -> {
            loop.schedule(this::readIfAsked, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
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
        if (later && !same && !closed) {
            copy = copyOf(register);
            cache.save(register);
        }
        return register;
    }

    private Copy copyOf(Register register) {
        return new Copy(copy.generation() + 1, register, KeyTable.of(register).live(root).stream()
                .collect(Collectors.toUnmodifiableMap(ApiKey::hash, ApiKey::permission)));
    }
}
