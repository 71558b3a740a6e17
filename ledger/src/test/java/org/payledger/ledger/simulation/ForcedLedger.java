package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Consignment;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/** A ledger of three shards, one of which is forced. Ann's home survives, and the shop's is forced. */
abstract class ForcedLedger {
    static final int LOSER = 0;
    static final int SURVIVOR = 1;
    static final int THIRD = 2;
    static final long SECOND = 1_000_000;
    static final long FUNDS = 1000;
    static final String USD = "USD";

    final World world = new World(1, LedgerRules.defaults(1), 3, 0);
    final SimulatedShard loser = world.shards.get(LOSER);
    final String ann = account("ann", SURVIVOR);
    final String shop = account("shop", LOSER);
    final AccountDefinition bob = new AccountDefinition(account("bob", LOSER), AccountKind.CUSTOMER, USD, 50, 0);
    final String key = key("order");
    final Operation payment = new Operation.Payment(ann, shop, 100, 0, USD, Metadata.NONE);
    final Operation deposit = new Operation.Transfer("funding:USD", shop, 5, USD, Metadata.NONE);
    World.Node node = world.new Node();
    Gateway gateway = node.gateway;
    int surviving;

    void holdBackAStepOfLaterClocks(RuleVersion version) {
        open(version);
        Operation payout = new Operation.Transfer(ann, "funding:USD", 100, USD, Metadata.NONE);
        PausingPort port = new PausingPort(world);
        world.setDate(LOSER, 60 * SECOND);
        var held = new Gateway(port, world.rules, world::map).submit(key, payout);
        world.pass(100);
        port.pause();
        world.pass(SECOND);
        assertThat(loser.entries()).isGreaterThan(surviving);
        world.setDate(LOSER, 0);
        loser.loseAllBut(surviving);
        mend();
        TransactionId paid = applied(key, payout);
        port.resume();
        assertThat(((Outcome.Applied<Recorded>) world.await(held)).value().id()).isEqualTo(paid);
        assertThat(balance(ann)).isEqualTo(FUNDS - 100);
    }

    /** The shop's slot leaves and is on its way back when both sides lose all of that. */
    void holdBackAPageOfAMove(RuleVersion version) {
        open(version);
        int slot = SlotMap.slotOf(shop);
        world.await(gateway.moveSlots(slot, slot + 1, THIRD));
        Move back = ((Reply.Moving) world.send(THIRD, new Command.BeginMove(slot, slot + 1, LOSER))).move();
        var page = (Reply.Parcels) world.send(THIRD, new Command.Pack(back, new byte[0]));
        byte[] all = ((Reply.More) world.ask(LOSER, new Query.NextToDiscard(back))).cursor();
        Consignment first = world.send(LOSER, new Command.Expect(back, all)) instanceof Reply.Expected(long attempt)
                ? new Consignment(attempt, 0, page.handover())
                : null;
        loser.loseAllBut(surviving);
        world.shards.get(THIRD).loseAllBut(0);
        mend();
        applied(key, payment);
        world.send(LOSER, new Command.Unpack(back, page.parcels(), first));
        assertThat(balance(shop)).isEqualTo(100);
    }

    /** Returns the map that results. */
    SlotMap move(int slot, int target) {
        world.await(gateway.moveSlots(slot, slot + 1, target));
        world.adoptMove(slot, slot + 1, target);
        return world.map;
    }

    void open(RuleVersion version) {
        world.follow(version);
        world.await(gateway.createAccount(new AccountDefinition(ann, AccountKind.CUSTOMER, USD, FUNDS, 0)));
        world.await(gateway.createAccount(new AccountDefinition(shop, AccountKind.MERCHANT, USD, 0, 0)));
        surviving = loser.entries();
    }

    void restore() {
        node.crashed = true;
        world.pass(SECOND);
        world.shards.forEach(SimulatedShard::restore);
        node = world.new Node();
        gateway = node.gateway;
    }

    /** The walk over the accounts waits for a run that begins with no shard in doubt. */
    void endDoubtOnly() {
        janitors().get(LOSER).run();
        world.pass(SECOND);
        assertThat(world.await(gateway.findByKey(key("unused")))).isEmpty();
    }

    /** Ends the time of older releases, which may have begun to mend the ledger. */
    void upgrade() {
        raise(RuleVersion.LATEST, RuleVersion.LATEST);
    }

    /** This release takes a ledger of version 4 to the latest before it does anything. */
    void leaveVersion4() {
        raise(RuleVersion.V0_5, RuleVersion.LATEST);
    }

    void raise(RuleVersion below, RuleVersion to) {
        for (int shard = 0; shard < world.shards.size(); shard++) {
            SimulatedShard old = world.shards.get(shard);
            if (old.version.atLeast(below)) continue;
            if (old.wasForced()) world.send(shard, new Command.Tick());
            old.version = to;
            world.send(shard, new Command.Tick());
        }
    }

    void mend() {
        tend(janitors());
    }

    List<Janitor> janitors() {
        leaveVersion4();
        return IntStream.range(0, world.shards.size()).mapToObj(shard -> {
            Janitor janitor = new Janitor(gateway, shard);
            world.shards.get(shard).inform(janitor);
            return janitor;
        }).toList();
    }

    void tend(List<Janitor> janitors) {
        for (int round = 0; round < 8; round++) {
            janitors.forEach(Janitor::noteUnsound);
            janitors.forEach(Janitor::run);
            world.pass(SECOND);
        }
    }

    /** The force request for a copy of the first shard is declined. That for one with its whole log is then obeyed, and mended. */
    void assertDeclined(SimulatedShard.Copy copy, String reason) {
        SimulatedShard.Copy whole = loser.copy(loser.entries());
        copy.takeOver();
        assertThat(world.requestForce(Map.of(LOSER, copy.committed)).orElse("obeyed")).contains(reason);
        whole.takeOver();
        loser.force();
        mend();
    }

    void assertUnavailable(CompletableFuture<?> answer) {
        assertThatThrownBy(() -> world.await(answer)).isInstanceOf(Unavailable.class);
    }

    TransactionId applied(String name, Operation operation) {
        Outcome<Recorded> outcome = world.await(gateway.submit(name, operation));
        assertThat(outcome).isInstanceOf(Outcome.Applied.class);
        return ((Outcome.Applied<Recorded>) outcome).value().id();
    }

    long balance(String id) {
        return world.await(gateway.account(id)).orElseThrow().balance().longValueExact();
    }

    int slot() {
        return KeyHash.of(Hashes.sha256(), key).slot();
    }

    String key(String prefix) {
        return name(prefix, text -> world.genesis.shardOf(KeyHash.of(Hashes.sha256(), text).slot()) == LOSER);
    }

    String account(String prefix, int shard) {
        return name(prefix, id -> world.genesis.shardOf(SlotMap.slotOf(id)) == shard);
    }

    static String name(String prefix, Predicate<String> wanted) {
        return IntStream.iterate(0, i -> i + 1).mapToObj(i -> prefix + i).filter(wanted).findFirst().orElseThrow();
    }
}
