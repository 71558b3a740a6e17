package org.payledger.ledger.shard.accounts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.RecentSales;
import org.payledger.ledger.protocol.SalesWindow;
import org.payledger.ledger.shard.state.Ageing;
import org.payledger.ledger.shard.state.Allowance;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * A part's <b>sales</b> on each UTC day: the merchant's confirmed shares of the payments that this shard made on that day.
 *
 * <p>Nearly all that a merchant {@linkplain Sums#earned earns} is a sale of the same day. So a day's first entry writes a row with
 * what the part had earned before it, and the day's sales are the growth from there to the next row. A payment thus costs nothing
 * more. Anything else corrects a row: a refund that of its payment's day, and a credit that is no sale of today the latest one.
 *
 * <p>A day's row replaces that of {@value #KEPT_DAYS} {@linkplain DayNumbers numbers} before, so none is ever deleted.
 */
public final class SalesDays {
    public static final int KEPT_DAYS = 200;

    /** So many days are as much work as one row of the {@link Allowance}, which a thousand full histories thus use up. */
    private static final int DAYS_PER_ROW = 10;
    private static final Codec<Day> DAYS = Codec.of(Day.class);
    private static final Codec<Long> TIMES = Codec.of(Long.class);
    private static final byte[] NO_CORRECTION = Codec.of(Exact.class).encode(Exact.ZERO);

    /** @param correction the day's sales less the growth of what the part has earned */
    public record Day(long day, Exact earnedBefore, Exact correction) {}

    private final Store store;
    private final Rows<Day> rows;
    private final Header header;
    private final AccountBook book;
    private final Encoder key = new Encoder(64);
    private long since;
    private DayNumbers numbers;

    SalesDays(Store store, Header header, AccountBook book) {
        this.store = store;
        this.header = header;
        this.book = book;
        rows = new Rows<>(store, Table.SALES, DAYS);
        since = since(store);
        numbers = DayNumbers.in(store);
    }

    public DayNumbers numbers() {
        return numbers;
    }

    /** Called before the clock moves to a time. */
    public void advance(long time) {
        long today = PayoutTerms.dayOf(header.clock);
        if (PayoutTerms.dayOf(time) > today + 1 && header.follows(RuleVersion.V0_9)
                && header.clock >= Ageing.BEFORE_ANY_LEDGER)
            numbers = numbers.skip(today, PayoutTerms.dayOf(time), store);
    }

    /** The time before which no payment is a sale. */
    public static long since(StoreReader store) {
        byte[] stored = store.get(Table.REGISTERS, RowKeys.SALES_SINCE);
        return stored == null ? 1 : TIMES.decode(stored);
    }

    /** Called in the first log entry of cluster version 8, before its clock moves, if the shard has earlier records. */
    public void noteUpgrade() {
        Checks.invariant(!header.follows(RuleVersion.V0_8), "sales begin to count only once", since);
        since = header.clock + 1;
        store.put(Table.REGISTERS, RowKeys.SALES_SINCE, TIMES.encode(since));
    }

    /** Must be called before an account's entry is added to its sums. */
    void beforeEntry(Account account) {
        if (account.kind == AccountKind.MERCHANT
                && account.lastTime < Math.max(since, PayoutTerms.startOfDay(header.clock)))
            beginDay(account);
    }

    /** After midnight nearly every payment comes here, so it makes no {@link Day}. */
    private void beginDay(Account merchant) {
        if (!header.follows(RuleVersion.V0_8)) return;
        long today = PayoutTerms.dayOf(header.clock);
        rows.encoder().writeLong(today);
        merchant.writeEarned(rows.encoder());
        rows.encoder().writeRaw(NO_CORRECTION, 0, NO_CORRECTION.length);
        writeKey(key, merchant.bytes, merchant.keyLength, numbers.placeOf(today));
        rows.putEncoded(key.array(), key.size());
    }

    /** Called after a credit that is no sale, unless {@link #follow} is. */
    public void exclude(Account account, long credit) {
        if (account.kind == AccountKind.MERCHANT) correct(account, account.lastTime, -credit);
    }

    /** Called after a transaction has been posted. */
    void follow(Recorded recorded) {
        if (!header.follows(RuleVersion.V0_8) || recorded.cause() instanceof Cause.Payment) return;
        Cause.Earlier payment = recorded.cause().aboutPayment();
        for (Leg change : recorded.confirmed()) {
            Account account = book.get(change.account());
            if (account.kind != AccountKind.MERCHANT) continue;
            long earned = Math.max(0, change.amount());
            if (payment == null) {
                exclude(account, earned);
                continue;
            }
            long paid = recorded.time() - payment.micros();
            if (paid >= since && PayoutTerms.dayOf(paid) == PayoutTerms.dayOf(account.lastTime)) {
                correct(account, paid, change.amount() - earned);
            } else {
                exclude(account, earned);
                correct(account, paid, change.amount());
            }
        }
        // A share below zero counts as zero.
        List<Leg> belowZero = recorded.cause().belowZero();
        if (payment != null && belowZero != null)
            belowZero
                    .forEach(leg -> correct(book.get(leg.account()), recorded.time() - payment.micros(), leg.amount()));
    }

    private void correct(Account merchant, long time, long amount) {
        if (amount == 0 || time < since || !header.follows(RuleVersion.V0_8)) return;
        long day = PayoutTerms.dayOf(time);
        byte[] place = key(merchant.key(), day, numbers);
        Day row = rows.get(place);
        if (row == null || !numbers.remembers(row.day)) return;
        Checks.invariant(numbers.placeOf(row.day) == numbers.placeOf(day), "a day of sales lies in its own place",
                merchant);
        if (row.day == day)
            rows.put(place, new Day(day, row.earnedBefore, row.correction.add(Exact.valueOf(amount))));
    }

    /** Whether a command that reads a part's days must wait for another log entry. */
    boolean putsOffReading() {
        return header.follows(RuleVersion.V0_9) && header.allowance.putsOff(KEPT_DAYS);
    }

    RecentSales within(Account part, SalesWindow window) {
        NavigableMap<Long, Exact> days = byDay(store, numbers, part.key(), part.sums().earned());
        if (header.follows(RuleVersion.V0_9)) header.allowance.spend(days.size() / DAYS_PER_ROW, KEPT_DAYS);
        RecentSales sum = RecentSales.NONE;
        for (Map.Entry<Long, Exact> sold : days.entrySet()) {
            if (window.delays(sold.getKey())) sum = sum.plus(new RecentSales(sold.getValue(), Exact.ZERO));
            if (window.reserves(sold.getKey())) sum = sum.plus(new RecentSales(Exact.ZERO, sold.getValue()));
        }
        return sum;
    }

    /**
     * The sales of the days that a part keeps, which are the {@value #KEPT_DAYS} up to that of its last entry.
     *
     * @param earned what it has earned by now
     */
    public static NavigableMap<Long, Exact> byDay(StoreReader store, DayNumbers numbers, byte[] accountKey,
            Exact earned) {
        byte[] prefix = prefix(accountKey);
        List<Day> days = new ArrayList<>();
        store.scan(Table.SALES, prefix,
                (key, value) -> RowKeys.startsWith(key, prefix) && days.add(DAYS.decode(value)));
        days.sort(Comparator.comparingLong(Day::day).reversed());
        NavigableMap<Long, Exact> sales = new TreeMap<>();
        Exact after = earned;
        for (Day row : days) {
            if (numbers.of(row.day) <= numbers.of(days.getFirst().day) - KEPT_DAYS) break;
            sales.put(row.day, after.subtract(row.earnedBefore).add(row.correction));
            after = row.earnedBefore;
        }
        return sales;
    }

    /** What the keys of an account's rows start with. */
    public static byte[] prefix(byte[] accountKey) {
        return Arrays.copyOf(accountKey, accountKey.length + 1);
    }

    public static byte[] key(byte[] accountKey, long day, DayNumbers numbers) {
        var key = new Encoder(accountKey.length + 2);
        writeKey(key, accountKey, accountKey.length, numbers.placeOf(day));
        return key.take();
    }

    private static void writeKey(Encoder key, byte[] accountKey, int length, int place) {
        key.truncate(0);
        key.writeRaw(accountKey, 0, length);
        key.writeByte(0);
        key.writeByte(place);
    }
}
