package org.payledger.server.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LateAnswersTest {
    private final AtomicLong now = new AtomicLong();
    private final LateAnswers<String, String> answers = new LateAnswers<>(now::get, 10);
    private final List<CompletableFuture<String>> asked = new ArrayList<>();

    @Test
    void anAnswerThatComesBetweenTwoTriesCountsOnce() {
        assertThat(tryOnce("end")).isCompletedExceptionally();
        assertThat(tryOnce("end")).isCompletedExceptionally();
        assertThat(asked).hasSize(1);
        now.set(100);
        asked.getFirst().complete("sound");
        now.set(109);
        assertThat(tryOnce("end")).isCompletedWithValue("sound");
        assertThat(tryOnce("end")).isCompletedExceptionally();
    }

    @Test
    void anOldAnswerAFailureAndAnotherQuestionsAnswerDoNotCount() {
        tryOnce("end");
        asked.getLast().complete("old");
        now.set(10);
        assertThat(tryOnce("end")).isCompletedExceptionally();
        asked.getLast().completeExceptionally(new IOException());
        tryOnce("end");
        asked.getLast().complete("sound");
        assertThat(tryOnce("later end")).isCompletedExceptionally();
        assertThat(asked).hasSize(4);
    }

    /** It has no patience at all. */
    private CompletableFuture<String> tryOnce(String question) {
        return answers.await(0, question, () -> {
            asked.add(new CompletableFuture<>());
            return asked.getLast();
        }, answer -> answer.isDone() ? answer : CompletableFuture.failedFuture(new IOException("slow")));
    }
}
