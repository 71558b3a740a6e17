package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.state.GuardedStore;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.MergingCursor;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.RunWriter;
import org.payledger.storage.lsm.run.Shape;

/**
 * Gives a stopped replica's checkpoint the reservations of a month, for {@code tools/drills/old-keys.sh}. They are random, and have
 * no payments. The arguments are the checkpoint's directory and one of:
 *
 * <ul>
 * <li>{@code fill KEYS}: writes them in 64 shares and a few young runs. The replica's real reservations go into the ninth oldest share.
 * <li>{@code ripen KEYS SECONDS}: adds young runs until so many more keys bring a seal. The eight oldest shares expire once the replica has run for so long since the fill.
 * </ul>
 */
public final class OldKeys {
    private static final Shape CLAIMS = Shape.named(Table.CLAIMS.name());
    private static final long LIFE_MICROS = LedgerRules.defaults(1).keyLifeMicros();
    private static final int SHARES = 64;
    private static final int EXPIRING_SHARES = 8;
    private static final int RUNS_PER_SHARE = 8;
    private static final int YOUNG_RUNS = 3;

    private final Path directory;
    private final long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());

    private OldKeys(Path directory) {
        this.directory = directory;
    }

    public static void main(String[] arguments) throws IOException {
        var keys = new OldKeys(Path.of(arguments[0]));
        if (arguments[1].equals("fill")) keys.makeOld();
        Manifest before = Manifest.ofCheckpoint(keys.directory);
        List<RunInfo> reservations = before.runs().stream().filter(run -> run.tree().equals(CLAIMS.name())).toList();
        List<RunInfo> after = arguments[1].equals("fill")
                ? keys.fill(reservations, Long.parseLong(arguments[2]))
                : keys.ripen(reservations, Long.parseLong(arguments[2]), Long.parseLong(arguments[3]));
        for (Path file : Disk.list(keys.directory)) {
            if (CheckpointFiles.isManifest(file.toString())) Files.delete(file);
        }
        new Manifest(before.logIndex(), before.lastPosition(), before.journalTail(),
                Stream.concat(after.stream(), before.runs().stream().filter(run -> !reservations.contains(run)))
                        .toList())
                .write(keys.directory.resolve(UUID.randomUUID() + Manifest.SUFFIX));
        System.out.printf("%,d keys in %d runs: %,d MB, of which filters and indexes %,d MB%n",
                after.stream().mapToLong(RunInfo::rows).sum(),
                after.size(), after.stream().mapToLong(RunInfo::fileBytes).sum() / 1_000_000,
                after.stream().mapToLong(RunInfo::trailerBytes).sum() / 1_000_000);
    }

    /** No key expires until its shard has run for a key's life, so this has the shard believe that it always has. */
    private void makeOld() throws IOException {
        Path work = directory.resolveSibling("work");
        try (DurableStore store = Storage.create(1 << 26).open(work)) {
            store.restore(directory);
            Header header = new Header(new GuardedStore(store), LedgerRules.defaults(1));
            header.ageing.inherit(List.of(), header.clock);
            header.save();
            Disk.deleteTree(directory);
            store.checkpoint(store.checkpointIndex(), directory).join();
        }
        Disk.deleteTree(work);
    }

    private List<RunInfo> fill(List<RunInfo> reservations, long keys) throws IOException {
        List<Run> real = new ArrayList<>();
        for (RunInfo run : reservations)
            real.add(Run.alone(directory.resolve(run.file()), run));
        long share = keys / SHARES;
        List<RunInfo> runs = IntStream.range(-YOUNG_RUNS, SHARES).parallel()
                .mapToObj(age -> age < 0
                        ? write(share / RUNS_PER_SHARE, nowMicros, false, List.of())
                        : write(share, nowMicros - age * (LIFE_MICROS / SHARES), true,
                                age == SHARES - EXPIRING_SHARES - 1 ? real : List.of()))
                .toList();
        for (RunInfo run : reservations)
            Files.delete(directory.resolve(run.file()));
        return runs;
    }

    private List<RunInfo> ripen(List<RunInfo> reservations, long keysToGo, long seconds) {
        long share = reservations.getLast().rows();
        List<RunInfo> runs = new ArrayList<>(reservations);
        long filledMicros = reservations.getLast().newestMicros() + (SHARES - 1) * (LIFE_MICROS / SHARES);
        List<RunInfo> young = reservations.stream().takeWhile(run -> run.rows() < share * 9 / 10).toList();
        long lacking = (SHARES + 1) * share / SHARES - keysToGo - young.stream().mapToLong(RunInfo::rows).sum();
        // Among the newest runs, they would bring an ordinary merge first.
        for (; lacking > 0; lacking -= share / RUNS_PER_SHARE)
            runs.add(young.size(), write(Math.min(lacking, share / RUNS_PER_SHARE), filledMicros, false, List.of()));
        for (int i = runs.size() - EXPIRING_SHARES; i < runs.size(); i++) {
            RunInfo run = runs.get(i);
            runs.set(i,
                    new RunInfo(run.tree(), run.file(), run.rows(), run.blocks(), run.compressed(), run.blockBytes(),
                            run.filterBytes(), run.filterKind(), run.indexBytes(), run.trailerChecksum(),
                            run.lowestPrefix(),
                            run.highestPrefix(), filledMicros + TimeUnit.SECONDS.toMicros(seconds) - LIFE_MICROS));
        }
        return runs;
    }

    private RunInfo write(long rows, long micros, boolean whole, List<Run> real) {
        long all = rows + real.stream().mapToLong(run -> run.info.rows()).sum();
        Path file = directory.resolve("claims-" + UUID.randomUUID() + RunInfo.SUFFIX);
        try (var writer = new RunWriter(CLAIMS, CLAIMS.layout(all, whole, false), file, all, null)) {
            Cursor reservations = new MergingCursor(
                    List.of(Run.merged(real, Bytes.NONE), new RandomReservations(rows, micros)));
            for (Row row = reservations.next(); row != null; row = reservations.next())
                writer.add(row);
            return Objects.requireNonNull(writer.finish(micros));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class RandomReservations extends Row implements Cursor {
        private final SplittableRandom random = new SplittableRandom();
        private final long rows;
        private final long micros;
        private long[] digests = {};
        private int slot = -1;
        private int taken;

        RandomReservations(long rows, long micros) {
            this.rows = rows;
            this.micros = micros;
        }

        @Override
        public @Nullable Row next() {
            for (; taken == digests.length; taken = 0) {
                if (++slot == SlotMap.SLOTS) return null;
                digests = random.longs(rows * (slot + 1) / SlotMap.SLOTS - rows * slot / SlotMap.SLOTS).sorted()
                        .toArray();
            }
            key = RowKeys.key(new KeyHash(slot, new Digest(digests[taken++] ^ Long.MIN_VALUE, random.nextLong())));
            keyLength = key.length;
            value = ReservationRow.CODEC
                    .encode(new ReservationRow(
                            new KeyReservation(new Digest(random.nextLong(), random.nextLong()), 0, micros), 0));
            valueLength = value.length;
            return this;
        }
    }
}
