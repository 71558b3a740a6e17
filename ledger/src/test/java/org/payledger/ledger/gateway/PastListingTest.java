package org.payledger.ledger.gateway;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;

/** Listings of balances while payments go on after their time. */
class PastListingTest {
    private static final int PAYERS = 50;
    private static final long OPENING = 1_000_000;

    private final OneShard ledger = new OneShard();
    private final Map<String, Long> balances = new HashMap<>();
    private int keys;

    @BeforeEach
    void openAccounts() {
        for (int i = 0; i < PAYERS; i++) {
            ledger.await(ledger.gateway
                    .createAccount(new AccountDefinition("payer" + i, AccountKind.CUSTOMER, "USD", OPENING, 0)));
            balances.put("payer" + i, OPENING);
        }
    }

    private long pay(int payer, long amount) {
        balances.merge("payer" + payer, -amount, Long::sum);
        balances.merge("shop", amount, Long::sum);
        return LedgerScript.value(ledger
                .await(ledger.gateway.submit("key" + keys++, LedgerScript.payment("payer" + payer, "shop", amount, 0))))
                .time();
    }

    private Map<String, Long> list(long asOf) {
        return ledger.await(ledger.gateway.balances(asOf, null, 1000)).data().stream()
                .collect(toMap(Balance::id, row -> row.balance().longValueExact()));
    }

    @Test
    void eachListingStaysRightForQuietAndBusyAccountsHoweverManyAreUnderWay() {
        var random = new Random(1);
        var past = new TreeMap<Long, Map<String, Long>>();
        for (int payments = 1; payments <= 1000; payments++) {
            long time = pay((int) Math.pow(PAYERS, random.nextDouble()) - 1, random.nextLong(1, 100));
            if (payments % 40 != 0) continue;
            past.put(time, Map.copyOf(balances));
            past.forEach((asOf, then) -> assertThat(list(asOf)).containsAllEntriesOf(then));
        }
    }

    @Test
    void aLaterPageReadsOnlyTheRecordsThatFollowItsTime() {
        long asOf = 0;
        for (int payer = 0; payer < PAYERS; payer++)
            asOf = pay(payer, 1);
        pay(1, 1);
        pay(2, 1);
        Map<String, Long> first = list(asOf);
        ledger.recordWork = 1;
        assertThat(list(asOf)).isEqualTo(first);
        assertThat(ledger.mostWork).as("each payment, for its payer and its merchant").isEqualTo(4);
    }
}
