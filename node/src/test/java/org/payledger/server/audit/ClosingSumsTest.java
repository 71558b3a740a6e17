package org.payledger.server.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.janitor.Evictor;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Turnover;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.FrozenSubjects;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.volumes.VolumeWriter;
import org.payledger.storage.StoreView;

final class ClosingSumsTest extends DamageScript {
    private static final int HOME = Rig.SLOTS.shardOf(SlotMap.slotOf("c1"));

    @Test
    void theBooksAreRightWhereverAHoldEndsAroundTheEvictionOfItsEra() throws IOException {
        List<Recorded> holds = Stream.generate(() -> submit(new Operation.Hold("c1", "m", 50, "USD", 600, NONE)))
                .limit(3)
                .toList();
        Turnover end = seal();
        submit(new Operation.Capture(holds.get(0).id(), 40, 0, NONE));
        Era era = freeze(end);
        submit(new Operation.Capture(holds.get(1).id(), 30, 0, NONE));
        evict(era);
        submit(new Operation.Release(holds.get(2).id()));
        assertClean();

        evict(freeze(seal()));
        assertClean();
        assertThat(rig.verify(true)).returns(List.of(), Verification.Report::findings).returns(List.of(),
                Verification.Report::unchecked);
    }

    @Test
    void aBalanceThatIsWrongOnEveryReplicaIsFoundWithoutTheArchiveAndNamedWithIt() throws IOException {
        byte[] key = RowKeys.account("c1");
        List<byte[]> stale = new ArrayList<>();
        change(0, HOME, store -> stale.add(Objects.requireNonNull(store.get(Table.ACCOUNTS, key))));
        submit(new Operation.Payment("c1", "m", 100, 3, "USD", NONE));
        evict(freeze(seal()));
        for (int node = 0; node < 3; node++)
            change(node, HOME, store -> store.put(Table.ACCOUNTS, key, stale.getFirst()));

        assertThat(rig.verify().findings()).extracting(Finding::subject)
                .containsOnly("an account of slot " + SlotMap.slotOf("c1"));
        assertThat(rig.verify(true).findings()).extracting(Finding::subject).containsOnly("account c1");
    }

    @Test
    void anEraWithAnAlteredRecordGetsNoClosingSums() throws IOException {
        evict(freeze(seal()));
        Recorded paid = submit(new Operation.Payment("c1", "m", 100, 3, "USD", NONE));
        Era era = freeze(seal());
        change(0, HOME, store -> {
            byte[] record = store.read(paid.position());
            record[record.length - 5] ^= 1;
            rig.nodes.getFirst().altered.put(new Rig.Place(HOME, paid.position()), record);
        });

        assertThatThrownBy(() -> evict(era)).hasMessageContaining("does not match its hash");
    }

    /** Returns the sums of all that precedes the new seal. */
    private Turnover seal() {
        long now = rig.call(gateway -> gateway.tick(HOME));
        rig.call(gateway -> gateway.advanceTime(now + 2_000_000));
        rig.call(gateway -> gateway.tick(HOME));
        try (StoreView view = rig.nodes.getFirst().view(HOME).join()) {
            Query sums = new Query.Summing(Header.read(view).sealTime() - 1, null);
            return ((Reply.Summed) rig.call(gateway -> gateway.calls.read(HOME, sums))).turnover();
        }
    }

    private Era freeze(Turnover end) {
        write(new Command.FlagOverdue(List.of(), end.position()));
        return Objects.requireNonNull(((Reply.Eviction) write(new Command.Freeze(end))).frozen());
    }

    private void evict(Era era) throws IOException {
        var sums = new ClosingSums(HOME, rig.nodes.getFirst().rules(), era);
        var writer = new VolumeWriter(rig.volumesOf(HOME), era, 256, directory.resolve("scratch"));
        try (StoreView view = rig.nodes.getFirst().view(HOME).join()) {
            sums.readTo(new HotReader(view), era.last());
            FrozenSubjects.read(view, era.first(), era.last()).forEach(writer::add);
        }
        var evict = new Command.Evict(new Volume(HOME, era, "here", writer.finish()), sums.finish());
        boolean evicted = rig.call(gateway -> new Evictor(gateway.calls, HOME).run(new Query.Evictable(0, true),
                _ -> completedFuture(evict)));
        assertThat(evicted).isTrue();
    }

    private Reply write(Command command) {
        return rig.call(gateway -> gateway.calls.write(HOME, command));
    }
}
