package org.payledger.tools.csv;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadsheetCsvTest {
    @TempDir
    Path dir;

    private List<String> read(String text, Charset charset) throws IOException {
        String currency = text.contains("€") ? "EUR" : text.contains("₹") ? "INR" : "USD";
        var rows = new ArrayList<String>();
        try (var csv = SpreadsheetCsv.open(Files.writeString(dir.resolve("in.csv"), text, charset), "row_id",
                "amount|gross")) {
            var id = csv.column("row_id");
            var amount = csv.column("amount|gross");
            while (csv.next()) {
                rows.add(csv.text(id) + " " + csv.units(amount, currency, 2));
            }
        }
        return rows;
    }

    @ParameterizedTest
    @ValueSource(strings = {"row_id,amount\na,1.23400E+03\nb,0.50-", "row_id,amount\na,1234.00\nb,-0.5\n",
            "\ufeffGross;Row ID\r\n1.234,00;a\r\n;\r\n-0,50;b\r\n",
            "Report, May\n\nrow_id\tamount\t\na\t1 234\t\nb\t(0.50)\t\n", "sep=|\nrow_id|amount\na|$1,234.00\nb|-.5\n",
            "\"row_id\", \"amount\"\r a , \"1,234.00\"\rb,'-0.500\r"})
    void readsTheSameTableHoweverItWasSaved(String text) throws IOException {
        assertThat(read(text, UTF_8)).containsExactly("a 123400", "b -50");
    }

    @Test
    void readsUnicodeText() throws IOException {
        assertThat(read("\ufeffrow_id\tamount\né\t1\n", UTF_16LE)).containsExactly("é 100");
    }

    @Test
    void guardedTextReadsBack() throws IOException {
        assertThat(SpreadsheetCsv.asText("=1+1")).isEqualTo("'=1+1");
        assertThat(read("row_id,amount\n'=1+1,1\n" + SpreadsheetCsv.asText("'x") + ",\n", UTF_8))
                .containsExactly("=1+1 100", "'x null");
    }

    @Test
    void namesWhatItCannotRead() {
        refuses("row_id;amount\na;1.234", "line 2: amount \"1.234\" could have a decimal mark");
        refuses("row_id,amount\na,1.230", "ambiguous");
        refuses("row_id,amount\na,0.234", "has more than 2 decimals");
        refuses("row_id,amount,name\na,1,\"Ann\nb,2,Bob\n", "line 2: the row is not valid CSV");
        refuses("row_id,amount\na,1.2E+11", "scientific notation");
        refuses("row_id,amount\na,99999999999999999999", "too large");
        refuses("row_id,amount\na,1,50", "more cells than the header");
        refuses("row_id,amount\na,ten", "not a number");
        refuses("row_id,sum\na,1", "no column amount or gross");
        refuses("row_id,amount,Amount\na,1,2", "two columns named amount");
        refuses("", "is empty");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12€50", "12 50", "12'50", "1$234", "1 23", "1234 567", "12. 50", "0 500", "1 234,5 0"})
    void aSignOrSpaceWithinANumberIsNotDropped(String cell) {
        refuses("row_id;amount\na;" + cell, "line 2: amount \"" + cell + "\" is not a number");
    }

    @ParameterizedTest
    @ValueSource(strings = {"₹.100", "€.50", "-$ .5", "₹,100", "₹+.100", "₹'.100"})
    void aPointRightAfterASignMayEndAnAbbreviation(String cell) {
        refuses("row_id;amount\na;" + cell, "has a point or comma right after its currency sign");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1 234,50 €", "€ -1'234.50", "-$ 1,234.50", "($1,234.50)", "$ (1\u202f234.50)",
            "1\u00a0234,50 € -", "\u22121\u2019234.5"})
    void signsAroundANumberAndSpacesBetweenItsGroupsAreRead(String cell) throws IOException {
        assertThat(read("row_id;amount\na;" + cell + "\n", UTF_8)).containsExactly("a -123450");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,250", "$1,250.00", "12,5", "1.234,50 €"})
    void anUnquotedNumberThatSpillsIntoAnEmptyCellIsRefused(String cell) {
        refuses("row_id,amount,limit\na," + cell + ",\n", "line 2: the row has more cells than the header");
    }

    @ParameterizedTest
    @ValueSource(strings = {" $-   ", " $ -   ", " -   € ", " -   ", "€\u00a0\u2013", "\u2014", "\u2212", "0E+00"})
    void zeroIsReadInTheAccountingAndScientificFormats(String cell) throws IOException {
        assertThat(read("row_id;amount\na;" + cell + "\n", UTF_8)).containsExactly("a 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"$", "--", "()", "-$-", "+"})
    void noOtherSignWithoutDigitsIsZero(String cell) {
        refuses("row_id;amount\na;" + cell, "is not a number");
    }

    @Test
    void aSeparatorAtTheEndOfEachRowIsHarmless() throws IOException {
        assertThat(read("row_id,amount,limit\na,12,0,\nb,3,,\n", UTF_8)).containsExactly("a 1200", "b 300");
    }

    @Test
    void rowsThatWereSortedAboveTheHeaderAreNotTakenForTitles() {
        refuses("a,1\nb,2\nrow_id,amount\n", "line 1: the row looks like data, but is above the header");
        refuses("a,1\nrow_id,amount\nz,2\n", "line 1: the row looks like data, but is above the header");
    }

    @Test
    void aFileThatWasCutOffInItsLastCellIsRefused() {
        refuses("row_id,amount\na,12.50\nb,1", "line 3");
    }

    private void refuses(String text, String message) {
        assertThatThrownBy(() -> read(text, UTF_8)).hasMessageContaining(message);
    }

    @Test
    void oneReadingOfAFileRefusesARowBecauseOfALaterOne() {
        refuses("row_id,amount,note\na,1,250\nb,7\n", "line 2: 1,250 could be one number");
    }

    @ParameterizedTest
    @CsvSource({"Opening balances (kr);, SEK, true", ";zł, PLN, true", ";CHF, CHF, true", "Kr.;, DKK, true",
            "Report;, ZAR, false"})
    void aTitleMayNameTheUnitInLetters(String title, String currency, boolean isMajor) throws IOException {
        Path file = Files.writeString(dir.resolve("in.csv"), title + "\nrow_id;amount\na;5000\n");
        try (var csv = SpreadsheetCsv.open(file, "row_id", "amount")) {
            csv.next();
            assertThat(csv.showsMajorUnits(csv.column("amount"), currency)).isEqualTo(isMajor);
        }
    }
}
