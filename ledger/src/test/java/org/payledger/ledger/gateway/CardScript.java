package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.accounts.AccountView;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Split;

/** Stories of card payments. The shop's home is shard 0. */
abstract class CardScript extends LedgerScript {
    static final String PROCESSOR = "processor:acme:USD";
    static final String BANK = "funding:USD";
    static final String FEES = "fees:USD";

    final String shop = merchant(0);
    private int keys;

    /** A new key whose shard is the given one, which is where a card payment with no customer runs. */
    String newKeyOn(int shard) {
        return Stream.generate(() -> "card-" + keys++)
                .filter(key -> world.map().shardOf(KeyHash.of(Hashes.sha256(), key).slot()) == shard).findFirst()
                .orElseThrow();
    }

    Operation card(long amount, long fee) {
        return new Operation.Sale(List.of(new Split(shop, amount, fee)), false, "acme", null, USD, Metadata.NONE);
    }

    Recorded cardOn(int shard, long amount, long fee) {
        return value(submit(newKeyOn(shard), card(amount, fee)));
    }

    Recorded confirmedOn(int shard, long amount) {
        Recorded payment = cardOn(shard, amount, 0);
        confirm(payment);
        return payment;
    }

    void confirm(Recorded payment) {
        assertThat(notify(payment, Fact.Type.PAYMENT_SUCCEEDED, "", 0)).isEqualTo(Delivery.APPLIED);
    }

    Delivery notify(Recorded payment, Notice notice) {
        return world.await(gateway.notify(payment.id(), notice, () -> true));
    }

    static Notice captured(String charge, long total) {
        return new Notice.Captured(Charge.own(charge, total));
    }

    static Operation refund(Recorded payment, String id, long amount, @Nullable IfShort ifShort,
            @Nullable String merchant) {
        return new Operation.Refund(payment.id(), id, amount, Metadata.NONE, ifShort, merchant);
    }

    Operation payOut(long most) {
        return new Operation.Transfer(shop, BANK, most, USD, Metadata.NONE, IfShort.MOVE_LESS);
    }

    long moved(Operation transfer) {
        return applied(transfer).entries().getLast().amount();
    }

    /** Its balance, pending, owed and available. */
    List<Long> figures(String id) {
        AccountView view = account(id);
        return Stream.of(view.balance(), view.pending(), view.owed(), view.available()).map(BigInteger::longValueExact)
                .toList();
    }

    void move(String account, int target) {
        int slot = SlotMap.slotOf(account);
        world.await(gateway.moveSlots(slot, slot + 1, target));
        world.adoptMove(slot, slot + 1, target);
    }
}
