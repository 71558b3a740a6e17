package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.healing.EventList;
import org.payledger.server.healing.FakeProcessor;

class UnreadAccountsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"data":[{"id":"acct_unheard"}],"has_more":false} | 1
            {"data":[{"id":"LISTED"}],"has_more":true}        | 1
            403                                               | 1
            {"data":[{"id":"LISTED"}],"has_more":false}       | 0
            {"data":[],"has_more":false}                      | 0
            """)
    void accountsThatHealingMayNotReadAreListedOnceAndAskedForDaily(String accounts, int gaps, @TempDir Path dir)
            throws IOException {
        try (var rig = new StripeRig(dir, true, false)) {
            var asked = new AtomicInteger();
            rig.answers = query -> {
                if (!query.path().equals("/v1/accounts")) return rig.account.answer(query);
                asked.incrementAndGet();
                return accounts.replace("LISTED", StripeRig.LISTED_ACCOUNT);
            };
            EventList list = rig.stripe.eventLists(rig.background).getLast();
            for (long from : new long[]{0, 10, 90_000}) {
                list.read(new EventList.Window(from, from + 10, false), null, 1).join();
            }
            assertThat(rig.exceptionKinds()).isEqualTo(Collections.nCopies(gaps, "healing_gap"));
            assertThat(asked).hasValue(2);
        }
    }

    @Test
    void eachIsLookedAtInTurnAndHealedIfAChargeNamesAPayment(@TempDir Path dir) throws IOException {
        healTheLastOfThirty(dir, 0);
    }

    @Test
    void oneThatAnotherSystemKeepsBusyIsHealedToo(@TempDir Path dir) throws IOException {
        healTheLastOfThirty(dir, 50);
    }

    private static void healTheLastOfThirty(Path dir, int laterSalesOfOthers) throws IOException {
        try (var rig = new StripeRig(dir, true, laterSalesOfOthers > 0)) {
            List<String> ids = IntStream.range(0, 30).mapToObj(number -> "acct_" + number).toList();
            rig.answers = query -> query.path().equals("/v1/accounts")
                    ? ids.stream().skip(ids.indexOf(FakeProcessor.parameter(query, "starting_after", "")) + 1L)
                            .map(id -> "{\"id\":\"" + id + "\"}").collect(Collectors.joining(",", "{\"data\":[", "]}"))
                    : rig.account.answer(query);
            rig.account.connected = "acct_3";
            new Sale(rig.account, 700, "usd", Map.of()).pay();
            rig.account.connected = "acct_29";
            new Sale(rig.account, 500, "usd", Map.of("payledger_payment", rig.pay("k", 500))).pay().refund(300);
            for (int i = 0; i < laterSalesOfOthers; i++)
                new Sale(rig.account, 700, "usd", Map.of()).pay();

            EventList list = rig.stripe.eventLists(rig.background).getLast();
            for (long from = 0; from < 4 * 90_000; from += 90_000) {
                String cursor = null;
                do {
                    EventList.Page page = list.read(new EventList.Window(from, from + 10, false), cursor, 100).join();
                    page.events().forEach(
                            event -> rig.background.call(gateway -> event.apply(gateway).thenApply(_ -> true)).join());
                    cursor = page.next();
                } while (cursor != null);
            }
            assertThat(rig.state("k")).isEqualTo("succeeded 200");
            assertThat(rig.exceptionKinds()).containsExactly("healing_gap");
        }
    }
}
