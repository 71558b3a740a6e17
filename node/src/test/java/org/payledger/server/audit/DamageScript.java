package org.payledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;

/** A ledger of three replicas that has some of each kind of row and file, and ways to damage it. */
abstract class DamageScript {
    static final Metadata NONE = Metadata.NONE;

    record Row(int shard, Table table, byte[] key, byte[] value) {}

    Path directory;
    Rig rig;
    private int keys;
    Recorded reversed;
    Recorded captured;
    Recorded voided;
    Recorded refunded;
    Recorded untouched;
    Recorded disputed;

    @BeforeEach
    void fill(@TempDir Path temporary) {
        directory = temporary;
        rig = new Rig(directory, 3);
        rig.call(gateway -> gateway.createAccount(new AccountDefinition("m", AccountKind.MERCHANT, "USD", 0, 0)));
        List<Recorded> sales = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            var customer = new AccountDefinition("c" + i, AccountKind.CUSTOMER, "USD", 1_000_000, 0);
            rig.call(gateway -> gateway.createAccount(customer));
        }
        for (int i = 0; i < 48; i++)
            sales.add(submit(new Operation.Payment("c" + Math.min(i, 5), "m", 100, 3, "USD", NONE)));
        untouched = submit(new Operation.Transfer("c0", "m", 7, "USD", NONE));
        reversed = submit(new Operation.Transfer("c0", "m", 7, "USD", NONE));
        submit(new Operation.Reversal(reversed.id(), NONE));
        Operation hold = new Operation.Hold("c1", "m", 50, "USD", 600, NONE);
        submit(hold);
        captured = submit(hold);
        submit(new Operation.Capture(captured.id(), 40, 0, NONE));
        voided = submit(hold);
        submit(new Operation.Release(voided.id()));
        refunded = sales.getFirst();
        submit(new Operation.Refund(refunded.id(), "", 10, NONE));
        long funds = rig.call(gateway -> gateway.account("m")).orElseThrow().available().longValueExact();
        submit(new Operation.Transfer("m", "funding:USD", funds, "USD", NONE));
        disputed = sales.getLast();
        rig.call(gateway -> gateway.notify(disputed.id(), new Fact(Fact.Type.DISPUTE_LOST, "d", 600)));
        rig.call(gateway -> gateway.notifyByKey("unpaid", new Fact(Fact.Type.DISPUTE_LOST, "e", 1)));
        rig.call(gateway -> gateway.compareAndSet("setting", 0, new byte[]{1}));
        assertClean();
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    Recorded submit(Operation operation) {
        String key = "k" + keys++;
        return ((Outcome.Applied<Recorded>) rig.call(gateway -> gateway.submit(key, operation))).value();
    }

    void assertClean() {
        Verification.Report report = rig.verify();
        assertThat(report.findings()).isEmpty();
        assertThat(report.unchecked()).isEmpty();
        assertThat(standingFindings()).isEmpty();
    }

    void change(int node, int shard, Consumer<Store> change) {
        synchronized (rig.ledger) {
            change.accept(rig.nodes.get(node).stores.get(shard));
        }
    }

    Row someRowOf(Table table) {
        return kindsOf(table).getLast();
    }

    /**
     * A row of each kind, from the first shard that has any. Kinds differ in the first byte of the key, where that is a
     * prefix, or of the value, where that is a tag. An empty table, as of older releases' rows, gets a row.
     */
    List<Row> kindsOf(Table table) {
        boolean prefixed = Set.of(Table.DEADLINES, Table.EXCEPTIONS, Table.REGISTERS, Table.NOTICES).contains(table);
        boolean tagged = Set.of(Table.RESULTS, Table.STATES, Table.PAYMENT_PARTS).contains(table);
        Map<Integer, Row> kinds = new TreeMap<>();
        for (int shard = 0; shard < Rig.SHARDS; shard++) {
            int number = shard;
            change(1, shard, store -> store.scan(table, new byte[0], (key, value) -> {
                // The header is written anew by every log entry.
                if (!Arrays.equals(key, new byte[]{'h'}))
                    kinds.putIfAbsent(prefixed ? key[0] : tagged ? (int) value[0] : 0,
                            new Row(number, table, key, value));
                return true;
            }));
        }
        if (!kinds.isEmpty()) return List.copyOf(kinds.values());
        for (int node = 0; node < rig.nodes.size(); node++)
            change(node, 0, store -> store.put(table, new byte[18], new byte[1]));
        return List.of(new Row(0, table, new byte[18], new byte[1]));
    }

    List<Finding> standingFindings() {
        return rig.nodes.stream()
                .flatMap(node -> node.localShards().stream().flatMap(shard -> node.known(shard).all().stream()))
                .toList();
    }
}
