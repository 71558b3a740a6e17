package org.payledger.tools.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.load.LoadSettings;

/** Each answer is a status, a space and a body, with single quotes for double ones. The last is repeated. */
class PaymentKeysTest {
    private static final Duration AMPLE = Duration.ofMinutes(1);
    private static final String PAYMENT = "200 {'id':'pay_1'}";

    @ParameterizedTest
    @ValueSource(strings = {"502 <html>", "504 {}", "404 {'code':'no_route'}", "200 <html>", "200 {'ok':true}",
            "503 {'code':'unavailable','retryable':true}"})
    void anAnswerThatSaysNothingOfTheKeyIsAskedForAgain(String first) throws IOException {
        assertThat(find(AMPLE, first, PAYMENT)).contains("pay_1");
    }

    @Test
    void theLedgersRefusalMeansThatTheKeyMadeNoPayment() throws IOException {
        assertThat(find(AMPLE, "404 {'code':'payment_not_found','retryable':false}", PAYMENT)).isEmpty();
    }

    @Test
    void aPathThatTheLedgerLacksIsAnError() {
        assertThatThrownBy(() -> find(AMPLE, "404 {'code':'not_found','retryable':false}", PAYMENT)).cause()
                .isInstanceOfSatisfying(CommandFailure.class, failure -> assertThat(failure.exitCode()).isOne());
    }

    @Test
    void aLookUpGivesUpAtItsTimeoutWithNoVerdict() {
        assertThatThrownBy(() -> find(Duration.ZERO, "502 <html>", PAYMENT)).cause().isInstanceOfSatisfying(
                CommandFailure.class, failure -> assertThat(failure.exitCode()).isEqualTo(CommandFailure.UNKNOWN));
    }

    private static Optional<String> find(Duration timeout, String... answers) throws IOException {
        var asked = new AtomicInteger();
        HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/",
                exchange -> {
                    String answer = answers[Math.min(asked.getAndIncrement(), answers.length - 1)];
                    byte[] body = answer.substring(4).replace('\'', '"').getBytes(UTF_8);
                    exchange.sendResponseHeaders(Integer.parseInt(answer.substring(0, 3)), body.length);
                    exchange.getResponseBody().write(body);
                    exchange.close();
                });
        gateway.start();
        URI url = URI.create("http://127.0.0.1:" + gateway.getAddress().getPort());
        try (var keys = new PaymentKeys(LoadSettings.of(List.of(url), "key"), timeout)) {
            return keys.find("order-1").join();
        } finally {
            gateway.stop(0);
        }
    }
}
