package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.AccountView;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.Janitor;
import org.payledger.ledger.gateway.Pause;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.RuleVersion;

/**
 * Shards lose the ends of their logs. Afterwards every account must again be what the surviving entries say, and no key
 * may pay twice.
 */
final class ForcedQuorumTest {
    private static final long SEEDS = Long.getLong("simulation.seeds", 3000) / 10;

    @Test
    void accountsAreMended() {
        // In the last three, an account's creation is lost while its slot moves.
        play(LongStream.concat(LongStream.range(0, SEEDS), LongStream.of(18_389, 18_539, 24_863)),
                seed -> new Story(seed, false));
    }

    @Test
    void slotsThatMovedManyTimesInTheLostTimeGetOneOwner() {
        // The chosen seeds have a late grant, a frozen part with rights, a loss in doubt, and debt on a former home.
        play(LongStream.concat(LongStream.range(0, SEEDS / 2),
                LongStream.of(22_898, 32_889, 43_336, 2077, 13_669, 22_169)),
                seed -> new Story(seed, true));
    }

    @Test
    void whatAPausedNodeLearnedBeforeTheLossDoesNoHarmAfterTheMending() {
        // In the last two, a second loss takes a fence away.
        play(LongStream.concat(LongStream.range(0, SEEDS / 2), LongStream.of(543, 967)),
                seed -> new Story(seed, seed % 4 == 3).withPausedNode());
    }

    @Test
    void lostMovesOfTheReleaseBeforeAreMendedOrNamed() {
        // The chosen seeds have a source that is still leaving, a move that gives way, a second loss, and a redone move.
        play(LongStream.concat(LongStream.range(0, SEEDS / 2), LongStream.of(1060, 3481, 2168, 25_744)),
                seed -> new Story(seed, false).withOldMoves());
    }

    private static void play(LongStream seeds, LongFunction<Story> story) {
        seeds.parallel().forEach(seed -> {
            try {
                story.apply(seed).run();
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed " + seed, failure);
            }
        });
    }

    private static final class Story {
        static final long SECOND = 1_000_000;
        static final long DAY = 86_400 * SECOND;
        static final int SLOTS_PER_MOVE = SlotMap.SLOTS / 8;
        static final String USD = BusyLedger.USD;

        final World world;
        final int shards;
        final boolean moving;
        /** Whether moves are frequent and overlap, and more shards lose more. */
        final boolean restless;
        final Gateway gateway;
        final SplittableRandom random;
        final List<Janitor> janitors;
        final List<Recorded> payments = new ArrayList<>();
        final Map<String, Order> sent = new LinkedHashMap<>();
        /** The accounts that were opened after the latest loss. */
        final List<AccountDefinition> opened = new ArrayList<>();
        int moves;
        boolean pausing;
        boolean oldMoves;

        Story(long seed, boolean restless) {
            this.restless = restless;
            shards = restless ? 4 : 3;
            world = new World(seed, new LedgerRules(seed, DAY, DAY, DAY, SECOND), shards, 0);
            moving = restless || seed % 2 == 1;
            gateway = world.newGateway();
            random = world.random;
            janitors = IntStream.range(0, shards).mapToObj(shard -> new Janitor(gateway, shard)).toList();
        }

        Story withPausedNode() {
            pausing = true;
            return this;
        }

        Story withOldMoves() {
            oldMoves = true;
            world.follow(RuleVersion.V0_3);
            return this;
        }

        void run() {
            for (String id : BusyLedger.CUSTOMERS) {
                world.await(gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, USD, 500, 0)));
            }
            for (String id : BusyLedger.MERCHANTS) {
                world.await(gateway.createAccount(new AccountDefinition(id, AccountKind.MERCHANT, USD, 0, 0)));
            }
            if (oldMoves) moveAndUpgrade();
            for (int forced = 1; forced <= 2; forced++) {
                trade(30);
                if (moving && random.nextBoolean()) {
                    // The loss comes in the middle of this one, whose driver goes on.
                    startMove();
                    world.pass(random.nextLong(15_000));
                }
                PausingPort paused = pausing ? pauseBusyNode() : null;
                lose(forced == 1);
                if (restless && random.nextInt(3) == 0) {
                    // Another loss comes in the middle of the mending.
                    janitors.forEach(Janitor::run);
                    world.pass(random.nextLong(80_000));
                    lose(forced == 1);
                }
                race();
                sweep(moving ? 12 : 4);
                if (oldMoves && refusesStrandedSlots()) return;
                if (paused != null) wake(paused);
                trade(5);
                sweep(3);
                check();
            }
            checkKeys();
        }

        void moveAndUpgrade() {
            for (int i = random.nextInt(1, 4); i > 0; i--) {
                for (int paid = 0; paid < 12; paid++) {
                    submit(new Order.Payment(pick(BusyLedger.CUSTOMERS), pick(BusyLedger.MERCHANTS), 9, 3, USD,
                            Metadata.NONE));
                }
                int first = random.nextInt(8) * SLOTS_PER_MOVE;
                OldMover.move(world, first, first + SLOTS_PER_MOVE, random.nextInt(shards));
            }
            world.follow(RuleVersion.LATEST);
        }

        /** Slots whose owner cannot be found must be named, and nothing may be answered for those that have none. */
        boolean refusesStrandedSlots() {
            sweep(8);
            List<Integer> stranded = IntStream.range(0, SlotMap.SLOTS).filter(
                    slot -> slot % (SLOTS_PER_MOVE / 8) == 0 || world.genesis.endOfRange(Math.max(0, slot - 1)) == slot)
                    .filter(slot -> IntStream.range(0, shards).anyMatch(shard -> !leadsToOwner(shard, slot))).boxed()
                    .toList();
            boolean named = IntStream.range(0, shards).anyMatch(shard -> world.ask(shard,
                    new Query.Anomalies(true, Anomaly.Rank.BEFORE_ALL, 1000)).toString().contains("STRANDED_SLOTS"));
            assertThat(named).as("named " + stranded).isEqualTo(!stranded.isEmpty());
            assertThat(IntStream.range(0, 16).mapToLong(i -> ownersOf(i * SLOTS_PER_MOVE / 2))).doesNotContain(2L, 3L);
            for (String id : BusyLedger.MERCHANTS) {
                if (ownersOf(SlotMap.slotOf(id)) > 0) continue;
                assertThatThrownBy(() -> account(id)).isInstanceOf(Unavailable.class);
            }
            return named;
        }

        /** The node stops with openings, grants, yields and steps of retirements in hand. */
        PausingPort pauseBusyNode() {
            PausingPort port = new PausingPort(world);
            Gateway node = new Gateway(port, world.rules, world::map);
            if (random.nextBoolean()) world.pass(2 * SECOND);
            for (int shard = 0; shard < shards; shard++) {
                world.scheduler.after(random.nextLong(12_000), new Janitor(node, shard)::run);
            }
            for (int i = 0; i < 8; i++) {
                String merchant = pick(BusyLedger.MERCHANTS);
                long amount = random.nextLong(4, 60);
                Order order = random.nextInt(3) == 0
                        ? new Order.Transfer(merchant, "funding:USD", amount, USD, Metadata.NONE)
                        : new Order.Payment(pick(BusyLedger.CUSTOMERS), merchant, amount, 3, USD, Metadata.NONE);
                String key = remember(order);
                Fact dispute = new Fact(Fact.Type.DISPUTE_LOST, "paused", amount);
                world.scheduler.after(random.nextLong(12_000), () -> {
                    node.submit(key, order);
                    if (!payments.isEmpty()) node.notify(pick(payments).id(), dispute);
                });
            }
            world.pass(random.nextLong(8_000, 20_000));
            port.pause();
            return port;
        }

        /** The accounts may have moved again by then. */
        void wake(PausingPort port) {
            if (moving && random.nextBoolean()) move();
            port.resume();
            world.pass(SECOND);
        }

        void lose(boolean deep) {
            opened.clear();
            for (int shard : random.ints(random.nextInt(1, shards), 0, shards).toArray()) {
                SimulatedShard loser = world.shards.get(shard);
                int kept = random.nextInt(deep ? 0 : loser.entries() * 3 / 4, loser.entries() + 1);
                janitors.get(shard).noteForcedQuorums(loser.loseAllBut(kept));
            }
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
                    world.await(gateway.notify(id, new Fact(Fact.Type.DISPUTE_LOST, "d", amount)));
                } else if (submit(new Order.Payment(pick(BusyLedger.CUSTOMERS), merchant, amount, 3, USD,
                        Metadata.NONE)) instanceof Outcome.Applied<Recorded> paid) {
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
                Order order = random.nextBoolean()
                        ? new Order.Transfer(merchant, "funding:USD", random.nextLong(1, 60), USD, Metadata.NONE)
                        : new Order.Payment(pick(BusyLedger.CUSTOMERS), merchant, 9, 3, USD, Metadata.NONE);
                Fact fact = new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 5);
                String key = remember(order);
                world.scheduler.after(random.nextLong(30_000), () -> {
                    gateway.submit(key, order);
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

        void check() {
            for (int slot = 0; slot < SlotMap.SLOTS; slot += SLOTS_PER_MOVE / 2) {
                assertThat(ownersOf(slot)).as("the owners of slot " + slot).isOne();
            }
            opened.forEach(late -> assertThat(account(late.id()).available().longValueExact()).isEqualTo(7));
            Map<String, Long> balances = new TreeMap<>();
            for (SimulatedShard shard : world.shards) {
                for (long position = 1; position <= shard.store.lastPosition(); position++) {
                    for (Entry entry : ShortRecords.read(shard.store::read, position).entries()) {
                        balances.merge(entry.account(), entry.amount(), Long::sum);
                    }
                }
            }
            balances.forEach((id, balance) -> assertThat(account(id).balance().longValueExact()).as(id)
                    .isEqualTo(balance));
            balances.keySet().stream().filter(id -> !id.contains(":"))
                    .forEach(id -> assertThat(account(id).owed().longValueExact()).as("the debt of " + id)
                            .isEqualTo(-balances.getOrDefault("owed:" + id, 0L)));
            balances.keySet().stream().filter(id -> !id.startsWith("funding:") && !id.startsWith("owed:"))
                    .forEach(id -> {
                        assertThat(account(id).balance().signum()).as(id).isNotNegative();
                        long available = account(id).available().longValueExact();
                        assertThat(payOut(id, Math.max(1, available + 1))).as(id).isInstanceOf(Outcome.Refused.class);
                        if (available > 0 && !BusyLedger.CUSTOMERS.contains(id)) {
                            assertThat(payOut(id, available)).as(id).isInstanceOf(Outcome.Applied.class);
                        }
                    });
        }

        /** Once every request has been sent again, each payment and transfer is the result of a key of its own. */
        void checkKeys() {
            Set<Recorded> results = new HashSet<>();
            sent.forEach((key, order) -> {
                if (world.await(gateway.submit(key, order)) instanceof Outcome.Applied<Recorded> applied) {
                    results.add(applied.value());
                }
            });
            long made = world.shards.stream().flatMap(shard -> LongStream.rangeClosed(1, shard.store.lastPosition())
                    .mapToObj(position -> ShortRecords.read(shard.store::read, position).cause()))
                    .filter(cause -> cause instanceof Cause.Payment || cause instanceof Cause.Transfer).count();
            assertThat(results).hasSize((int) made);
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

        long ownersOf(int slot) {
            return IntStream.range(0, shards).filter(shard -> !(world.ask(shard,
                    new Query.Homes(slot, "", slot + 1, 0, 1)) instanceof Reply.Moved)).count();
        }

        AccountView account(String id) {
            return world.await(gateway.account(id)).orElseThrow();
        }

        Outcome<Recorded> payOut(String id, long amount) {
            return submit(new Order.Transfer(id, "funding:USD", amount, USD, Metadata.NONE));
        }

        Outcome<Recorded> submit(Order order) {
            return world.await(gateway.submit(remember(order), order));
        }

        String remember(Order order) {
            String key = "key-" + sent.size();
            sent.put(key, order);
            return key;
        }

        void sweep(int rounds) {
            for (int round = 0; round < rounds; round++) {
                janitors.forEach(Janitor::run);
                world.pass(SECOND);
            }
        }

        <T> T pick(List<T> from) {
            return from.get(random.nextInt(from.size()));
        }
    }
}
