package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.FileCheck;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.summary.SummaryFile;
import org.payledger.storage.lsm.summary.SummaryPage;

/** Keys whose filters do not fit in memory, and the uses of keys, are found through a summary on disk. */
@Tag("slow")
class SealTest {
    private static final long DAY = TimeUnit.DAYS.toMicros(1);
    private static final int LIFE_DAYS = 32;
    private static final int KEYS_A_DAY = 2_000;
    private static final int INDEX_BYTES = 48 << 10;
    private static final int PROBES = 500;

    private final SimulatedStore node = new SimulatedStore(1, 1 << 24, INDEX_BYTES);
    private LsmStore store = node.open("store");
    private int days;
    private long now;
    private int saves;
    private int strangers;
    private int reads;

    /** A slot and a digest. */
    private static byte[] key(int number) {
        long high = Bytes.HASHER.hashLongToLong(number);
        return ByteBuffer.allocate(18).putChar((char) (Bytes.HASHER.hashLongToLong(high) & 0x3FFF)).putLong(high)
                .putLong(number).array();
    }

    private static byte[] use(int period, int number) {
        return ByteBuffer.allocate(12).putChar((char) period).put(key(number), 0, 10).array();
    }

    private void passTime(long micros) {
        now += micros;
        for (int round = 0; round < 2; round++) {
            store.advance(now, now - LIFE_DAYS * DAY, LIFE_DAYS * DAY);
            node.settle(store);
        }
        node.runFor(100);
    }

    private Path save() {
        Path checkpoint = node.path("at" + ++saves);
        node.await(store.checkpoint(saves, checkpoint));
        node.settle(store);
        passTime(2_000_000);
        return checkpoint;
    }

    private void live(int moreDays) {
        for (int end = days + moreDays; days < end; days++) {
            passTime(DAY);
            for (int number = days * KEYS_A_DAY; number < (days + 1) * KEYS_A_DAY; number++)
                store.put(Table.CLAIMS, key(number), key(number));
            save();
        }
    }

    private void restart(long indexBytes) {
        store.close();
        node.machine.kill();
        node.indexBytes = indexBytes;
        node.start();
        store = node.open("store");
    }

    private int readsOf(Runnable work) {
        reads = 0;
        node.machine.disk().failReads(() -> ++reads < 0);
        work.run();
        return reads;
    }

    private int readsOfNewKeys() {
        return readsOf(() -> {
            for (int i = 0; i < PROBES; i++)
                assertThat(store.get(Table.CLAIMS, key(--strangers))).isNull();
        });
    }

    private void assertHoldsItsKeys() {
        assertThat(IntStream.range(Math.max(0, days - LIFE_DAYS + 1) * KEYS_A_DAY, days * KEYS_A_DAY)
                .filter(number -> !Arrays.equals(store.get(Table.CLAIMS, key(number)), key(number)))).isEmpty();
    }

    private static List<Path> summariesIn(Path directory) {
        try {
            return Disk.list(directory).stream().filter(file -> file.toString().endsWith(SummaryFile.SUFFIX)).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Path> summaries() {
        return summariesIn(node.path("store"));
    }

    @Test
    void aSummaryThatAKilledProcessNeverSyncedIsDurableOnceACheckpointHasIt() throws IOException {
        live(LIFE_DAYS);
        store.close();
        for (Path summary : summariesIn(node.path("store"))) {
            byte[] whole = Files.readAllBytes(summary);
            Files.delete(summary);
            Files.write(summary, whole);
        }
        restart(INDEX_BYTES);
        store.shareSummaries();
        assertThat(summariesIn(save())).isNotEmpty().noneMatch(node.machine.disk()::isDirty);
    }

    @Test
    void keysThatFitInMemoryHaveNoSummaryAndCostNoRead() {
        restart(Long.MAX_VALUE);
        live(20);
        assertThat(summaries()).isEmpty();
        assertThat(store.isShortOfMemory()).isFalse();
        assertThat(readsOfNewKeys()).isZero();
    }

    @Test
    void aStoreTellsThatItsFiltersHaveBeenPushedOutOfMemory() {
        live(3);
        restart(INDEX_BYTES);
        assertThat(readsOfNewKeys()).isZero();
        long before = store.layerChanges();

        node.storage.addResidentBytes(1L << 40);
        node.storage.indexes.choose();
        assertThat(readsOfNewKeys()).isPositive();
        assertThat(store.layerChanges()).isGreaterThan(before);
    }

    @Test
    void theOwnerDoesNotWaitForADiskThatHasJustFailedAFetch() {
        live(3);
        restart(INDEX_BYTES);
        node.machine.disk().failReads(() -> true);
        var fetched = new CompletableFuture<Boolean>();
        store.fetch(view -> view.get(Table.CLAIMS, key(1)), () -> fetched.complete(true));
        node.await(fetched);

        node.machine.disk().failReads(() -> ++reads > 0);
        assertThat(catchThrowable(() -> store.get(Table.CLAIMS, key(1)))).isInstanceOf(UncheckedIOException.class);
        assertThat(reads).as("the owner's reads").isZero();

        node.machine.disk().failReads(() -> false);
        assertThat(store.get(Table.CLAIMS, key(1))).as("once the disk reads again").isNotNull();
    }

    @Test
    void norDoesItMeetAnErrorThatAFetchMetOnce() {
        live(3);
        restart(INDEX_BYTES);
        node.machine.disk().failReads(() -> ++reads == 1);
        var fetched = new CompletableFuture<Boolean>();
        store.fetch(view -> view.get(Table.CLAIMS, key(1)), () -> fetched.complete(true));
        node.await(fetched);

        assertThat(reads).isPositive();
        assertThat(store.get(Table.CLAIMS, key(1))).isNotNull();
    }

    @Test
    void aNewKeyCostsOneReadHoweverManyRunsAreSealed() {
        live(30);
        assertThat(summaries()).hasSizeGreaterThan(2);
        assertThat(store.isShortOfMemory()).isTrue();
        assertThat(store.usage().indexBytes()).isLessThan(INDEX_BYTES / 2);
        assertThat(readsOfNewKeys()).isEqualTo(PROBES);
        assertHoldsItsKeys();
    }

    @Test
    void aKeyThatWasWrittenAgainHasItsNewestRowInAnyNumberOfSealedRuns() {
        live(12);
        for (byte round = 0; round < 8; round++) {
            store.put(Table.CLAIMS, key(1), new byte[]{round});
            live(1);
            assertThat(store.get(Table.CLAIMS, key(1))).containsExactly(round);
        }
    }

    @Test
    void anEntryWhoseKeysWereFetchedNeedsNoDisk() {
        live(20);
        Keys keys = new Keys();
        List<byte[]> named = IntStream.range(-1000, 0).mapToObj(SealTest::key).toList();
        named.forEach(key -> keys.add(key, 0, key.length));
        assertThat(node.onLoop(() -> store.prefetch(Table.CLAIMS, keys))).isFalse();
        var woken = new CompletableFuture<Void>();
        store.fetch(view -> {
            view.readTogether(Table.CLAIMS, keys);
            named.forEach(key -> view.get(Table.CLAIMS, key));
            view.get(Table.CLAIMS, key(7));
        }, () -> woken.complete(null));
        node.await(woken);
        node.onLoop(() -> {
            assertThat(store.prefetch(Table.CLAIMS, keys)).isTrue();
            keys.add(key(7), 0, key(7).length);
            assertThat(store.prefetch(Table.CLAIMS, keys)).isFalse();
            assertThat(named).allMatch(key -> store.get(Table.CLAIMS, key) == null);
            return assertThat(store.get(Table.CLAIMS, key(7))).isEqualTo(key(7));
        });
        assertThat(node.machine.disk().usesOnLoops()).isZero();
    }

    @Test
    void expiredKeysLeaveTheSummaryAndItsFilesGoWithTheLastOfThem() {
        live(40);
        long bytes = store.usage().diskBytes();
        live(40);
        assertThat(store.usage().diskBytes()).isLessThan(bytes * 105 / 100);
        assertThat(store.summaries().stream().mapToLong(file -> file.fileBytes).sum())
                .isLessThan(8L * LIFE_DAYS * KEYS_A_DAY);
        assertThat(summaries()).hasSameSizeAs(store.summaries());
        assertThat(store.get(Table.CLAIMS, key(0))).isNull();
        assertHoldsItsKeys();
        passTime(2 * LIFE_DAYS * DAY);
        passTime(DAY);
        assertThat(summaries()).isEmpty();
    }

    enum Harm {
        FLIPPED, ZEROED, MISPLACED, CUT_SHORT, DELETED, BAD_SECTOR
    }

    private void inflict(Harm harm, Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        switch (harm) {
            case FLIPPED -> bytes[100] ^= 1;
            case ZEROED -> Arrays.fill(bytes, 0, SummaryPage.BYTES, (byte) 0);
            case MISPLACED -> System.arraycopy(bytes, SummaryPage.BYTES, bytes, 0, SummaryPage.BYTES);
            case CUT_SHORT -> bytes = Arrays.copyOf(bytes, 100);
            case DELETED -> Files.delete(file);
            case BAD_SECTOR -> node.machine.disk().breakSector(file, 0);
        }
        if (harm != Harm.DELETED && harm != Harm.BAD_SECTOR) Files.write(file, bytes);
    }

    private Path largestSummary() {
        return store.summaries().stream().max(Comparator.comparingLong(file -> file.fileBytes)).orElseThrow().file.path;
    }

    @ParameterizedTest
    @EnumSource
    void aDamagedSummaryHidesNoKeyAndIsMadeAgain(Harm harm) throws IOException {
        live(20);
        restart(INDEX_BYTES);
        Path file = largestSummary();
        for (SummaryFile summary : store.summaries())
            summary.file.closeIdle();
        inflict(harm, file);
        assertHoldsItsKeys();
        passTime(2_000_000);
        assertThat(summaries()).doesNotContain(file);
        assertThat(store.mergeFailure()).isNull();
        assertThat(readsOfNewKeys()).isEqualTo(PROBES);
        assertHoldsItsKeys();
    }

    @ParameterizedTest
    @EnumSource
    void aSummaryThatIsDamagedBeforeAStartOrASealHidesNoKey(Harm harm) throws IOException {
        live(20);
        inflict(harm, largestSummary());
        live(1);
        assertHoldsItsKeys();
        inflict(harm, largestSummary());
        restart(INDEX_BYTES);
        assertHoldsItsKeys();
        live(1);
        assertThat(readsOfNewKeys()).isEqualTo(PROBES);
    }

    @Test
    void aCheckOfTheFilesHasADamagedSummaryMadeAgainAndReportsNothing() throws IOException {
        live(20);
        Path file = largestSummary();
        inflict(Harm.FLIPPED, file);
        FileCheck check = store.checkFiles();
        for (boolean done = false; !done;)
            done = check.advance(() -> true);
        passTime(2_000_000);
        assertThat(summaries()).doesNotContain(file);
    }

    @Test
    void anEntryThatWasLostBeforeItsPageHadAChecksumReturnsAtTheNextSeal() throws IOException {
        live(20);
        Path file = store.summaries().stream().filter(summary -> summary.footer.pages() < 10).findAny()
                .orElseThrow().file.path;
        byte[] bytes = Files.readAllBytes(file);
        long[] entries = LongStream.generate(new SummaryPage().open(bytes, 0)::next)
                .takeWhile(entry -> entry != SummaryPage.END).toArray();
        System.arraycopy(SummaryPage.encode(entries, entries.length - 1, file.getFileName().toString(), 0), 0, bytes, 0,
                SummaryPage.BYTES);
        Files.write(file, bytes);
        live(1);
        assertHoldsItsKeys();
    }

    @Test
    void damageToARunIsReportedByItsSealAndTheOtherRunsAreSealed() throws IOException {
        restart(Long.MAX_VALUE);
        live(28);
        save();
        RunInfo oldest = Manifest.read(node.path("store/manifest")).runs().getLast();
        inflict(Harm.FLIPPED, node.path("store").resolve(oldest.file()));
        restart(INDEX_BYTES);
        passTime(DAY);
        live(1);
        assertThat(store.mergeFailure()).isInstanceOf(DamagedStore.class).hasMessageContaining(oldest.file());
        assertThat(readsOfNewKeys()).isEqualTo(PROBES);
    }

    @Test
    void onlyACheckpointThatIsAskedToHoldsTheSummaryAndACopyOfItNeedsNoRewrite() {
        live(20);
        assertThat(summariesIn(save())).isEmpty();
        store.shareSummaries();
        node.await(store.export(node.path("export")));
        assertThat(summariesIn(node.path("export"))).isEmpty();
        Path checkpoint = save();
        store.close();
        store = node.open("copy");
        store.restore(checkpoint);
        assertThat(summariesIn(node.path("copy")).stream().map(Path::getFileName)).isNotEmpty()
                .isEqualTo(summariesIn(checkpoint).stream().map(Path::getFileName).toList());
        assertThat(readsOfNewKeys()).isEqualTo(PROBES);
        assertHoldsItsKeys();
    }

    @Test
    void aRestoreWithoutTheSummaryMakesItBeforeItReturns() {
        live(30);
        node.await(store.export(node.path("backup")));
        store.close();
        store = node.open("restored");
        store.restore(node.path("backup"));
        assertThat(readsOfNewKeys()).isEqualTo(PROBES);
        assertHoldsItsKeys();
    }

    @Test
    void aNodeThatIsGivenMoreMemoryUsesItsFiltersAgain() {
        live(20);
        restart(Long.MAX_VALUE);
        assertThat(readsOfNewKeys()).isZero();
        assertHoldsItsKeys();
    }

    @Test
    void keysThatAreKeptForEverStayInFewRuns() throws IOException {
        restart(1024);
        int keys = 0;
        for (int round = 0; round < 330; round++) {
            for (int end = keys + 2 + keys / 85; keys < end; keys++)
                store.put(Table.CLAIMS, key(keys), Bytes.NONE);
            store.advance(1, 0, Long.MAX_VALUE);
            node.await(store.export(node.path("round")));
            Disk.deleteTree(node.path("round"));
            node.settle(store);
        }
        node.await(store.checkpoint(1, node.path("last")));
        assertThat(Manifest.ofCheckpoint(node.path("last")).runs()).hasSizeLessThan(265);
        assertThat(IntStream.range(0, keys).filter(number -> store.get(Table.CLAIMS, key(number)) == null)).isEmpty();
    }

    @Test
    void aSearchOfEveryPastPeriodForAKeysUsesCostsOneRead() {
        restart(Long.MAX_VALUE);
        int periods = 24;
        for (int period = 0; period <= periods; period++) {
            for (int number = 0; number < 3_000; number++) {
                store.put(Table.KEY_USES, use(period, period * 10_000 + number), Bytes.NONE);
                if (number % 1_100 == 500) save();
            }
            store.put(Table.KEY_USES, use(period, period % 3 == 0 ? 9_999 : 9_998), Bytes.NONE);
        }
        assertThat(readsOf(() -> {
            for (int stranger = -PROBES; stranger < 0; stranger++) {
                for (int period = 0; period < periods; period++)
                    assertThat(store.get(Table.KEY_USES, use(period, stranger))).isNull();
            }
        })).isEqualTo(PROBES);
        for (int period = 0; period <= periods; period++) {
            assertThat(store.get(Table.KEY_USES, use(period, 9_999)) != null).isEqualTo(period % 3 == 0);
            for (int number = 0; number < 3_000; number += 13) {
                assertThat(store.get(Table.KEY_USES, use(period, period * 10_000 + number))).isEmpty();
                assertThat(store.get(Table.KEY_USES, use(period + 1, period * 10_000 + number))).isNull();
            }
        }
    }
}
