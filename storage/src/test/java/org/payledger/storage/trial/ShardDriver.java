package org.payledger.storage.trial;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.storage.DurableStore;
import org.payledger.storage.files.Disk;

/** Feeds one real shard the log entries that a cluster would, and checks every reply. */
final class ShardDriver {
    static final int BATCH = 250;

    private static final int MERCHANTS = 40_000;
    /** About what 128 MB of the replicated log holds. */
    private static final int PAYMENTS_PER_CHECKPOINT = 1_000_000;

    /** A request that follows from its number, so that it can be retried later. */
    private record Request(KeyHash key, Digest fingerprint, Operation.Payment operation) {}

    long nowMicros;
    private final DurableStore store;
    private final Path checkpoints;
    private final int customers;
    private final boolean realistic;
    private final Shard shard;
    private final Encoder frame = new Encoder(1 << 16);
    private List<Command> notifications = List.of();
    private CompletableFuture<Void> checkpoint = CompletableFuture.completedFuture(null);
    private long uncheckpointed;

    /** @param realistic whether account ids are UUIDs, and each payment has two fields of metadata */
    ShardDriver(DurableStore store, Path checkpoints, int customers, boolean realistic) {
        this.realistic = realistic;
        this.store = store;
        this.checkpoints = checkpoints;
        this.customers = customers;
        shard = new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store);
        nowMicros = Math.max(1_800_000_000_000_000L, shard.status().clock());
    }

    void createAccounts() {
        List<Command> commands = new ArrayList<>();
        for (int i = -MERCHANTS; i < customers; i++) {
            AccountDefinition account = i < 0
                    ? new AccountDefinition(id("merchant-", ~i), AccountKind.MERCHANT, "USD", 0, 0)
                    : new AccountDefinition(id("customer-", i), AccountKind.CUSTOMER, "USD", 1_000_000_000, 0);
            commands.add(new Command.Create(account, List.of()));
            if (commands.size() < BATCH && i < customers - 1) continue;
            apply(commands).forEach(reply -> require(reply.equals(new Reply.Created(false)), reply));
            commands.clear();
        }
    }

    /** Makes a batch of new payments, and may apply the success notifications of the batch before. */
    void pay(long firstNumber, boolean notified) throws IOException {
        List<TransactionId> payments = submit(firstNumber, BATCH, false);
        if (notified) {
            apply(notifications).forEach(reply -> require(reply instanceof Reply.Ok, reply));
            notifications = payments.stream()
                    .<Command>map(id -> new Command.Notify(id, Fact.SUCCEEDED, List.of())).toList();
        }
        uncheckpointed += BATCH;
        if (uncheckpointed >= PAYMENTS_PER_CHECKPOINT && checkpoint.isDone()) checkpoint();
    }

    void retry(long number) {
        submit(number, 1, true);
    }

    /** Starts a checkpoint, which the next one replaces. */
    CompletableFuture<Void> checkpoint() throws IOException {
        checkpoint.join();
        Disk.deleteTree(checkpoints);
        uncheckpointed = 0;
        checkpoint = store.checkpoint(store.checkpointIndex() + 1, checkpoints).thenRun(() -> {
            try {
                Disk.deleteTree(checkpoints);
            } catch (IOException e) {
                throw new IllegalStateException(e);
            }
        });
        return checkpoint;
    }

    private List<TransactionId> submit(long firstNumber, int count, boolean replayed) {
        List<Request> requests = new ArrayList<>();
        List<Command> commands = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            requests.add(request(firstNumber + i));
            Request request = requests.get(i);
            commands.add(new Command.ReserveKey(request.key(), request.fingerprint(), 0, request.operation()));
        }
        List<Reply> replies = apply(commands);
        List<TransactionId> ids = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Operation.Payment operation = requests.get(i).operation();
            Recorded payment = replayed
                    ? ((Reply.Posted) replies.get(i)).recorded()
                    : ((Reply.Paid) replies.get(i)).recorded(0, requests.get(i).key().prefix(), operation);
            require(payment.transaction().entryOf(operation.customer()).amount() == -operation.amount(), payment);
            ids.add(payment.id());
        }
        return ids;
    }

    /** Customers are uniform, and merchants follow Zipf's law. */
    private Request request(long number) {
        SplittableRandom random = new SplittableRandom(number);
        long amount = random.nextLong(100, 20_000);
        return new Request(new KeyHash(random.nextInt(SlotMap.SLOTS), new Digest(random.nextLong(), random.nextLong())),
                new Digest(random.nextLong(), random.nextLong()),
                new Operation.Payment(id("customer-", random.nextInt(customers)),
                        id("merchant-", (int) Math.pow(MERCHANTS, random.nextDouble()) - 1), amount,
                        30 + amount * 29 / 1000, "USD", realistic ? metadata(random) : Metadata.NONE));
    }

    private String id(String kind, int number) {
        if (!realistic) return kind + number;
        SplittableRandom random = new SplittableRandom((long) kind.hashCode() << Integer.SIZE | number);
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    private static Metadata metadata(SplittableRandom random) {
        return new Metadata(List.of(new Metadata.Label("channel", random.nextBoolean() ? "web" : "app"),
                new Metadata.Label("order_id", new UUID(random.nextLong(), random.nextLong()).toString())));
    }

    /** Does what the janitor would. */
    void forgetExpiredKeys() {
        apply(List.of(new Command.ForgetKeys(nowMicros - LedgerRules.defaults(1).keyLifeMicros())));
    }

    private List<Reply> apply(List<Command> commands) {
        Frames.start(frame);
        commands.forEach(command -> Frames.COMMANDS.write(frame, command));
        byte[] calls = Frames.finish(frame, 0);
        // A node would send cold reads to a worker. Here this thread makes them as it applies.
        shard.prefetcher().prefetch(List.of(new Decoder(calls)), _ -> {});
        shard.begin(nowMicros, new Stopwatch(1, nowMicros));
        Decoder in = new Decoder(shard.apply(calls, true));
        shard.end();
        Frames.open(in);
        List<Reply> replies = new ArrayList<>();
        while (in.hasMore())
            replies.add(Frames.REPLIES.read(in));
        require(replies.size() == commands.size(), replies);
        return replies;
    }

    private static void require(boolean right, Object reply) {
        if (!right) throw new IllegalStateException("wrong reply: " + reply);
    }
}
