package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.tools.cluster.TestCluster;
import org.payledger.tools.cluster.TestCluster.Run;

/** The check that a file of accounts gets before anything is sent. In the tables, a slash ends a line. */
class ImportTest {
    @TempDir
    private Path dir;

    private Run check(String text, String... options) throws IOException {
        Path file = Files.writeString(dir.resolve("accounts.csv"), text.replace('/', '\n').replace('~', '\0'));
        return TestCluster.command(Stream
                .concat(Stream.of("account", "import", "--dry-run", file.toString()), Stream.of(options))
                .toArray(String[]::new));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            balance,name/a,customer,USD,1,A//b,customer,USD,2,"B/c,customer,USD,3,C/ | line 4: the row is not valid CSV
            balance,name/a,customer,USD,1,"A/b,customer,USD,2,B"/                    | line 2: a quoted cell takes in
            balance,name/a,customer,USD,1,"A/b,customer,USD,2,"B"/                   | line 2: the row is not valid CSV
            balance/a,customer,USD,1/b,customer,USD                                  | line 3: the file ends in the middle
            balance,name/a,customer,USD,1,A~~~~USD                                   | line 2: the row has zero bytes
            balance,,/a,customer,USD,1,250,/                                         | line 2: the row has more cells
            balance/a,customer,USD,1/b,customer,USD,2/a,customer,USD,1/              | line 4: the id "a" is also on line 2
            seed,leeway/a,customer,USD,40,EUR 5/                                     | "seed" and "leeway"
            balance,overdraft/a,customer,USD,1,/b,customer,USD,1,500/                | rename the column "overdraft"
            balance/a,customer,EUR,3.500/b,customer,EUR,1.750/                       | line 3: balance "1.750" could have
            balance/a,customer,KWD,"3,500"/                                          | line 2: balance "3,500" could have
            balance/a,customer,EUR,1.50/b,customer,EUR,"2,50"/c,customer,EUR,1.750/  | line 4: balance "1.750" could have
            balance/a,customer,USD,50¢/                                              | is not a number
            balance/a,customer,USD,EUR 50/                                           | is not a number
            balance/a,customer,USD,50 kr/                                            | is not a number
            balance/a,customer,USD,50K/                                              | is not a number
            """)
    void aDamagedOrUnclearFileIsAnErrorThatNamesTheLine(String rest, String error) throws IOException {
        assertThat(check("id,kind,currency," + rest, "--major-units")).returns(1, Run::status).extracting(Run::err)
                .asString().contains(error);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            balance,name/a,customer,USD,12.50,"Flat 1/2 High St, Hull, HU1, UK, Earth"/ | 12.50 USD
            balance,credit_limit,zip/a,customer,USD,7,,90210/b,merchant,USD/            | 7.00 USD
            balance,joined/a,customer,KWD,1.250,2026-01-05                              | 1.250 KWD
            balance/a,customer,SEK,"1 250,50 kr"/b,customer,SEK, -   kr /               | 1,250.50 SEK
            balance/a,customer,DKK,"12,50 kr."/b,customer,DKK,1.250 kr./                | 1,262.50 DKK
            balance/a,customer,BRL,"R$ 1.250,50"/                                       | 1,250.50 BRL
            balance/a,customer,USD,USD 12.50/b,customer,USD,US$1/                       | 13.50 USD
            """)
    void aSoundFileIsNotTakenForADamagedOne(String rest, String total) throws IOException {
        assertThat(check("id,kind,currency," + rest, "--major-units").out()).contains(total);
    }

    @Test
    void rowsThatSortingPutAboveTheHeaderAreNotSkipped() throws IOException {
        assertThat(check("ann,customer,USD/id,kind,currency/zoe,customer,USD/").err())
                .contains("line 1: the row looks like data");
        assertThat(check("acme,merchant,Euro/id,kind,currency/zoe,customer,USD/").err())
                .contains("line 1: the row looks like data");
    }

    @Test
    void everyBadRowIsListed() throws IOException {
        Run run = check("id,kind,currency/a,buyer,USD/b,customer,USD,9/c,customer,US/a,customer,USD/d,customer,USD/");
        assertThat(run.err()).contains(List.of("line 2:", "line 3:", "line 4:", "line 5:", "4 problems"))
                .doesNotContain("line 6:");
    }
}
