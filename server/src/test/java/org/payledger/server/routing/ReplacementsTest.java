package org.payledger.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplacementsTest {
    private final Replacements replacements = new Replacements();

    @Test
    void refusesOnlyTheCopiesThatWereReplaced() {
        assertThat(replacements.admit(7, 0)).isTrue();
        assertThat(replacements.admit(7, 2)).isTrue();
        assertThat(replacements.admit(7, 0)).isFalse();
        assertThat(replacements.admit(7, 1)).isFalse();
        assertThat(replacements.admit(7, 2)).isTrue();
        assertThat(replacements.admit(8, 0)).isTrue();
    }
}
