package org.payledger.ledger.gateway;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** A ledger of one shard, with one payer and one merchant. A test can choose its rules and weigh its work. */
final class OneShard extends LonePort {
    private static final LedgerRules RULES = LedgerRules.defaults(1);
    private static final long FUNDS = 1_000_000;

    final Gateway gateway = new Gateway(this, RULES, () -> SlotMap.even(1));
    /** The accounts are made by the last rules from which a shard can go back, so a test may start with any. */
    RuleVersion version = RuleVersion.V0_4;
    /** How many bytes of rows and records the shard has read and written. */
    long storeBytes;
    /** The most of those that one frame of commands took, apart from the records that it read. */
    long mostFrameBytes;
    /** The work that reading any one record takes, as it does among large ones, and the most that one frame of queries took. */
    long recordWork;
    long mostWork;
    /** How many rows of keys' uses it has looked for. */
    int useReads;

    private final Shard shard = new Shard(0, RULES, SlotMap.even(1), new WeighedStore());
    private long clock = 1_800_000_000_000_000L;
    private int keys;
    private boolean upgraded;
    private long journalWork;
    private long recordBytes;

    OneShard() {
        await(gateway.createAccount(new AccountDefinition("ann", AccountKind.CUSTOMER, "USD", FUNDS, 0)));
        await(gateway.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, "USD", 0, 0)));
        version = RuleVersion.LATEST;
    }

    Recorded pay(String key, long amount) {
        return LedgerScript.value(await(gateway.submit(key, LedgerScript.payment("ann", "shop", amount, 0))));
    }

    /** With an empty id, the ledger makes one up. */
    Outcome<Recorded> refund(Recorded payment, String id, long amount) {
        return submit(new Operation.Refund(payment.id(), id, amount, Metadata.NONE));
    }

    /** Under a new key. */
    Outcome<Recorded> submit(Operation operation) {
        return await(gateway.submit("refund-" + keys++, operation));
    }

    Delivery notify(Recorded payment, Notice notice) {
        return await(gateway.notify(payment.id(), notice, PrerequisiteFetcher.ALWAYS));
    }

    PaymentView view(Recorded payment) {
        return await(gateway.find(payment.id())).orElseThrow().view();
    }

    long balance(String account) {
        return await(gateway.account(account)).map(view -> view.balance().longValueExact()).orElse(0L);
    }

    List<Case.Listed> open() {
        return await(gateway.cases(true, null, 1000)).data();
    }

    List<Case.Kind> openKinds() {
        return open().stream().map(listed -> listed.raised().kind()).toList();
    }

    void closeAll() {
        open().forEach(listed -> await(gateway.closeCase(listed.id(), "seen")));
    }

    void pass(long micros) {
        clock += micros;
    }

    /** Lets time pass, then runs the janitor often enough to go round. */
    void sweepAfter(long micros) {
        clock += micros;
        Janitor janitor = new Janitor(gateway, 0);
        for (int round = 0; round < 3; round++) {
            janitor.run();
            await(CompletableFuture.completedFuture(true));
        }
    }

    <T> T await(CompletableFuture<T> future) {
        runTasks();
        return future.resultNow();
    }

    @Override
    byte[] answer(Access access, byte[] frame) {
        return access == Access.READ ? read(frame) : commit(frame);
    }

    @Override
    public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
        return gateway.sweep(request);
    }

    private byte[] read(byte[] frame) {
        long before = journalWork;
        byte[] replies = shard.read(frame);
        mostWork = Math.max(mostWork, journalWork - before);
        return replies;
    }

    private byte[] commit(byte[] frame) {
        clock += 10;
        shard.begin(version, clock, new Stopwatch(1, clock), 0);
        if (version == RuleVersion.LATEST && !upgraded) skipTheWaitForBackfills();
        long before = storeBytes - recordBytes;
        byte[] replies = shard.apply(frame, true);
        mostFrameBytes = Math.max(mostFrameBytes, storeBytes - recordBytes - before);
        shard.end();
        return replies;
    }

    /** {@link BackfillTest} has that wait's tests. */
    private void skipTheWaitForBackfills() {
        upgraded = true;
        Encoder end = new Encoder(32);
        Frames.start(end);
        Frames.COMMANDS.write(end, new Command.EndBackfill(0));
        shard.apply(Frames.finish(end, 0), false);
    }

    private final class WeighedStore implements Store {
        private final Store rows = new MemoryStore();

        @Override
        public byte @Nullable [] get(Table table, byte[] key) {
            byte[] value = rows.get(table, key);
            if (table == Table.KEY_USES) useReads++;
            storeBytes += key.length + (value == null ? 0 : value.length);
            return value;
        }

        @Override
        public void scan(Table table, byte[] from, RowVisitor visitor) {
            rows.scan(table, from, (key, value) -> visitor.visit(weigh(key), weigh(value)));
        }

        @Override
        public long lastPosition() {
            return rows.lastPosition();
        }

        @Override
        public long journalWork() {
            return journalWork;
        }

        @Override
        public byte[] read(long position) {
            journalWork += recordWork;
            byte[] record = rows.read(position);
            recordBytes += record.length;
            return weigh(record);
        }

        @Override
        public void put(Table table, byte[] key, byte[] value) {
            rows.put(table, weigh(key), weigh(value));
        }

        @Override
        public void delete(Table table, byte[] key) {
            rows.delete(table, weigh(key));
        }

        @Override
        public long append(byte[] record) {
            return rows.append(weigh(record));
        }

        @Override
        public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
            rows.advance(nowMicros, expiredBeforeMicros, lifeMicros);
        }

        private byte[] weigh(byte[] bytes) {
            storeBytes += bytes.length;
            return bytes;
        }
    }
}
