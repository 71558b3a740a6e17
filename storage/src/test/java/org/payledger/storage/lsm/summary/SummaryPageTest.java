package org.payledger.storage.lsm.summary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class SummaryPageTest {
    private static final String FILE = "claims-1.keys";

    @Property
    void aFullPageGivesBackItsNumbersHoweverTheyLie(@ForAll long seed, @ForAll @IntRange(min = 0, max = 62) int gapBits,
            @ForAll boolean clustered) {
        Random random = new Random(seed);
        long[] numbers = new long[SummaryPage.MAX_NUMBERS];
        numbers[0] = random.nextLong(1L << 61);
        int count = 1;
        for (;; count++) {
            long gap = 1 + random.nextLong(clustered && random.nextInt(100) > 0 ? 2 : 1L << gapBits);
            if (gap >= SummaryPage.END - numbers[count - 1]) break;
            numbers[count] = numbers[count - 1] + gap;
            if (!SummaryPage.fits(count + 1, numbers[count] - numbers[0])) break;
        }
        byte[] bytes = SummaryPage.encode(numbers, count, FILE, 7);

        SummaryPage page = new SummaryPage().open(bytes, 0);
        long[] read = new long[count];
        Arrays.setAll(read, _ -> page.next());
        assertThat(read).isEqualTo(Arrays.copyOf(numbers, count));
        assertThat(page.next()).isEqualTo(SummaryPage.END);
        for (int i = 0; i < count; i += 1 + random.nextInt(20)) {
            page.open(bytes, 0).approach(numbers[i]);
            long found = page.next();
            while (found < numbers[i])
                found = page.next();
            assertThat(found).isEqualTo(numbers[i]);
        }
    }

    @Example
    void aPageIsSoundOnlyWholeAndInItsOwnPlace() {
        byte[] bytes = SummaryPage.encode(new long[]{3, 5, 900}, 3, FILE, 7);
        assertThat(SummaryPage.isSound(bytes, 0, FILE, 7)).isTrue();
        assertThat(SummaryPage.isSound(bytes, 0, FILE, 8)).isFalse();
        assertThat(SummaryPage.isSound(bytes, 0, "claims-2.keys", 7)).isFalse();
        assertThat(SummaryPage.isSound(new byte[bytes.length], 0, FILE, 7)).isFalse();
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] ^= 4;
            assertThat(SummaryPage.isSound(bytes, 0, FILE, 7)).isFalse();
            bytes[at] ^= 4;
        }
    }
}
