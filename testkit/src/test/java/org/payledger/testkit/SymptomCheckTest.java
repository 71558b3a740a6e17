package org.payledger.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

final class SymptomCheckTest {
    private static final String SYMPTOM = "the balance] expected: 300L but was: 600L";

    @Test
    void aFailureWithTheSymptomSkipsTheTest() {
        assertThatThrownBy(() -> check("the balance", 600)).isInstanceOf(TestAbortedException.class);
    }

    @Test
    void aFailureOfAnotherAssertionOrValueFailsTheTest() {
        assertThatThrownBy(() -> check("the set-up", 600)).isInstanceOf(AssertionError.class)
                .hasMessageContaining("not with its known symptom");
        assertThatThrownBy(() -> check("the balance", 900)).isInstanceOf(AssertionError.class)
                .hasMessageContaining("not with its known symptom");
    }

    @Test
    void aKnownIssueThatPassesFailsTheTest() {
        assertThatThrownBy(() -> check("the balance", 300)).isInstanceOf(AssertionError.class)
                .hasMessageContaining("The test passed");
    }

    private static void check(String name, long found) {
        SymptomCheck.expect(SYMPTOM, () -> assertThat(found).as(name).isEqualTo(300));
    }
}
