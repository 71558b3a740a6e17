package org.payledger.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplacementsTest {
    private final Replacements replacements = new Replacements();

    @Test
    void refusesOnlyTheCopyThatWasReplaced() {
        assertThat(replacements.admit(7, 2, true)).isTrue();
        assertThat(replacements.admit(7, 1, false)).isFalse();
        assertThat(replacements.admit(7, 3, false)).isTrue();
        assertThat(replacements.admit(8, 1, false)).isTrue();
    }
}
