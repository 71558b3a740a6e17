package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;

/** One shard's holds among random stops and wrong clocks. It knows the real time, and judges each answer by that. */
final class HoldStory extends LonePort {
    private static final long SECOND = 1_000_000;
    private static final long HOUR = 3600 * SECOND;
    private static final long DAY = 24 * HOUR;
    /** They lie further apart than all of a story's stops last, so no step between them hides one. */
    private static final long[] ERRORS = {0, 0, 5 * HOUR, -5 * HOUR, 2 * DAY, -2 * DAY, 365 * DAY};
    private static final LedgerRules RULES = LedgerRules.defaults(1);
    private static final AccountDefinition SHOP = new AccountDefinition("shop", AccountKind.MERCHANT, "USD", 0, 0);

    /** @param slack version 5 knows an age only to within a second */
    private record Open(String customer, Recorded hold, long endsAt, long slack) {}

    /** How many requests got 503 over a second before or after their hold's real end. */
    int waits;

    private final SplittableRandom random;
    private final MemoryStore store = new MemoryStore();
    private final List<Open> open = new ArrayList<>();
    private final Gateway gateway;
    private Shard shard = new Shard(0, RULES, SlotMap.even(1), store);
    private RuleVersion version;
    private long now = 1_800_000_000_000_000L;
    private long run;
    /** Most clocks are wrong by the sum of these. */
    private long error;
    private long smallError;
    /** How far most have jumped beyond that, while the nodes doubt it. */
    private long doubted;
    /** How wrong one of only two clocks is besides. */
    private long lone;
    private int names;

    HoldStory(long seed, RuleVersion first) {
        random = new SplittableRandom(seed);
        version = first;
        gateway = new Gateway(this, RULES, () -> SlotMap.even(1), () -> this.version.number());
        await(gateway.createAccount(SHOP));
    }

    void follow(RuleVersion next) {
        version = next;
        await(gateway.tick(0));
    }

    /** Places holds and asks about them, with a fault now and then. */
    HoldStory play(Runnable fault) {
        for (int step = 0; step < 120; step++) {
            if (random.nextInt(4) == 0) {
                fault.run();
                await(gateway.tick(0));
            }
            now += random.nextLong(5 * SECOND);
            if (awaitsDate()) waitForTheDate();
            else if (open.isEmpty() || random.nextInt(3) == 0) place();
            else
                probe(open.get(random.nextInt(open.size())));
        }
        return this;
    }

    void stop() {
        now += random.nextLong(60 * SECOND);
        run++;
        shard = new Shard(0, RULES, SlotMap.even(1), store);
    }

    /** Another leader's clock is a little off, and so is another shard's. */
    void skew() {
        await(gateway.advanceTime(now + random.nextLong(SECOND / 4)));
        smallError = random.nextLong(-SECOND / 4, SECOND / 4);
    }

    void anyFault() {
        switch (random.nextInt(8)) {
            case 0 -> error = ERRORS[random.nextInt(ERRORS.length)];
            case 1 -> {
                if (random.nextBoolean()) error += doubted;
                doubted = doubted == 0 && lone == 0 ? 11 * HOUR : 0;
            }
            case 2 ->
                lone = doubted != 0 ? 0 : List.of(0L, 20 * SECOND, -20 * SECOND, HOUR, -HOUR).get(random.nextInt(5));
            case 3 -> {
                if (lone == 0 && doubted == 0 && shard.lagMicros() == 0) smallError = random.nextLong(-40, 40) * SECOND;
                return;
            }
            case 4 -> await(gateway.advanceTime(now + error + smallError));
            default -> stop();
        }
        if (random.nextInt(3) == 0) stop();
    }

    long digest() {
        return shard.digest();
    }

    private boolean awaitsDate() {
        if (!version.atLeast(RuleVersion.V0_8)) return false;
        var repeated = await(gateway.createAccount(SHOP));
        if (repeated.isCompletedExceptionally())
            assertThat(repeated.exceptionNow()).hasMessageContaining("the date is unconfirmed");
        return repeated.isCompletedExceptionally();
    }

    /** Reads go on, and an operator may confirm the clocks, even wrong ones. */
    private void waitForTheDate() {
        assertThat(shard.lagMicros()).isGreaterThan(600 * SECOND);
        open.forEach(this::read);
        if (random.nextInt(4) == 0) await(gateway.confirmClocks());
    }

    private void read(Open each) {
        boolean holds = await(gateway.account(each.customer)).resultNow().orElseThrow().held().signum() > 0;
        judge(holds || now >= each.endsAt - each.slack, "it held nothing within its life");
    }

    private void place() {
        String customer = "customer" + names++;
        long seconds = random.nextLong(1, 200);
        await(gateway.createAccount(new AccountDefinition(customer, AccountKind.CUSTOMER, "USD", 100, 0)));
        var hold = new Operation.Hold(customer, "shop", 100, "USD", seconds, Metadata.NONE);
        Recorded placed = LedgerScript.value(await(gateway.submit(customer, hold)).resultNow());
        open.add(new Open(customer, placed, now + seconds * SECOND, version == RuleVersion.V0_5 ? SECOND : 0));
    }

    private void probe(Open each) {
        switch (random.nextInt(6)) {
            case 0 -> {
                switch (submit(each, new Operation.Capture(each.hold.id(), 100, 0, Metadata.NONE))) {
                    case null -> assertThat(submit(each, new Operation.Release(each.hold.id()))).isNotNull();
                    case Outcome.Applied<Recorded> _ ->
                        judge(now < each.endsAt + each.slack, "captured after its life");
                    case Outcome.Refused<Recorded> _ -> judge(now >= each.endsAt - each.slack, "ended within its life");
                }
                open.remove(each);
            }
            case 1, 2 -> {
                switch (submit(each, LedgerScript.transfer(each.customer, "shop", 100))) {
                    case null -> {
                    }
                    case Outcome.Applied<Recorded> _ -> {
                        judge(now >= each.endsAt - each.slack, "its funds were spent within its life");
                        open.remove(each);
                    }
                    case Outcome.Refused<Recorded> _ ->
                        judge(now < each.endsAt + each.slack, "it refused a debit after its life");
                }
            }
            default -> read(each);
        }
    }

    /** Earlier rules are known to be wrong at times. */
    private void judge(boolean right, String otherwise) {
        if (version != RuleVersion.V0_5) assertThat(right).as(otherwise).isTrue();
    }

    /** Null for a 503. */
    private @Nullable Outcome<Recorded> submit(Open about, Operation operation) {
        var answer = await(gateway.submit("key" + names++, operation));
        if (!answer.isCompletedExceptionally()) return answer.resultNow();
        assertThat(answer.exceptionNow()).isInstanceOf(Unavailable.class);
        if (Math.abs(now - about.endsAt) > SECOND) waits++;
        return null;
    }

    private <T> CompletableFuture<T> await(CompletableFuture<T> future) {
        runTasks();
        return future;
    }

    @Override
    byte[] answer(Access access, byte[] frame) {
        return access == Access.READ ? shard.read(frame) : commit(frame);
    }

    @Override
    public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
        return gateway.sweep(request);
    }

    private byte[] commit(byte[] frame) {
        now += 10;
        shard.doubtClocks(doubted - Math.abs(lone));
        shard.begin(version, now + error + smallError + Math.min(0, lone), new Stopwatch(run, now), 0);
        byte[] replies = shard.apply(frame, true);
        shard.end();
        return replies;
    }
}
