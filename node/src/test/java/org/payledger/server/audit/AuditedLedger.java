package org.payledger.server.audit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Finding.Kind;
import org.payledger.storage.StoreView;

/** A ledger on two replicas that has some history, and the means to alter what one of them holds. */
abstract class AuditedLedger {
    static final int CUSTOMERS = 12;
    static final Exact ONE = Exact.valueOf(1);
    static final Metadata NONE = Metadata.NONE;

    final Random random = new Random(1);
    Rig rig;
    int keys;

    @BeforeEach
    void start(@TempDir Path directory) {
        rig = new Rig(directory, 2);
        rig.call(gateway -> gateway.createAccount(new AccountDefinition("m", AccountKind.MERCHANT, "USD", 0, 0)));
        for (int i = 0; i < CUSTOMERS; i++) {
            var customer = new AccountDefinition("c" + i, AccountKind.CUSTOMER, "USD", 1_000_000, i);
            rig.call(gateway -> gateway.createAccount(customer));
        }
        trade(5);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    Recorded submit(String key, Operation operation) {
        return ((Outcome.Applied<Recorded>) rig.call(gateway -> gateway.submit(key, operation))).value();
    }

    Recorded submit(Operation operation) {
        return submit("k" + keys++, operation);
    }

    static Operation payment(String customer) {
        return new Operation.Payment(customer, "m", 100, 3, "USD", NONE);
    }

    static Operation hold(String customer) {
        return new Operation.Hold(customer, "m", 50, "USD", 600, NONE);
    }

    /** Every kind of record, with rights moving both ways, and a seal after each round. */
    void trade(int rounds) {
        for (int round = 0; round < rounds; round++) {
            String customer = "c" + random.nextInt(CUSTOMERS);
            submit(new Operation.Transfer("funding:USD", "m", 500, "USD", NONE));
            Recorded paid = submit(payment(customer));
            Operation hold = hold(customer);
            submit(new Operation.Release(submit(hold).id()));
            submit(new Operation.Capture(submit(hold).id(), 40, 0, NONE));
            submit(hold);
            submit(new Operation.Reversal(submit(new Operation.Transfer(customer, "m", 7, "USD", NONE)).id(), NONE));
            submit(new Operation.Refund(paid.id(), "", 10, NONE));
            long funds = rig.call(gateway -> gateway.account("m")).orElseThrow().available().longValueExact();
            submit(new Operation.Transfer("m", "funding:USD", funds, "USD", NONE));
            rig.call(gateway -> gateway.notify(paid.id(), new Fact(Fact.Type.DISPUTE_LOST, "d", 60)));
            rig.ledger.skip(Duration.ofSeconds(2));
        }
    }

    static int homeOf(String account) {
        return Rig.SLOTS.shardOf(SlotMap.slotOf(account));
    }

    void alterRow(int node, int shard, String account, UnaryOperator<Sums> sums,
            UnaryOperator<Counters> counters) {
        synchronized (rig.ledger) {
            Store store = rig.nodes.get(node).stores.get(shard);
            byte[] key = RowKeys.account(account);
            AccountRow row = AccountRows.ROW.decode(requireNonNull(store.get(Table.ACCOUNTS, key)));
            store.put(Table.ACCOUNTS, key, AccountRows.ROW.encode(new AccountRow(row.kind(), row.currency(), row.role(),
                    sums.apply(row.sums()), counters.apply(row.counters()), row.lastPosition(), row.lastTime(),
                    row.unmarked())));
        }
    }

    void alterRecord(Recorded recorded, Cause cause, long... changes) {
        List<Entry> entries;
        try (StoreView view = rig.nodes.getFirst().view(recorded.shard()).join()) {
            entries = new ArrayList<>(Transaction.CODEC.decode(view.read(recorded.position())).entries());
        }
        for (int i = 0; i < changes.length; i++) {
            Entry entry = entries.get(i);
            entries.set(i, new Entry(entry.account(), entry.currency(), entry.amount() + changes[i], entry.back()));
        }
        rig.nodes.get(1).altered.put(new Rig.Place(recorded.shard(), recorded.position()),
                Transaction.CODEC
                        .encode(new Transaction(recorded.time(), cause, entries, recorded.transaction().keyPrefix())));
    }

    /** Each as its node, kind and subject, with no positions. */
    static List<String> brief(List<Finding> findings) {
        return findings.stream().map(finding -> finding.node() + " " + finding.kind() + " "
                + finding.subject().replaceAll(" (at|from) position.*", "")).toList();
    }

    List<String> verify() {
        Verification.Report report = rig.verify();
        assertThat(report.unchecked()).isEmpty();
        // Two replicas cannot tell whose row is wrong. DamageTest has three.
        return brief(report.findings().stream().filter(finding -> finding.kind() != Kind.DIVERGENCE).toList());
    }
}
