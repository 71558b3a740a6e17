package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.moves.Pause;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * A release before 0.6.0 obeys every force request, whatever the survivor lacks. The cluster goes to the latest version in the middle of
 * its last mending.
 */
final class OldForceRequestStory extends LossStory {
    final boolean moving;
    /** Whether moves are frequent and overlap, and more shards lose more. */
    final boolean restless;
    /** The accounts that were opened after the latest loss. */
    final List<AccountDefinition> opened = new ArrayList<>();
    int moves;
    boolean deposing;
    boolean clocksAhead;
    boolean restoring;
    boolean pausing;
    boolean oldMoves;

    OldForceRequestStory(long seed, boolean restless) {
        super(new World(seed, new LedgerRules(seed, DAY, DAY, DAY, SECOND), restless ? 4 : 3, 0));
        this.restless = restless;
        moving = restless || seed % 2 == 1;
        world.follow(RuleVersion.V0_5);
    }

    OldForceRequestStory withDeposedLeaders() {
        deposing = true;
        return this;
    }

    /** Only the paused node hears of that before the loss. */
    OldForceRequestStory withClocksAhead() {
        clocksAhead = true;
        return this;
    }

    OldForceRequestStory withRestores() {
        restoring = true;
        return this;
    }

    OldForceRequestStory atVersion4() {
        world.follow(RuleVersion.V0_4);
        return this;
    }

    OldForceRequestStory withPausedNode() {
        pausing = true;
        return this;
    }

    OldForceRequestStory withRefundsAndTags() {
        refunding = true;
        return this;
    }

    OldForceRequestStory withOldMoves() {
        oldMoves = true;
        world.follow(RuleVersion.V0_3);
        return this;
    }

    void run() {
        openAccounts();
        if (oldMoves) moveAndUpgrade();
        for (int forced = 1; forced <= 2; forced++) {
            trade(30);
            if (moving && random.nextBoolean()) {
                // The loss comes in the middle of this one, whose driver goes on.
                startMove();
                world.pass(random.nextLong(15_000));
            }
            int[] losers = losers();
            PausingPort paused = pausing ? pauseBusyNode(losers) : null;
            lose(losers, forced == 1);
            if (restless && random.nextInt(3) == 0) {
                // Another loss comes in the middle of the mending.
                janitors.forEach(Janitor::run);
                world.pass(random.nextLong(80_000));
                lose(losers(), forced == 1);
            }
            if (forced == 2) world.scheduler.after(SECOND / 2 + 1, () -> world.follow(RuleVersion.LATEST));
            race();
            if (restoring) restore(forced == 2 ? RuleVersion.LATEST : RuleVersion.V0_5);
            sweep(moving ? 12 : 4);
            if (oldMoves && refusesStrandedSlots()) return;
            if (paused != null) wake(paused);
            trade(5);
            sweep(3);
            check();
        }
        checkKeys();
        openAccounts();
        sweep(3);
        check();
        checkOpenings(List.of());
    }

    @Override
    void check() {
        opened.forEach(late -> assertThat(account(late.id()).available().longValueExact()).isEqualTo(7));
        super.check();
    }

    /** All is sent again after one loss, and then the replicas that lacked nothing before it are forced after all. */
    void runWithRivals() {
        openAccounts();
        trade(30);
        int[] losers = losers();
        List<Runnable> rivals = IntStream.of(losers).mapToObj(shard -> world.shards.get(shard).keepRival()).toList();
        for (Runnable loss : List.<Runnable>of(() -> lose(losers, true), () -> rivals.forEach(Runnable::run))) {
            loss.run();
            janitors = IntStream.range(0, shards).mapToObj(shard -> new Janitor(gateway, shard)).toList();
            race();
            sweep(6);
            openAccounts();
            checkKeys();
            trade(10);
            sweep(3);
            check();
        }
    }

    /** The older release ends its mending and moves slots on. The review then runs beside more payments and moves. */
    void runWithLateUpgrade() {
        openAccounts();
        trade(30);
        lose(losers(), random.nextBoolean());
        race();
        sweep(12);
        trade(30);
        world.follow(RuleVersion.LATEST);
        for (int round = 0; round < 3; round++) {
            janitors.forEach(Janitor::run);
            trade(4);
        }
        sweep(6);
        checkKeys();
        openAccounts();
        sweep(3);
        check();
        checkOpenings(List.of());
    }

    void moveAndUpgrade() {
        for (int i = random.nextInt(1, 4); i > 0; i--) {
            for (int paid = 0; paid < 12; paid++) {
                submit(new Operation.Payment(pick(BusyLedger.CUSTOMERS), pick(BusyLedger.MERCHANTS), 9, 3, USD,
                        label()));
            }
            int first = random.nextInt(8) * SLOTS_PER_MOVE;
            OldMover.move(world, first, first + SLOTS_PER_MOVE, random.nextInt(shards));
        }
        world.follow(RuleVersion.V0_5);
    }

    /** Slots whose owner cannot be found must be named, and nothing may be answered for those that have none. */
    boolean refusesStrandedSlots() {
        sweep(8);
        List<Integer> stranded = IntStream.range(0, SlotMap.SLOTS).filter(
                slot -> slot % (SLOTS_PER_MOVE / 8) == 0 || world.genesis.endOfRange(Math.max(0, slot - 1)) == slot)
                .filter(slot -> IntStream.range(0, shards).anyMatch(shard -> !leadsToOwner(shard, slot))).boxed()
                .toList();
        boolean named = isListed("STRANDED_SLOTS");
        assertThat(named).as("named " + stranded).isEqualTo(!stranded.isEmpty());
        assertThat(IntStream.range(0, 16).mapToLong(i -> ownersOf(i * SLOTS_PER_MOVE / 2))).doesNotContain(2L, 3L);
        for (String id : BusyLedger.MERCHANTS) {
            if (ownersOf(SlotMap.slotOf(id)) > 0) continue;
            assertThatThrownBy(() -> account(id)).isInstanceOf(Unavailable.class);
        }
        if (named) checkWhatIsAnswered();
        return named;
    }

    /** A request may be refused for good, but no balance is wrong and no key pays twice. */
    void checkWhatIsAnswered() {
        balances().forEach((id, balance) -> unlessUnavailable(gateway.account(id))
                .ifPresent(
                        read -> assertThat(read.orElseThrow().balance().longValueExact()).as(id).isEqualTo(balance)));
        sent.forEach((key, operation) -> unlessUnavailable(gateway.submit(key, operation)));
        assertThat(transactions().filter(LossStory::isKeyed).map(made -> made.cause() instanceof Cause.Payment payment
                ? payment.metadata()
                : ((Cause.Transfer) made.cause()).metadata())).doesNotHaveDuplicates();
    }

    <T> Optional<T> unlessUnavailable(CompletableFuture<T> answer) {
        try {
            return Optional.of(world.await(answer));
        } catch (Unavailable _) {
            return Optional.empty();
        }
    }

    /** The node stops with openings, grants, yields and steps of retirements in hand. */
    PausingPort pauseBusyNode(int[] losers) {
        PausingPort port = new PausingPort(world);
        Gateway busy = new Gateway(port, world.rules, world::map);
        if (random.nextBoolean()) world.pass(2 * SECOND);
        for (int shard = 0; shard < shards; shard++) {
            world.scheduler.after(random.nextLong(12_000), new Janitor(busy, shard)::run);
        }
        for (int i = 0; i < 8; i++) {
            String merchant = pick(BusyLedger.MERCHANTS);
            long amount = random.nextLong(4, 60);
            Operation operation = random.nextInt(3) == 0
                    ? new Operation.Transfer(merchant, "funding:USD", amount, USD, label())
                    : new Operation.Payment(pick(BusyLedger.CUSTOMERS), merchant, amount, 3, USD, label());
            String key = remember(operation);
            Fact dispute = new Fact(Fact.Type.DISPUTE_LOST, "paused", amount);
            world.scheduler.after(random.nextLong(12_000), () -> {
                busy.submit(key, operation);
                if (!payments.isEmpty()) busy.notify(pick(payments).id(), dispute);
            });
        }
        world.pass(random.nextLong(8_000, 20_000));
        port.pause();
        if (clocksAhead) {
            IntStream.of(losers).forEach(shard -> world.setDate(shard, 3600 * SECOND));
            world.pass(3000);
            IntStream.of(losers).forEach(shard -> world.setDate(shard, 0));
        }
        return port;
    }

    /** The accounts may have moved again by then. */
    void wake(PausingPort port) {
        if (moving && random.nextBoolean()) move();
        port.resume();
        world.pass(SECOND);
    }

    int[] losers() {
        return random.ints(random.nextInt(1, shards), 0, shards).toArray();
    }

    void lose(int[] losers, boolean deep) {
        opened.clear();
        for (int shard : losers) {
            SimulatedShard loser = world.shards.get(shard);
            int kept = Math.max(loser.restoredEntries(),
                    random.nextInt(deep ? 0 : loser.entries() * 3 / 4, loser.entries() + 1));
            if (deposing) loser.deposeAfter(kept, random.nextLong(-SECOND / 10, SECOND), _ -> random.nextInt(4) > 0);
            else
                loser.loseAllBut(kept);
            leaveVersion4(loser);
        }
        IntStream.of(losers).forEach(shard -> world.shards.get(shard).inform(janitors.get(shard)));
        world.scheduler.after(SECOND / 2, () -> world.shards.forEach(OldForceRequestStory::leaveVersion4));
    }

    private static void leaveVersion4(SimulatedShard shard) {
        if (!shard.version.atLeast(RuleVersion.V0_5)) shard.version = RuleVersion.V0_5;
    }

    void trade(int steps) {
        for (int i = 0; i < steps; i++) {
            String merchant = pick(BusyLedger.MERCHANTS);
            long amount = random.nextLong(4, 60);
            int kind = random.nextInt(10);
            if (restless ? i % 4 == 3 : moving && i % 10 == 9) {
                move();
            } else if (kind == 0) {
                sweep(2);
            } else if (kind < 3) {
                payOut(merchant, amount);
            } else if (kind < 5 && !payments.isEmpty()) {
                // A payment that was lost takes no fact until it has been sent again.
                TransactionId id = pick(payments).id();
                if (world.await(gateway.find(id)).isEmpty()) continue;
                if (refunding) submit(new Operation.Refund(id, "", 1, label()));
                else
                    world.await(gateway.notify(id, new Fact(Fact.Type.DISPUTE_LOST, "d", amount)));
            } else if (submit(new Operation.Payment(pick(BusyLedger.CUSTOMERS), merchant, amount, 3, USD,
                    label())) instanceof Outcome.Applied<Recorded> paid) {
                payments.add(paid.value());
            }
        }
    }

    void move() {
        world.await(startMove());
    }

    /** Unless the story is restless, each slot moves once, as when a cluster grows. */
    CompletableFuture<Pause> startMove() {
        int first = restless ? random.nextInt(8) : moves++ % 8;
        int end = restless ? random.nextInt(first + 1, 9) : first + 1;
        return gateway.moveSlots(first * SLOTS_PER_MOVE, end * SLOTS_PER_MOVE, random.nextInt(shards));
    }

    /** Requests before and during the mending may be refused as retryable, but must do no lasting harm. */
    void race() {
        for (int i = random.nextInt(12); i > 0; i--) {
            String merchant = pick(BusyLedger.MERCHANTS);
            Operation operation = random.nextBoolean()
                    ? new Operation.Transfer(merchant, "funding:USD", random.nextLong(1, 60), USD, label())
                    : new Operation.Payment(pick(BusyLedger.CUSTOMERS), merchant, 9, 3, USD, label());
            Fact fact = new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 5);
            String key = remember(operation);
            world.scheduler.after(random.nextLong(30_000), () -> {
                gateway.submit(key, operation);
                if (!payments.isEmpty()) gateway.notify(pick(payments).id(), fact);
            });
        }
        for (int i = 0; restless && i < 4; i++) {
            AccountDefinition late = new AccountDefinition("late-" + random.nextInt(), AccountKind.CUSTOMER, USD, 0,
                    7);
            gateway.createAccount(late).thenRun(() -> opened.add(late));
        }
        world.pass(random.nextLong(20_000));
    }

    boolean leadsToOwner(int shard, int slot) {
        int at = shard;
        for (int hops = 0; hops < shards; hops++) {
            if (!(world.ask(at, new Query.Homes(slot, "", slot + 1, 0, 1)) instanceof Reply.Moved moved))
                return true;
            at = moved.shard();
        }
        return false;
    }
}
