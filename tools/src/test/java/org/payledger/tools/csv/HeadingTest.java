package org.payledger.tools.csv;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.tools.csv.Heading.Unit;

class HeadingTest {
    @ParameterizedTest
    @ValueSource(strings = {"31-Jan-27", "1/31/27", "31-01-2027", "2027/01/31", "31-Jan-2027", "31st January 2027",
            "Sept 30, 2026", "Jan-27", "31.1.27", "1/31/2027 11:59 PM", "2027-01-31 23:59:59", "2027-01-31T23:59:59Z",
            "2027-01-31T23:59:59.000+01:00", "Sunday, January 31, 2027", "31 Jan 2027 at 17:00 UTC", "1st of May"})
    void aDateInAUsualFormGivesNoUnit(String date) {
        assertThat(new Heading("Opening balances as of " + date, "balance").unitOf("USD")).isEqualTo(Unit.UNSTATED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"in 000", "31 Jan 000", "31-Jan-27 in thousands", "1/100", "in sat", "1:10",
            "1/31/27 '000"})
    void whatOnlyLooksLikeOneIsNotUnderstood(String rest) {
        assertThat(new Heading("Opening balances " + rest, "balance").unitOf("USD")).isEqualTo(Unit.UNKNOWN);
    }
}
