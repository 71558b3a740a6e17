package org.payledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;
import org.payledger.storage.StoreView;

/** A pass that has room for the balances of only 12 accounts, over 40 that each have two marks. */
final class BalanceRoundsTest {
    private final List<String> accounts = IntStream.iterate(0, next -> next + 1).mapToObj(number -> "c" + number)
            .filter(id -> Rig.SLOTS.shardOf(SlotMap.slotOf(id)) == 0).limit(40).toList();
    private final Rig rig;
    private int backwardReads;

    BalanceRoundsTest(@TempDir Path directory) {
        rig = new Rig(directory, 1);
        for (String id : accounts)
            rig.call(
                    gateway -> gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, "USD", 9_000, 0)));
        for (int i = 0; i < 33 * accounts.size(); i++) {
            String key = "k" + i;
            var transfer = new Operation.Transfer(accounts.get(i % 40), accounts.get((i + 1) % 40), 1 + i % 7, "USD",
                    Metadata.NONE);
            rig.call(gateway -> gateway.submit(key, transfer));
        }
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void itReadsTheJournalInOrderForEveryAccount() {
        assertThat(check()).isEmpty();
        assertThat(backwardReads).isBetween(1, 4);
    }

    @Test
    void itNamesAWrongMarkInEveryRange() {
        List<String> wrong = IntStream.range(0, 20).mapToObj(half -> accounts.get(2 * half)).toList();
        synchronized (rig.ledger) {
            Store store = rig.nodes.getFirst().stores.getFirst();
            for (String id : wrong) {
                List<byte[]> mark = new ArrayList<>();
                store.scan(Table.MARKS, RowKeys.marks(id), (key, _) -> !mark.add(key));
                store.put(Table.MARKS, mark.getFirst(), Codec.of(Exact.class).encode(Exact.valueOf(1)));
            }
        }
        assertThat(check()).map(Finding::subject)
                .containsExactlyInAnyOrderElementsOf(wrong.stream().map(id -> "account " + id).toList());
    }

    /** Every step is late from its start. */
    private List<Finding> check() {
        Findings findings = rig.nodes.getFirst().findings(0);
        try (StoreView view = rig.nodes.getFirst().view(0).join()) {
            var pass = new Pass(findings, new Rights(null, findings, true), _ -> true,
                    new Sample(0, 0, view.lastPosition()), 0, null, (_, _, _, _) -> {});
            StoreReader counting = new Counting(view);
            for (boolean ended = false; !ended;)
                ended = pass.advance(counting, System.nanoTime());
        }
        return findings.all();
    }

    private final class Counting implements StoreReader {
        private final StoreReader view;
        private long last;

        Counting(StoreReader view) {
            this.view = view;
        }

        @Override
        public byte @Nullable [] get(Table table, byte[] key) {
            return view.get(table, key);
        }

        @Override
        public void scan(Table table, byte[] from, RowVisitor visitor) {
            view.scan(table, from, visitor);
        }

        @Override
        public long lastPosition() {
            return view.lastPosition();
        }

        @Override
        public byte[] read(long position) {
            if (position < last) backwardReads++;
            last = position;
            return view.read(position);
        }
    }
}
