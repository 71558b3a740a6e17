package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Recorded;

/** Reads of the past on a shard whose records are so large that each takes megabytes of work to get at. */
class ReadWorkTest {
    private static final long MB = 1 << 20;
    private static final List<String> PAYERS = IntStream.range(0, 100).mapToObj(i -> "payer" + i).toList();

    private final OneShard ledger = new OneShard();
    private final Gateway gateway = ledger.gateway;
    private long before;

    @BeforeEach
    void pay() {
        PAYERS.forEach(id -> ledger
                .await(gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, "USD", 77, 0))));
        before = ledger.pay("first", 1).time();
        for (int round = 0; round < 10; round++) {
            for (String payer : PAYERS) {
                ledger.await(gateway.submit(payer + "/" + round, LedgerScript.payment(payer, "shop", 1, 0)));
            }
        }
        ledger.recordWork = 2 * MB;
    }

    private <T> List<T> all(Function<@Nullable String, CompletableFuture<Page<T>>> pages) {
        List<T> rows = new ArrayList<>();
        String cursor = null;
        do {
            Page<T> page = ledger.await(pages.apply(cursor));
            rows.addAll(page.data());
            cursor = page.nextCursor();
        } while (cursor != null);
        return rows;
    }

    @Test
    void pagesOfPastBalancesEndEarlyAndHoldThemAll() {
        assertThat(this.<Balance>all(cursor -> gateway.balances(before, cursor, 1000)))
                .filteredOn(row -> PAYERS.contains(row.id()))
                .hasSize(PAYERS.size()).allMatch(row -> row.balance().equals(BigInteger.valueOf(77)));
        assertThat(ledger.mostWork).isLessThan(200 * MB);
    }

    @Test
    void pagesOfAStatementBoundTheirWorkAndHoldEveryEntry() {
        assertThat(this.<Recorded>all(cursor -> gateway.statement("shop", before, null, cursor, 1000)
                .thenApply(statement -> statement.orElseThrow().page()))).hasSize(1000).doesNotHaveDuplicates();
        assertThat(ledger.mostWork).isLessThan(200 * MB);
    }

    @Test
    void queriesThatAreTooMuchForOneFrameAreAllAnswered() {
        var balances = PAYERS.stream().map(id -> gateway.balanceAt(id, before)).toList();
        assertThat(balances).map(ledger::await)
                .allMatch(found -> found.orElseThrow().balance().equals(BigInteger.valueOf(77)));
        assertThat(ledger.mostWork).isLessThan(600 * MB);
    }
}
