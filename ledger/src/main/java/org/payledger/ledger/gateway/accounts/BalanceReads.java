package org.payledger.ledger.gateway.accounts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Outline;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.flat.ReplyReader;

/**
 * Reads an account's totals: its home's outline, and the active parts that this names. An account that was last seen on
 * most shards is <b>wide</b>, and is read from its home and from every shard at once. Alone, a read of many parts would
 * cost a frame for each, so it joins the reads of other gateways in a {@linkplain ShardPort#delegate shared sweep}.
 */
public final class BalanceReads {
    /**
     * The parts that the reads of other gateways may have between them, if each is on every shard: about half a second
     * of work. With more, each would be answered only after its caller had given up and asked again.
     */
    public static final int MAX_SWEPT_PARTS = 300_000;
    private static final long REMEMBERED_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final Codec<Request> REQUESTS = Codec.of(Request.class);
    private static final Codec<Answer> ANSWERS = Codec.of(Answer.class);

    /** @param outline null if the sweep is to read it */
    private record Request(String account, @Nullable Outline outline) {}

    /** @param completed null if the account must be read again */
    private record Answer(long clock, @Nullable Outline completed) {}

    /** Nearly every account is on its home alone, and its read needs no more than this. */
    private final class FirstRead extends CompletableFuture<Optional<AccountView>> implements Calls.Receiver {
        private final String id;

        FirstRead(String id) {
            this.id = id;
        }

        @Override
        public void receive(ReplyReader.Kind kind, ReplyReader reader) {
            Outline outline = reader.reply() instanceof Reply.Outlined outlined ? outlined.outline() : null;
            if (outline != null && outline.active() == 0) {
                complete(Optional.of(AccountView.of(id, outline)));
                return;
            }
            (outline == null ? fromHome(id, 1) : addParts(id, outline, 1)).whenComplete((view, failure) -> {
                if (failure == null) {
                    complete(view);
                } else {
                    fail(failure);
                }
            });
        }

        @Override
        public void fail(Throwable failure) {
            completeExceptionally(failure);
        }
    }

    private final ShardPort port;
    private final Calls calls;
    private final SubAccountReads spans;
    private final Sweeps ownSweeps;
    private final Sweeps sharedSweeps;
    private final Scores wide = new Scores(REMEMBERED_MICROS);
    private int serving;

    public BalanceReads(ShardPort port, Calls calls, SubAccountReads spans) {
        this.port = port;
        this.calls = calls;
        this.spans = spans;
        ownSweeps = new Sweeps(calls, spans, /* paced= */ false);
        sharedSweeps = new Sweeps(calls, spans, /* paced= */ true);
    }

    public CompletableFuture<Optional<AccountView>> account(String id) {
        if (wide.get(id, calls.clock()) > 0) return addParts(id, null, 1);
        FirstRead read = new FirstRead(id);
        Calls.Outbox home = calls.outbox(calls.shardOf(SlotMap.slotOf(id)), ShardPort.Access.READ);
        Frames.QUERIES.write(home.frame(), new Query.OutlineOf(id));
        home.await(read);
        return read;
    }

    /** Sweeps for another gateway's read. */
    public CompletableFuture<byte[]> serve(byte[] bytes) {
        if (serving >= MAX_SWEPT_PARTS / calls.shards()) {
            return CompletableFuture.failedFuture(new Unavailable("too many reads of busy accounts are waiting", true));
        }
        Request request = REQUESTS.decode(bytes);
        serving++;
        return sharedSweeps.read(request.account, request.outline).whenComplete((_, _) -> serving--)
                .thenApply(completed -> ANSWERS.encode(new Answer(calls.clock(), completed.orElse(null))));
    }

    private CompletableFuture<Optional<AccountView>> fromHome(String id, int reads) {
        return spans.outline(id).thenCompose(found -> found.isEmpty() || found.get().active() == 0
                ? completedFuture(found.map(outline -> AccountView.of(id, outline)))
                : addParts(id, found.get(), reads));
    }

    private CompletableFuture<Optional<AccountView>> addParts(String id, @Nullable Outline outline, int reads) {
        int parts = outline == null ? calls.shards() - 1 : outline.active();
        return (parts < port.sharedFromParts() ? ownSweeps.read(id, outline) : delegate(id, outline))
                .thenCompose(completed -> {
                    boolean isWide = completed.isPresent() && completed.get().active() > 0
                            && 2 * (completed.get().active() + 1) > calls.shards();
                    wide.set(id, isWide ? 1 : 0, calls.clock());
                    return completed.isPresent()
                            ? completedFuture(Optional.of(AccountView.of(id, completed.get())))
                            : spans.beforeRereading(reads).thenCompose(_ -> fromHome(id, reads + 1));
                });
    }

    private CompletableFuture<Optional<Outline>> delegate(String id, @Nullable Outline outline) {
        return port.delegate(SlotMap.slotOf(id), REQUESTS.encode(new Request(id, outline))).thenApply(bytes -> {
            Answer answer = ANSWERS.decode(bytes);
            calls.saw(answer.clock);
            return Optional.ofNullable(answer.completed);
        });
    }
}
