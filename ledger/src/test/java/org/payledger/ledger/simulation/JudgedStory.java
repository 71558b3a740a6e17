package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.NewRow;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.UncheckedStop;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * Requests, moves, janitors and losses in a random order, none of which waits for another. So a loss may come at any point of a
 * move or of an earlier mending. Every force request is judged, and no check allows for anything.
 */
final class JudgedStory extends LossStory {
    enum Kind {
        /** No slot moves. */
        STILL(3, 0),
        /** Two shards give slots to two more, which may pass them on. */
        GROWING(2, 2),
        /** Any slots move anywhere, and back. */
        RESTLESS(4, 0),
        /** The same, after an older release has moved slots. A copy may be of that time. */
        UPGRADED(3, 0),
        /** The same, after release 0.5.0 has obeyed a force request, whose mending may have yet to end. */
        FORCED_BEFORE(3, 0);

        private final int founders;
        private final int added;

        Kind(int founders, int added) {
            this.founders = founders;
            this.added = added;
        }
    }

    private static final int LEAST_LOSSES = 3;
    private static final int MOST_SWEEPS = 40;

    /** A node whose map is of the time when it started. */
    private record Peer(PausingPort port, Gateway gateway, List<Janitor> janitors) {}

    private final Kind kind;
    private final Survivors survivors;
    private final Weather weather;
    private final long mostClockError;
    private final List<Peer> peers = new ArrayList<>();
    private final List<Peer> paused = new ArrayList<>();
    private final List<AccountDefinition> latecomers = new ArrayList<>();
    private final List<Recorded> holds = new ArrayList<>();
    private int losses;

    /** @param tally hears what came of the first force request after each loss */
    JudgedStory(long seed, Kind kind, Consumer<String> tally) {
        super(new World(seed, new LedgerRules(seed, DAY, 30 * DAY, DAY, SECOND), kind.founders, kind.added));
        this.kind = kind;
        refunding = true;
        weather = random.nextBoolean() ? Weather.CALM : new Weather(0.01, 0.1, 0.02, 1000);
        mostClockError = pick(List.of(SECOND / 10, SECOND, 3600 * SECOND, 2 * DAY));
        survivors = new Survivors(world, this::clockError, tally);
    }

    void run() {
        if (kind == Kind.UPGRADED) {
            runOlderRelease();
        } else if (kind == Kind.FORCED_BEFORE) {
            loseUnderOlderRelease();
        } else {
            openAccounts();
        }
        while (losses < LEAST_LOSSES) {
            bustle(random.nextInt(10, 60));
            do {
                lose();
                bustle(random.nextInt(1 << random.nextInt(7)));
            } while (random.nextBoolean());
            if (random.nextInt(10) == 0) restoreAll();
            if (random.nextBoolean()) settleAndCheck();
        }
        settleAndCheck();
        while (!paused.isEmpty()) {
            wake();
        }
        settleAndCheck();
    }

    private void runOlderRelease() {
        RuleVersion version = pick(List.of(RuleVersion.V0_3, RuleVersion.V0_4, RuleVersion.V0_5));
        world.follow(version);
        openAccounts();
        for (int moves = random.nextInt(1, 4); moves > 0; moves--) {
            IntStream.range(0, 6).forEach(_ -> submit(payment()));
            int first = random.nextInt(8) * SLOTS_PER_MOVE;
            if (version == RuleVersion.V0_3) {
                OldMover.move(world, first, first + SLOTS_PER_MOVE, random.nextInt(shards));
            } else {
                world.await(gateway.moveSlots(first, first + SLOTS_PER_MOVE, random.nextInt(shards)));
            }
        }
        if (version == RuleVersion.V0_3) survivors.tickPastOldMoves();
        if (version == RuleVersion.V0_5) bustle(random.nextInt(40));
        world.follow(RuleVersion.LATEST);
        if (random.nextBoolean()) lose();
    }

    private void loseUnderOlderRelease() {
        world.follow(RuleVersion.V0_5);
        openAccounts();
        bustle(random.nextInt(60));
        boolean lacksMilestone = false;
        for (int number : losers()) {
            SimulatedShard loser = world.shards.get(number);
            int kept = random.nextInt(loser.entries() + 1);
            lacksMilestone |= !loser.copy(kept).lacksNoMilestone();
            loser.loseAllBut(kept);
        }
        IntStream.range(0, shards).forEach(shard -> world.send(shard, new Command.Tick()));
        bustle(random.nextInt(1 << random.nextInt(7)));
        if (random.nextBoolean()) world.follow(RuleVersion.LATEST);
        // Until its lost moves have been done again the shard lacks milestones, and no copy of it can be forced.
        if (lacksMilestone) {
            sweepUntil(this::areMovesRedone, 0);
        }
        if (random.nextBoolean()) sweep(random.nextInt(4));
        world.follow(RuleVersion.LATEST);
        if (random.nextBoolean()) lose();
    }

    private void bustle(int steps) {
        world.weather = weather;
        for (int step = 0; step < steps; step++) {
            switch (random.nextInt(24)) {
                case 0 -> world.setDate(random.nextInt(shards), random.nextBoolean() ? clockError() : 0);
                case 1 -> world.restart(random.nextInt(shards));
                case 2 -> depose(random.nextInt(shards));
                case 3 -> world.pass(random.nextLong(random.nextInt(4) == 0 ? 4 * SECOND : 50_000));
                default -> step();
            }
        }
        world.weather = Weather.CALM;
    }

    /** What may also happen while a force request is heard. */
    private void step() {
        Peer peer = peer();
        switch (random.nextInt(20)) {
            case 0, 1, 2, 3 -> IntStream.range(0, shards).filter(_ -> random.nextInt(3) > 0).forEach(shard -> {
                world.shards.get(shard).inform(peer.janitors.get(shard));
                peer.janitors.get(shard).run();
            });
            case 4, 5 -> startMove(peer.gateway);
            case 6 -> {
                peer.port.pause();
                peers.remove(peer);
                paused.add(peer);
            }
            case 7 -> {
                if (!paused.isEmpty() && random.nextBoolean()) wake();
            }
            case 8 -> peer.gateway.createAccount(latecomer());
            case 9 -> {
                Fact fact = new Fact(Fact.Type.DISPUTE_LOST, "d", random.nextLong(4, 60));
                if (!payments.isEmpty()) peer.gateway.notify(pick(payments).id(), fact);
            }
            case 10, 11, 12 -> sendAgain(peer.gateway);
            default -> {
                Operation operation = operation();
                send(peer.gateway, remember(operation), operation);
            }
        }
        world.pass(random.nextLong(6000));
    }

    private Peer peer() {
        if (peers.size() < 2) {
            PausingPort port = new PausingPort(world);
            SlotMap known = world.map;
            Gateway started = new Gateway(port, world.rules, random.nextBoolean() ? world::map : () -> known);
            peers.add(new Peer(port, started,
                    IntStream.range(0, shards).mapToObj(shard -> new Janitor(started, shard)).toList()));
        }
        return pick(peers);
    }

    private void wake() {
        Peer woken = paused.remove(random.nextInt(paused.size()));
        woken.port.resume();
        peers.add(woken);
    }

    private void startMove(Gateway driver) {
        if (kind == Kind.STILL) return;
        int first = random.nextInt(8);
        int from = first * SLOTS_PER_MOVE;
        int to = (kind == Kind.GROWING ? first + 1 : random.nextInt(first + 1, 9)) * SLOTS_PER_MOVE;
        int target = random.nextInt(kind == Kind.GROWING ? kind.founders : 0, shards);
        driver.moveSlots(from, to, target).thenRun(() -> world.adoptMove(from, to, target));
    }

    private AccountDefinition latecomer() {
        if (latecomers.isEmpty() || random.nextBoolean()) {
            latecomers.add(new AccountDefinition("late-" + random.nextInt(), AccountKind.CUSTOMER, USD, 40, 30));
        }
        return random.nextInt(3) == 0 ? asMerchant(latecomers.getLast()) : latecomers.getLast();
    }

    private static AccountDefinition asMerchant(AccountDefinition late) {
        return new AccountDefinition(late.id(), AccountKind.MERCHANT, USD, late.openingBalance(), 0);
    }

    /** Exactly one of its two definitions stands, on every shard. */
    private void checkLatecomer(AccountDefinition late) {
        List<AccountDefinition> standing = Stream.of(late, asMerchant(late))
                .filter(each -> world.await(gateway.createAccount(each)) instanceof Outcome.Applied).toList();
        assertThat(standing).hasSize(1);
        var asked = new Query.RivalRows(List.of(new NewRow(0, late.id(), standing.getFirst().kind(), USD, true)));
        IntStream.range(0, shards)
                .forEach(shard -> assertThat(((Reply.Names) world.ask(shard, asked)).names()).isEmpty());
    }

    /** Several debits, refunds, and any operation from a node with an old map need spending rights away from home. */
    private Operation operation() {
        String merchant = pick(BusyLedger.MERCHANTS);
        long amount = random.nextLong(4, 60);
        return switch (random.nextInt(10)) {
            case 0, 1 -> new Operation.Transfer(merchant, "funding:USD", amount, USD, label());
            case 2, 3 -> new Operation.Legs(List.of(new Leg(payer(), USD, -amount), new Leg(merchant, USD, -amount / 2),
                    new Leg("funding:USD", USD, amount + amount / 2)), label());
            case 4 -> payments.isEmpty() ? payment() : new Operation.Refund(pick(payments).id(), "", 1, label());
            // A clock that goes back during a stop puts every hold's age in doubt.
            case 5 -> mostClockError < SECOND / 4 ? holdOrCapture(merchant, amount) : payment();
            default -> payment();
        };
    }

    private Operation holdOrCapture(String merchant, long amount) {
        return holds.isEmpty() || random.nextBoolean()
                ? new Operation.Hold(payer(), merchant, amount, USD, Operation.Hold.MAX_SECONDS, label())
                : new Operation.Capture(holds.removeLast().id(), 4, 1, label());
    }

    private Operation payment() {
        return new Operation.Payment(payer(), pick(BusyLedger.MERCHANTS), random.nextLong(4, 60), 3, USD, label());
    }

    private String payer() {
        return latecomers.isEmpty() || random.nextInt(4) > 0 ? pick(BusyLedger.CUSTOMERS) : pick(latecomers).id();
    }

    /** Mostly a recent key, and sometimes with another body. */
    private void sendAgain(Gateway through) {
        if (sent.isEmpty()) return;
        int back = random.nextInt(Math.min(sent.size(), random.nextBoolean() ? 4 : 40));
        Map.Entry<String, Operation> first = List.copyOf(sent.entrySet()).get(sent.size() - 1 - back);
        send(through, first.getKey(), random.nextInt(3) == 0
                ? otherBodies.computeIfAbsent(first.getKey(), _ -> payment())
                : first.getValue());
    }

    private void send(Gateway through, String key, Operation operation) {
        through.submit(key, operation).thenAccept(outcome -> {
            if (!(outcome instanceof Outcome.Applied<Recorded> applied)) return;
            if (operation instanceof Operation.Payment) payments.add(applied.value());
            if (operation instanceof Operation.Hold) holds.add(applied.value());
        });
    }

    private void depose(int shard) {
        survivors.keep(shard,
                world.shards.get(shard).cutOff(() -> IntStream.range(0, random.nextInt(1, 8)).forEach(_ -> step())));
        IntStream.range(0, 3).forEach(_ -> sendAgain(peer().gateway));
    }

    private void lose() {
        losses++;
        Set<Integer> losers = new TreeSet<>(losers());
        if (kind != Kind.STILL && random.nextBoolean()) moveUpToAMilestone(losers);
        survivors.lose(losers, () -> {
            if (random.nextBoolean()) step();
        });
    }

    /** Adds the shard that has just handed slots over or taken them, if that comes to pass. */
    private void moveUpToAMilestone(Set<Integer> losers) {
        world.shards.forEach(shard -> shard.shard().takeMilestone());
        startMove(gateway);
        List<Integer> passed = new ArrayList<>();
        int wanted = random.nextInt(1, 3);
        for (int operations = 0; operations < 10 && passed.size() < wanted; operations++) {
            Operation operation = operation();
            send(gateway, remember(operation), operation);
            world.scheduler.runUntil(() -> {
                IntStream.range(0, shards).filter(shard -> world.shard(shard).takeMilestone()).forEach(passed::add);
                return passed.size() >= wanted;
            }, 3000);
        }
        if (!passed.isEmpty()) losers.add(passed.getLast());
    }

    private List<Integer> losers() {
        return random.ints(random.nextBoolean() ? 1 : random.nextInt(2, 2 * shards), 0, shards).distinct().boxed()
                .toList();
    }

    private long clockError() {
        return random.nextLong(-mostClockError, mostClockError);
    }

    /** No node and no message of the old cluster reaches the new one. */
    private void restoreAll() {
        peers.forEach(peer -> peer.port.pause());
        peers.clear();
        paused.clear();
        survivors.forgetAll();
        world.pass(World.LATEST_MICROS);
        restore(RuleVersion.LATEST);
    }

    private void settleAndCheck() {
        world.pass(World.LATEST_MICROS);
        sweep(2);
        int sweeps = sweepUntil(this::isSettled, 0);
        confirmTheDateIfWritesWait();
        if (random.nextBoolean()) node.knownMap = world.map;
        openAccounts();
        latecomers.forEach(this::checkLatecomer);
        if (!areReviewed()) sendAgainDuringTheReview();
        sweepUntil(this::areReviewed, sweeps);
        checkKeys();
        sweep(2);
        checkRights();
        check();
        checkOpenings(latecomers.stream().map(AccountDefinition::id).toList());
        assertThat(isListed("STRANDED_SLOTS") || isListed("its key had")).as("a mending lists something").isFalse();
    }

    /** The mending had to end without this. Ledger time then follows the wrong clocks, which only such a seed has. */
    private void confirmTheDateIfWritesWait() {
        if (IntStream.range(0, shards).allMatch(shard -> world.lagMicros(shard) <= UncheckedStop.LONG_LEAP_MICROS))
            return;
        assertThat(mostClockError).as("the error of clocks whose date is unconfirmed")
                .isGreaterThan(UncheckedStop.LONG_LEAP_MICROS);
        world.await(gateway.confirmClocks());
    }

    /** Only the review may put a key off, and only one that has no result. */
    private void sendAgainDuringTheReview() {
        Set<Long> waiting = new TreeSet<>();
        sent.forEach((key, operation) -> Stream.concat(Stream.of(operation), Stream.ofNullable(otherBodies.get(key)))
                .forEach(body -> sendDuringTheReview(key, body, waiting)));
        Operation fresh = payment();
        decided(remember(fresh), fresh);
    }

    /** @param waiting the prefixes of the keys that have been put off. A request about the lost transaction of one waits with it */
    private void sendDuringTheReview(String key, Operation operation, Set<Long> waiting) {
        try {
            world.await(gateway.submit(key, operation));
        } catch (Unavailable putOff) {
            boolean follows = putOff.namesLostId()
                    && waiting.contains(Objects.requireNonNull(operation.subject()).keyPrefix());
            if (follows || String.valueOf(putOff.getMessage()).contains("reviewing its old keys")) {
                waiting.add(KeyHash.of(Hashes.sha256(), key).prefix());
                assertThat(world.await(gateway.findByKey(key))).as(key).isEmpty();
                return;
            }
            assertThat(putOff).hasMessageContaining("cluster end-resending");
            assertThat(world.await(gateway.endResending())).isTrue();
            sendDuringTheReview(key, operation, waiting);
        }
    }

    /** Returns how many sweeps there have been, with the earlier ones. */
    private int sweepUntil(BooleanSupplier isMended, int earlier) {
        int sweeps = earlier;
        for (; !isMended.getAsBoolean(); sweeps++) {
            assertThat(sweeps).as("the sweeps that a mending takes").isLessThan(MOST_SWEEPS);
            sweep(1);
        }
        return sweeps;
    }

    private boolean areMovesRedone() {
        return world.shards.stream().map(shard -> shard.shard().milestones()).noneMatch(own -> own.recovery().inDoubt()
                || own.moves().steps().stream().anyMatch(step -> step.stage() == Reply.MoveHistory.Stage.RECEIVING));
    }

    private boolean isSettled() {
        return world.shards.stream().map(SimulatedShard::shard)
                .allMatch(shard -> shard.isSound() && shard.milestones().moves().leaving() == null);
    }

    private boolean areReviewed() {
        return IntStream.range(0, shards).allMatch(this::isReviewed);
    }

    private boolean isReviewed(int shard) {
        return world.shard(shard).milestones().older().oldLossMicros() == null
                || ((Reply.Value) world.ask(shard, new Query.GetRegister(Mended.REVIEWED_REGISTER))).register()
                        .version() > 0;
    }

    /** Neither a part nor its home has received rights that the other has not given, and no part has spent more than it had. */
    private void checkRights() {
        balances().keySet().stream().filter(id -> !id.contains(":")).forEach(id -> {
            for (Link link : world.await(gateway.home(id)).orElseThrow().links()) {
                Reply.Part part = world.await(gateway.part(link.shard(), id));
                assertThat(link.counters().agreeWith(part.counters())).as("%s has %s for %s", id, link, part).isTrue();
                assertThat(part.sums().rights(part.counters()).signum()).as("the rights of " + id).isNotNegative();
            }
        });
    }
}
