package org.payledger.server.healing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.server.http.Problem;

/** A pass waits for its pages with {@code get()}, and must find the problem there. */
@Timeout(60)
class RemoteTest {
    @Test
    void anAnswerThatNeverComesIsTooSlow() throws IOException {
        var answer = new CompletableFuture<String>();
        try (var processor = new FakeProcessor(_ -> answer.join());
                var remote = new Remote(processor.url(), FakeProcessor.API_KEY, Duration.ZERO,
                        Duration.ofMillis(100))) {
            assertThatThrownBy(() -> remote.get("/v1/events").get()).cause().isInstanceOfSatisfying(Problem.class,
                    problem -> assertThat(Remote.isTooSlow(problem) && problem.retryable()).isTrue());
        } finally {
            answer.complete("503");
        }
    }

    @Test
    void a404KeepsItsBody() throws IOException {
        try (var processor = new FakeProcessor(_ -> "404");
                var remote = new Remote(processor.url(), FakeProcessor.API_KEY, Duration.ZERO)) {
            assertThatThrownBy(() -> remote.get("/v1/events").get()).cause().isInstanceOfSatisfying(Problem.class,
                    problem -> assertThat(Remote.bodyOf404(problem)).contains("{}"));
        }
    }

    @Test
    void aNewKeyIsUsedOnlyIfItIsForTheSameAddress() throws IOException {
        try (var processor = new FakeProcessor(_ -> "{}");
                var remote = new Remote(processor.url(), "revoked", Duration.ZERO)) {
            remote.useKey(processor.url().resolve("/elsewhere"), FakeProcessor.API_KEY);
            assertThatThrownBy(() -> remote.get("/v1/events").get()).hasMessageContaining("401");
            remote.useKey(processor.url(), FakeProcessor.API_KEY);
            assertThat(remote.get("/v1/events").join().body()).asString().isEqualTo("{}");
        }
    }
}
