package org.payledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.audit.findings.Unchecked;

final class PilesTest {
    private static final int RECORD_BYTES = Long.BYTES + 3;

    @TempDir
    Path directory;

    /** A record is a number, and three share each hash. */
    private static Piles ofNumbers(Path scratch, int maxRecords, LongStream numbers) {
        var piles = new Piles(scratch, RECORD_BYTES, maxRecords, record -> record.getLong(record.position()) / 3);
        numbers.forEach(number -> piles.add(ByteBuffer.allocate(RECORD_BYTES).putLong(0, number)));
        return piles;
    }

    private static List<List<Long>> contentsOf(Piles piles) {
        List<List<Long>> all = new ArrayList<>();
        piles.forEachPile(pile -> {
            all.add(new ArrayList<>());
            pile.forEach(record -> all.getLast().add(record.getLong()));
        });
        return all;
    }

    @Test
    void everyRecordComesOnceInASmallPileWithAllOthersOfItsHash() {
        int count = 300_000;
        try (Piles piles = ofNumbers(directory.resolve("scratch"), 50, LongStream.range(0, count))) {
            List<List<Long>> all = contentsOf(piles);
            assertThat(all).allMatch(pile -> pile.size() <= 50
                    && pile.stream().map(number -> number / 3).distinct().count() * 3 == pile.size());
            assertThat(all.stream().flatMap(List::stream).mapToLong(Long::longValue).sorted().toArray())
                    .isEqualTo(LongStream.range(0, count).toArray());
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void recordsOfOneHashStayTogetherHoweverManyTheyAre() {
        try (Piles piles = ofNumbers(directory.resolve("scratch"), 50, LongStream.generate(() -> 7).limit(5_000))) {
            assertThat(contentsOf(piles)).singleElement().matches(pile -> pile.size() == 5_000);
        }
    }

    @Test
    void aScratchFileThatCannotBeWrittenLeavesTheCheckUndone() {
        Piles piles = ofNumbers(directory.resolve("missing/scratch"), 50, LongStream.empty());
        assertThatThrownBy(() -> LongStream.range(0, 5_000).forEach(_ -> piles.add(ByteBuffer.allocate(RECORD_BYTES))))
                .isInstanceOf(Unchecked.class).hasMessageContaining("scratch file");
        assertThatThrownBy(() -> contentsOf(piles)).isInstanceOf(Unchecked.class);
    }
}
