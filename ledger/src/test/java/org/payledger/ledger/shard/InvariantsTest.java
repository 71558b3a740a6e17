package org.payledger.ledger.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.accounts.DayNumbers;
import org.payledger.ledger.shard.accounts.SalesDays;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;

/** A shard stops rather than build on a state that none of its rules could have made. */
final class InvariantsTest {
    private static final Codec<AccountRow> ROWS = Codec.of(AccountRow.class);

    private final MemoryStore store = new MemoryStore();
    private final Shard shard = new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store);

    static Stream<Arguments> impossibleRows() {
        return Stream.of(
                breaking("an entry points back to an earlier one", row -> with(row, row.role(), row.sums(), 1000, 1)),
                breaking("no mark is passed over", row -> with(row, row.role(), row.sums(), row.lastPosition(), 32)),
                breaking("credits and debits are never negative",
                        row -> with(row, row.role(),
                                new Sums(Exact.valueOf(-1), row.sums().debits(), Exact.ZERO, Exact.ZERO, null),
                                row.lastPosition(), 1)),
                breaking("a home's active sub-accounts are among its sub-accounts",
                        row -> with(row, new AccountRow.AtHome(((AccountRow.AtHome) row.role()).home(), 1, 2),
                                row.sums(), row.lastPosition(), 1)));
    }

    @ParameterizedTest
    @MethodSource("impossibleRows")
    void anImpossibleRowIsNotPostedTo(String rule, UnaryOperator<AccountRow> damage) {
        open("ann", AccountKind.CUSTOMER);
        byte[] key = RowKeys.account(Accounts.funding("USD"));
        store.put(Table.ACCOUNTS, key,
                ROWS.encode(damage.apply(ROWS.decode(requireNonNull(store.get(Table.ACCOUNTS, key))))));
        assertBroken(rule, () -> open("bob", AccountKind.CUSTOMER));
    }

    @Test
    void aDayOfSalesInAnotherDaysPlaceIsNotCorrected() {
        open("shop", AccountKind.MERCHANT);
        store.put(Table.SALES, SalesDays.key(RowKeys.account("shop"), 0, DayNumbers.in(store)),
                Codec.of(SalesDays.Day.class).encode(new SalesDays.Day(1, Exact.ZERO, Exact.ZERO)));
        assertBroken("a day of sales lies in its own place",
                () -> shard.state.postings.sales.exclude(shard.state.book.get("shop"), 1));
    }

    @Test
    void aCustomerGetsNoPayoutTerms() {
        open("ann", AccountKind.CUSTOMER);
        assertBroken("only a merchant is given payout terms",
                () -> shard.state.book.get("ann").setTerms(new PayoutTerms(1, 0, 0)));
    }

    @Test
    void anActorDoesNotOutlastItsRequest() {
        open("ann", AccountKind.CUSTOMER);
        shard.state.journal.executing(KeyHash.NO_PREFIX, 7);
        assertBroken("each request ends before the next step", () -> open("bob", AccountKind.CUSTOMER));
    }

    @Test
    void aSealThatTheJournalLacksIsNotBuiltOn() {
        open("ann", AccountKind.CUSTOMER);
        shard.state.header.sealPosition = 1000;
        assertBroken("the latest seal is in the journal", () -> open("bob", AccountKind.CUSTOMER));
    }

    private void open(String id, AccountKind kind) {
        Encoder frame = new Encoder(64);
        Frames.start(frame);
        Frames.COMMANDS.write(frame, new Command.Create(new AccountDefinition(id, kind, "USD", 100, 0), List.of()));
        shard.begin(1, new Stopwatch(1, 1));
        shard.apply(Frames.finish(frame, 0), false);
        shard.end();
    }

    private static void assertBroken(String rule, Runnable step) {
        assertThatIllegalStateException().isThrownBy(step::run).withMessageStartingWith("broken invariant: " + rule);
    }

    private static Arguments breaking(String rule, UnaryOperator<AccountRow> damage) {
        return Arguments.of(rule, damage);
    }

    private static AccountRow with(AccountRow row, AccountRow.Role role, Sums sums, long lastPosition, int unmarked) {
        return new AccountRow(row.kind(), row.currency(), role, sums, row.counters(), lastPosition, row.lastTime(),
                unmarked);
    }
}
