package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.healing.EventList;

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
}
