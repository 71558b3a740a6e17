package org.payledger.ledger.shard.accounts;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.ShardBenchmark;
import org.payledger.ledger.shard.ThinStore;

final class AccountTest {
    private static final Codec<AccountRow> ROWS = Codec.of(AccountRow.class);

    private final SplittableRandom random = new SplittableRandom(1);

    /** One account takes every row in turn, so anything left over from the last would show. */
    @Test
    void anAccountHasTheBytesAndTheArithmeticOfItsRow() {
        Account account = new Account();
        Encoder out = new Encoder(1);
        for (int i = 0; i < 5000; i++) {
            Home home = new Home(number(), number(), number(), sum(), sum());
            boolean atHome = random.nextBoolean();
            AccountRow row = new AccountRow(AccountKind.MERCHANT, "EUR",
                    atHome ? new AccountRow.AtHome(home, 300, 2) : new AccountRow.Away(AccountRow.Phase.RETIRING, 7, 8),
                    new Sums(sum(), sum(), sum(), sum()), new Counters(3, sum(), sum()), number(), number(), 31);
            account.load(new Decoder(ROWS.encode(row)));
            assertThat(account.row()).isEqualTo(row);
            account.writeFull(out);
            assertThat(out.take()).isEqualTo(ROWS.encode(row));

            Exact rights = row.sums().rights(row.counters()).add(Exact.valueOf(atHome ? home.creditLimit() : 0));
            Exact debt = atHome ? home.debt() : Exact.ZERO;
            long amount = number();
            assertThat(account.rights()).isEqualTo(rights);
            assertThat(account.missing(amount, true)).isEqualTo(Exact.valueOf(amount).add(debt).subtract(rights));
            account.post(amount);
            account.post(-amount / 2);
            assertThat(account.sums()).isEqualTo(row.sums().post(amount).post(-amount / 2));
        }
    }

    @Test
    void aRowIsTheSameInWhicheverFormItIsWritten() {
        Account account = new Account();
        Encoder out = new Encoder(1);
        int shortRows = 0;
        for (int i = 0; i < 5000; i++) {
            AccountRow.Role role = random.nextBoolean()
                    ? new AccountRow.AtHome(new Home(number(), number(), seldom().low(), seldom(), seldom()), i % 9 / 8,
                            0)
                    : new AccountRow.Away(AccountRow.Phase.values()[i % 3], number(), number());
            AccountRow row = new AccountRow(AccountKind.values()[i % 6], "EUR", role,
                    new Sums(sum(), sum(), seldom(), seldom()), new Counters(i % 11 / 10, seldom(), seldom()),
                    number() >>> 16, number(), i % 32);
            account.load(new Decoder(ROWS.encode(row)));
            account.write(out);
            byte[] written = out.take();
            if (written[0] == ShortAccountRow.MARK) shortRows++;
            assertThat(ROWS.decode(written)).isEqualTo(row);
            account.load(new Decoder(ROWS.encode(new AccountRow(AccountKind.FEES, "USD",
                    new AccountRow.AtHome(new Home(1, 2, 3, sum(), sum()), 4, 5), new Sums(sum(), sum(), sum(), sum()),
                    new Counters(6, sum(), sum()), 7, 8, 9))));
            account.load(new Decoder(written));
            assertThat(account.row()).isEqualTo(row);
        }
        assertThat(shortRows).isBetween(500, 4500);
    }

    @Test
    void anIdHasTheSameSlotAsTextAndAsBytes() {
        for (int i = 0; i < 20_000; i++) {
            StringBuilder id = new StringBuilder(i % 50 == 0 ? "owed:" : "");
            while (id.length() < i % 40)
                id.append((char) random.nextInt(i % 7 == 0 ? 300 : 128));
            byte[] bytes = ("ab" + id + "c".repeat(i % 9)).getBytes(StandardCharsets.UTF_8);
            assertThat(SlotMap.slotOf(bytes, 2, bytes.length - 2 - i % 9)).isEqualTo(SlotMap.slotOf(id.toString()));
        }
    }

    private Exact seldom() {
        return random.nextInt(20) == 0 ? sum() : Exact.ZERO;
    }

    /** It holds with or without the compiler's help. */
    @Test
    void theCommonCallsAllocateLittleMoreThanTheirReplies() {
        ShardBenchmark load = new ShardBenchmark(new ThinStore(50_000), 1000);
        // The cache of pending payments grows in these.
        load.run(2);
        load.run(3);
        assertThat(EnumSet.complementOf(EnumSet.of(ShardBenchmark.Kind.CREATE))).allSatisfy(kind -> assertThat(
                load.allocated[kind.ordinal()] / (3 * ShardBenchmark.CALLS)).as("%s", kind).isLessThan(100));
    }

    private long number() {
        return random.nextLong() >>> random.nextInt(1, Long.SIZE);
    }

    private Exact sum() {
        return random.nextInt(4) == 0 ? new Exact(random.nextInt(3), random.nextLong()) : Exact.valueOf(number());
    }
}
