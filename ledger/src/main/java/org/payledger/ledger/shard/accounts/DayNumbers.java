package org.payledger.ledger.shard.accounts;

import java.util.ArrayList;
import java.util.List;
import org.payledger.codec.Codec;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * Numbers the days in which a shard's clock has stood. A day that it has leapt over has no sales, and so pushes no other out of
 * the {@link SalesDays}. Only the numbers of the days that are kept are sure to stay the same.
 *
 * @param skips in order. The first also holds for all earlier days
 */
public record DayNumbers(List<Skip> skips) {
    /** So many days in all have been left out before this one. */
    public record Skip(long day, long total) {}

    private static final Codec<DayNumbers> CODEC = Codec.of(DayNumbers.class);
    private static final DayNumbers EVERY_DAY = new DayNumbers(List.of(new Skip(0, 0)));

    public static DayNumbers in(StoreReader store) {
        byte[] stored = store.get(Table.REGISTERS, RowKeys.DAY_NUMBERS);
        return stored == null ? EVERY_DAY : CODEC.decode(stored);
    }

    long of(long day) {
        int last = skips.size() - 1;
        while (last > 0 && skips.get(last).day > day)
            last--;
        return day - skips.get(last).total;
    }

    /** Where a day's row lies among an account's. */
    int placeOf(long day) {
        return Math.floorMod(of(day), SalesDays.KEPT_DAYS);
    }

    /** Whether a day still has the number that it had at the time. */
    boolean remembers(long day) {
        return day >= skips.getFirst().day;
    }

    /** Stores and returns the numbers without the days between these two. */
    DayNumbers skip(long lastDay, long nextDay, Store store) {
        List<Skip> kept = new ArrayList<>(skips);
        kept.add(new Skip(nextDay, skips.getLast().total + nextDay - lastDay - 1));
        while (kept.get(1).day - kept.get(1).total <= of(lastDay) - SalesDays.KEPT_DAYS)
            kept.removeFirst();
        var numbers = new DayNumbers(List.copyOf(kept));
        store.put(Table.REGISTERS, RowKeys.DAY_NUMBERS, CODEC.encode(numbers));
        return numbers;
    }
}
