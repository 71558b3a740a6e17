package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.model.Capture;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Split;

class BodiesTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "plain", "a\"b\\c\n\u007f", "café 💳", "half \ud83d"})
    void whatIsWrittenByHandIsWhatJacksonWouldWrite(String text) {
        for (Object body : List.of(new NewPayment(text, "m", Long.MAX_VALUE, -10, "USD", Map.of("é\"", text, "n", "v")),
                new NewAccount(text, NewAccount.Kind.MERCHANT, "USD", 0, 100),
                new Notification(text, "refund.failed", null, text, "re", "dp", 9L),
                Notification.failed(text, "p").at(Instant.ofEpochSecond(1, 2_000)).ofCharge(text, 5),
                new NewPayment(null, "m", 5, 1, "USD", Map.of("n", "v"), "acme", null, text))) {
            assertThat(Json.MAPPER.readTree(Bodies.write(new JsonText(1), body).toBytes()))
                    .isEqualTo(Json.MAPPER.readTree(Json.MAPPER.writeValueAsBytes(body)));
        }
    }

    @ParameterizedTest
    @CsvSource({"0,false", "30,false", "50,true"})
    void aFeeThatDisagreesWithTheSplitsIsLeftForTheLedgerToReject(long fee, boolean sent) {
        var splits = List.of(new Split("a", 600, 30), new Split("b", 400, 0));
        for (Object body : List.of(new NewPayment("c", null, 1_000, fee, "USD", Map.of(), null, splits, null),
                new Capture(1_000, fee, Map.of(), splits, null))) {
            assertThat(Json.MAPPER.readTree(Bodies.write(new JsonText(1), body).toBytes()).has("fee")).isEqualTo(sent);
        }
    }

    @Test
    void anInternalAccountIsSentWithNoCreditLimit() {
        assertThat(
                Json.MAPPER.readTree(Bodies.write(new JsonText(1), NewAccount.internal("bank", "USD", true)).toBytes())
                        .propertyNames())
                .containsExactly("id", "kind", "allow_negative", "currency", "opening_balance");
    }
}
