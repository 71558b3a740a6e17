package org.payledger.tools.everyday;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
            seed,leeway/a,customer,USD,40,EUR 5/                                     | line 1: the column "leeway" would not
            balance,overdraft/a,customer,USD,1,/b,customer,USD,1,500/                | line 1: the column "overdraft" would not
            balance/a,customer,EUR,3.500/b,customer,EUR,1.750/                       | line 3: balance "1.750" could have
            balance/a,customer,KWD,"3,500"/                                          | line 2: balance "3,500" could have
            balance/a,customer,EUR,1.50/b,customer,EUR,"2,50"/c,customer,EUR,1.750/  | line 4: balance "1.750" could have
            balance/a,customer,USD,50¢/                                              | is not a number
            balance/a,customer,USD,EUR 50/                                           | is not a number
            balance/a,customer,USD,50 kr/                                            | is not a number
            balance/a,customer,USD,50K/                                              | is not a number
            Saldo/a,customer,SEK,"1 250,00 kr"/                                      | line 1: the column "Saldo" would not
            Funds/a,customer,USD," $      1,250.00 "/                                | line 1: the column "Funds" would not
            opening_balance,credit_limit,balance/a,customer,USD,,,500/               | line 1: the column "balance" would not
            ,balance/a,customer,USD,x,5/                                             | line 1: the column "4" would not
            balance/a,customer,USD,"$5,000"/b,customer,EUR,"12,50 €"/                | line 2: balance "$5,000" could have
            balance/a,customer,USD,12.50/b,customer,EUR,1.250/                       | line 3: balance "1.250" could have
            balance/a,customer,EUR,"1,50"/b,customer,EUR,12.500/                     | line 3: balance "12.500" could have
            balance/a,customer,EUR,"12,50"/b,customer,KWD,"5,000"/                   | line 3: balance "5,000" could have
            balance/a,customer,KWD,1.250/b,customer,EUR,"12,50"/                     | line 2: balance "1.250" could have
            balance/a,customer,USD,"1250,000"/                                       | write 1250000 or 1250,00
            balance/a,customer,USD,¥150000/                                          | USD, which is not written with ¥
            balance/a,customer,EUR,$5/                                               | EUR, which is not written with $
            balance (¢)/a,customer,USD,1250/                                         | USD, which is not written with ¢
            balance ($)/a,customer,USD,1/b,customer,EUR,1/                           | line 3: balance ($) "1" is not a number of EUR
            credit limit %/a,customer,USD,10/                                        | USD, which is not written with %
            balance,credit_limit/a,customer,USD,5,000/                               | line 2: 5,000 could be one number
            balance,credit_limit/a, customer, USD, 5, 000/                           | line 2: 5,000 could be one number
            balance,credit_limit/a,customer,USD,$1,250/                              | line 2: $1,250 could be one number
            balance,credit_limit/a,customer,USD,1,250.00/                            | line 2: 1,250.00 could be one number
            balance,credit_limit/a,customer,SEK,12,50 kr/                            | line 2: 12,50 kr could be one number
            balance,credit_limit/a,customer,USD,1,250/b,customer,USD,750/            | line 2: 1,250 could be one number
            balance,credit_limit/a,customer,EUR,7/b,customer,EUR,12,50/              | line 3: 12,50 could be one number
            allow_negative/a,customer,USD,true/                                      | is only for an internal account
            allow_negative/a,internal,USD,WAHR/                                      | is not true, false or empty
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
            balance/a,customer,DKK,"12,50 kr."/b,customer,DKK,1250 kr./                 | 1,262.50 DKK
            balance/a,customer,BRL,"R$ 1.250,50"/                                       | 1,250.50 BRL
            balance/a,customer,USD,USD 12.50/b,customer,USD,US$1/                       | 13.50 USD
            balance/a,customer,CAD,$1/b,customer,CAD,CA$2/                              | 3.00 CAD
            balance/a,customer,JPY,¥1/b,customer,JPY,"￥2,000"/                         | 2,001 JPY
            balance/a,customer,HKD,$1/b,customer,GBP,£1/c,customer,CNY,¥1/              | 1.00 HKD
            Opening balance ($)/a,customer,USD,1250/b,merchant,EUR,/                    | 1,250.00 USD
            balance,credit_limit/a,customer,USD,900,500/b,customer,USD,1,/              | 901.00 USD
            balance,credit_limit/a,customer,USD,"900",500.00/b,customer,USD,1/          | 901.00 USD
            balance,name,/a,customer,USD,5,,/                                           | 5.00 USD
            """)
    void aSoundFileIsNotTakenForADamagedOne(String rest, String total) throws IOException {
        assertThat(check("id,kind,currency," + rest, "--major-units", "--ignore-column", "name", "--ignore-column",
                "ZIP", "--ignore-column", "joined").out()).contains(total);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Opening balance ($)/a,customer,USD,1250/", "credit limit €/a,customer,EUR,5/",
            "balance/a,customer,USD,100.00/", "balance/a,customer,KWD,1250.000/", "balance/a,customer,KWD,0.500/",
            "balance/a,customer,SEK,5 kr/"})
    void majorUnitsNeedTheirOption(String rest) throws IOException {
        assertThat(check("id,kind,currency," + rest).err()).contains("line 2", "give --major-units");
        assertThat(check("id,kind,currency," + rest, "--major-units").status()).isZero();
    }

    @Test
    void aUnitInARowAboveTheHeaderCounts() throws IOException {
        String table = "/id,kind,currency,balance/a,customer,USD,1250/";
        for (String above : List.of(",,,($)", "All amounts in $")) {
            assertThat(check(above + table).err()).contains("line 3", "give --major-units");
            assertThat(check(above + table, "--major-units").out()).contains("1,250.00 USD");
        }
        assertThat(check(",,,(¢)" + table, "--major-units").err()).contains("not written with ¢");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            amount (dollars)     | USD
            ,,,Fr.               | CHF
            ,,,Rs                | INR
            Solduri (lei)        | RON
            ,,,TL                | TRY
            In thousands         | JPY
            Balances ($ 000)     | USD
            Balances in EUR      | USD
            Balances in cents    | KWD
            Balances in $/,,,cents | USD
            ,,,USD,cents         | USD
            Balances in USD/cents | USD
            """)
    void aTitleThatIsNotUnderstoodWholeIsRefused(String title, String currency) throws IOException {
        String text = title + "/id,kind,currency,balance/a,customer," + currency + ",5000/";
        for (Run run : List.of(check(text), check(text, "--major-units"))) {
            assertThat(run.status()).isOne();
            assertThat(run.err()).contains("may give it another unit");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"USD cents", "All amounts in minor units", ",,,(cents)"})
    void aTitleMayGiveMinorUnits(String title) throws IOException {
        String text = title + "/id,kind,currency,balance/a,customer,USD,5000/";
        assertThat(check(text).out()).contains(" 50.00 USD");
        assertThat(check(text, "--major-units").err()).contains("is in minor units");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sep=,", "Opening balances as of 2027-01-04", "Customer accounts,4 May 2027", ",,,"})
    void aTitleThatGivesNoUnitIsPassedOver(String title) throws IOException {
        String text = title + "/id,kind,currency,balance/a,customer,USD,5000/";
        assertThat(check(text).out()).contains(" 50.00 USD");
        assertThat(check(text, "--major-units").out()).contains("5,000.00 USD");
    }

    @ParameterizedTest
    @ValueSource(strings = {"balance, in thousands", "balance (\u2031)", "balance \uff05"})
    void norIsAUnitInTheHeaderDropped(String names) throws IOException {
        assertThat(check("id,kind,currency," + names + "/a,customer,USD,5000/").status()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"CREDIT_LIMIT, ZAR", "Credit Limit, HNL", "OPENING_BALANCE, BWP"})
    void aLetterOfAColumnsNameIsNoCurrencySign(String column, String currency) throws IOException {
        assertThat(check("id,kind,currency," + column + "/a,customer," + currency + ",5000/").status()).isZero();
    }

    @Test
    void aColumnIsPassedOverOnlyByName() throws IOException {
        String text = "id,kind,currency,,Full name,balance/a,customer,USD,x,Ann,5/";
        assertThat(check(text).err()).contains("--ignore-column '4'", "--ignore-column 'Full name'");
        assertThat(check(text, "--ignore-column", "4", "--ignore-column", "Full name").out()).contains("0.05 USD");
        assertThat(check(text, "--ignore-column", "balance").err()).contains("cannot be ignored");
    }

    @Test
    void everyRowThatALaterOneMakesUnclearIsListed() throws IOException {
        String plain = IntStream.range(0, 10_000).mapToObj(i -> "u" + i + ",customer,USD,1,0/").collect(joining());
        assertThat(check("id,kind,currency,balance,credit_limit/a,customer,USD,1,250/b,customer,USD,2,500/" + plain
                + "z,customer,USD,7/").err()).contains("line 2:", "line 3:", "line 10004 lacks", "2 problems");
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
