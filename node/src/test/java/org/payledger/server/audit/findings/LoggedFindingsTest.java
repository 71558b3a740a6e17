package org.payledger.server.audit.findings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LoggedFindingsTest {
    private final LoggedFindings logged = new LoggedFindings();

    @Test
    void aFindingThatHasClearedIsForgottenThoughAnotherStands() {
        Finding lasting = about("one account");
        Finding passing = about("another");
        assertThat(logged.newAmong(List.of(lasting, passing))).containsExactly(lasting, passing);
        assertThat(logged.newAmong(List.of(lasting, passing))).isEmpty();
        assertThat(logged.newAmong(List.of(lasting))).isEmpty();
        assertThat(logged.newAmong(List.of(lasting, passing))).containsExactly(passing);
    }

    private static Finding about(String subject) {
        return new Finding(Finding.Kind.STATE, 0, 0, subject, "is wrong");
    }
}
