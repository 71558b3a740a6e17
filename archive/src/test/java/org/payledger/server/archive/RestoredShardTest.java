package org.payledger.server.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Resending;
import org.payledger.ledger.protocol.UncheckedStop;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Registers;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.Table;
import org.payledger.server.api.MemoryLedger;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.auth.Rescue;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;

final class RestoredShardTest {
    private static final LedgerRules RULES = LedgerRules.defaults(1);
    private static final long LAST_ENTRY = TimeUnit.DAYS.toMicros(20_000);

    @TempDir
    Path root;

    private final SplittableRandom random = new SplittableRandom(1);

    /** Ledger time does not follow a date that is over a week ahead, and goes on from the stored clock. */
    @Test
    void theFirstEntryAfterAnOldBackupIsLaterThanThatBackup() throws IOException {
        Path cut = root.resolve("cut");
        try (DurableStore store = open("old")) {
            enter(store, LAST_ENTRY);
            store.export(cut).join();
        }
        long asOf = LAST_ENTRY + 900_000;
        RestoredShard.prepare(0, 1, cut, RULES, asOf, 7, List.of(), _ -> {}, random);

        try (DurableStore store = open("new")) {
            store.restore(cut);
            assertThat(enter(store, asOf + TimeUnit.DAYS.toMicros(30))).isEqualTo(asOf + 1);
        }
    }

    /** The new cluster's first entry may be of cluster version 7, which notes no stop after earlier rules. */
    @ParameterizedTest
    @EnumSource(names = {"V0_5", "V0_6", "V0_7"})
    void holdsOfAnyReleasesBackupWaitForACheckOfTheClocks(RuleVersion old) throws IOException {
        long lastRecord;
        Path cut = root.resolve("cut");
        try (DurableStore store = open("old")) {
            Shard shard = new Shard(0, RULES, SlotMap.even(1), store);
            shard.begin(old, LAST_ENTRY, new Stopwatch(1, 0), 0);
            shard.apply(MemoryLedger.frameOf(new Command.Create(
                    new AccountDefinition("ann", AccountKind.CUSTOMER, "USD", 10, 0), List.of())), false);
            shard.end();
            lastRecord = store.lastPosition();
            store.export(cut).join();
        }
        RestoredShard.prepare(0, 1, cut, RULES, LAST_ENTRY + 1, 7, List.of(), _ -> {}, random);

        try (DurableStore store = open("new")) {
            store.restore(cut);
            Shard shard = new Shard(0, RULES, SlotMap.even(1), store);
            shard.begin(RuleVersion.V0_7, LAST_ENTRY + 2, new Stopwatch(2, 0), 0);
            shard.end();
            assertThat(UncheckedStop.in(new Registers(store).get(UncheckedStop.REGISTER)))
                    .isEqualTo(new UncheckedStop(lastRecord, old == RuleVersion.V0_7 ? 1 : 0));
        }
    }

    @Test
    void shard0KnowsTheTimeOfItsLatestRestore() throws IOException {
        Path cut = root.resolve("cut");
        try (DurableStore store = open("old")) {
            enter(store, LAST_ENTRY);
            store.export(cut).join();
        }
        RestoredShard.prepare(0, 1, cut, RULES, LAST_ENTRY + 1, 7, List.of(), _ -> {}, random);
        RestoredShard.prepare(0, 1, cut, RULES, LAST_ENTRY + 2, 7, List.of(), _ -> {}, random);

        try (DurableStore store = open("new")) {
            store.restore(cut);
            byte[] row = requireNonNull(store.get(Table.REGISTERS, RowKeys.register(RestoredShard.LATEST_REGISTER)));
            assertThat(Codec.of(Long.class).decode(Codec.of(Register.class).decode(row).value()))
                    .isEqualTo(LAST_ENTRY + 2);
        }
    }

    /** The restored ledger's first forced quorum has the number that this review and this key were for. */
    @Test
    void nothingOfAnEarlierReviewOfTheKeysPassesForTheNext() throws IOException {
        Path cut = root.resolve("cut");
        Codec<Register> codec = Codec.of(Register.class);
        byte[] afterOne = Codec.of(Integer.class).encode(1);
        byte[] table = new KeyTable(List.of(), List.of(), List.of(), List.of(), 1).encode();
        try (DurableStore store = open("old")) {
            enter(store, LAST_ENTRY);
            Map.of(Rescue.REGISTER, afterOne, KeyTable.REGISTER, table).forEach((name,
                    value) -> store.put(Table.REGISTERS, RowKeys.register(name), codec.encode(new Register(2, value))));
            store.export(cut).join();
        }
        RestoredShard.prepare(0, 1, cut, RULES, LAST_ENTRY + 1, 7, List.of(), _ -> {}, random);

        try (DurableStore store = open("new")) {
            store.restore(cut);
            Function<String, Register> read = name -> codec
                    .decode(requireNonNull(store.get(Table.REGISTERS, RowKeys.register(name))));
            assertThat(KeyTable.of(read.apply(KeyTable.REGISTER)).reviewed()).isZero();
            assertThat(store.get(Table.REGISTERS, RowKeys.register(Rescue.REGISTER))).isNull();
        }
    }

    @Test
    void aRevocationIsKeptThoughTheLedgerHadNoKeyYet() throws IOException {
        Path cut = Files.createDirectory(root.resolve("cut"));
        RestoredShard.prepare(0, 1, cut, RULES, LAST_ENTRY, 7, List.of("abc"), _ -> {}, random);

        try (DurableStore store = open("new")) {
            store.restore(cut);
            byte[] row = requireNonNull(store.get(Table.REGISTERS, RowKeys.register(KeyTable.REGISTER)));
            assertThat(KeyTable.of(Codec.of(Register.class).decode(row)).revoked()).containsExactly("abc");
        }
    }

    /** A node of 0.6.0 may prepare another replica of the same shard. */
    @ParameterizedTest
    @ValueSource(ints = {6, 7})
    void onlyAClusterAtVersion7GetsRowsThatTheReleaseBeforeDidNotWrite(int version) throws IOException {
        Path cut = Files.createDirectory(root.resolve("cut"));
        RestoredShard.prepare(0, 1, cut, RULES, LAST_ENTRY, version, List.of("abc"), _ -> {}, random);

        try (DurableStore store = open("new")) {
            store.restore(cut);
            for (String name : List.of(Resending.REGISTER, KeyTable.REGISTER))
                assertThat(store.get(Table.REGISTERS, RowKeys.register(name)) != null).as(name).isEqualTo(version == 7);
        }
    }

    private DurableStore open(String name) {
        return Storage.create(32 << 20, random).open(root.resolve(name));
    }

    private long enter(DurableStore store, long date) {
        Shard shard = new Shard(0, RULES, SlotMap.even(1), store);
        shard.begin(date, new Stopwatch(random.nextLong(), 0));
        shard.end();
        return shard.clock();
    }
}
