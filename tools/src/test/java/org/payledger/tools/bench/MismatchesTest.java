package org.payledger.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.tools.load.Response;

class MismatchesTest {
    @ParameterizedTest
    @CsvSource({"0, timed out, 0", "429, {}, 0", "503, {}, 0", "500, {}, 2", "201, not JSON, 2"})
    void countsRequestsThatWereGivenUpApartFromWrongAnswers(int status, String body, int wrong) {
        var last = new Response(status, false, body.getBytes(UTF_8), 7);
        var mismatches = new Mismatches();
        mismatches.add("expected a payment", Answer.of(last));
        mismatches.add("expected a batched payment", Answer.ofBatch(last, 1).getFirst());
        assertThat(mismatches.wrong()).isEqualTo(wrong);
        assertThat(mismatches.first()).hasSize(wrong);
        assertThat(mismatches.givenUp()).isEqualTo(2 - wrong);
        assertThat(mismatches.count()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "1, 0, 1", "1, 1, 0"})
    void aFirstAnswerMayBeMarkedAsAReplayOnlyDuringAFault(int marked, int resends, int wrong) {
        var step = new Tally(0, 0);
        step.markedAsReplays = marked;
        step.resends = resends;
        var mismatches = new Mismatches();
        mismatches.judgeMarks(step);
        assertThat(mismatches.wrong()).isEqualTo(wrong);
    }
}
