package org.payledger.tools.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.tools.cluster.TestCluster;

/** What an import refuses, and that it then has committed nothing. */
@Timeout(300)
class BadExportTest {
    private static final String FIRST = """
            {'id':'a1','time':'2025-03-01T09:00:00Z','account':{'id':'shop','kind':'merchant','currency':'USD'}}
            {'id':'a2','time':'2025-03-01T09:00:00Z','account':{'id':'ann','kind':'customer','currency':'USD'}}
            {'id':'p1','time':'2025-03-01T09:01:00Z','key':'order-1','payment':{'customer':'ann','merchant':'shop','amount':100,'fee':10,'currency':'USD'}}
            """;
    private static final String GOOD = "{'id':'t1','time':'2025-03-02T09:00:00Z','key':'top-up','transfer':{'from':'funding:USD','to':'ann','amount':70,'currency':'USD'}}\n";
    private static final String CHECKS = """
            {'balance':{'account':'ann','amount':-30}}
            {'balance':{'account':'shop','amount':90}}
            {'balance':{'account':'fees:USD','amount':10}}
            {'end':{'records':4}}
            """;
    /** A line that follows {@link #GOOD}, and part of the complaint. A # stands for a new id and a fitting time. */
    private static final String BAD_LINES = """
            {#,'transfer':{'from':'ann' | the line is not valid JSON
            [1] | the line must be a JSON object
            {#} | needs one of payment
            {#,'id':'x','answered':{},'key':'k'} | 'id' is repeated
            {#,'transfer':{},'payment':{}} | may not be given with
            {#,'hold':{'customer':'ann'}} | holds are not imported
            {#,'transfer':{'from':'ann','to':'shop','amount':5,'currency':'USD','up_to':true}} | 'transfer.up_to' is not imported
            {#,'transfer':{'from':'ann','to':'shop','amount':5.0,'currency':'USD'}} | 'transfer.amount' must be an integer
            {#,'transfer':{'from':'funding:ZZZ','to':'fees:ZZZ','amount':5,'currency':'ZZZ'}} | ISO 4217
            {'id':'x','time':'2025-03-02T08:59:59.999999Z','key':'k','answered':{}} | before the previous record's
            {'id':'x','time':'1971-12-31T23:59:59Z','key':'k','answered':{}} | before 1972
            {'id':'x','time':'2999-01-01T00:00:00Z','key':'k','answered':{}} | in the future
            {'id':'x','time':'2025-03-03 09:00:00','key':'k','answered':{}} | RFC 3339
            {'id':'p1','time':'2025-03-03T09:00:00Z','key':'k','answered':{}} | the id 'p1' belongs to an earlier record
            {'id':'t1','time':'2025-03-02T09:00:00Z','key':'top-up','transfer':{'from':'funding:USD','to':'ann','amount':71,'currency':'USD'}} | the id 't1'
            {#,'key':'order-1','answered':{}} | the same key
            {#,'key':'order-1','payment':{'customer':'ann','merchant':'shop','amount':100,'fee':10,'currency':'USD'}} | the same key
            {'id':'x','time':'2025-03-02T09:00:00Z','key':'top-up','transfer':{'from':'funding:USD','to':'ann','amount':70,'currency':'USD'}} | the same key
            {#,'key':' k','answered':{}} | could be read in two ways
            {#,'answered':{}} | 'key' is required
            {#,'key':'k','answered':{'code':'nope'}} | one of the API's refusals
            {#,'key':'k','account':{'id':'b','kind':'customer','currency':'USD'}} | 'key' is only for
            {#,'awaits':'ch','payment':{'customer':'ann','merchant':'shop','amount':1,'fee':0,'currency':'USD'}} | 'awaits' is only for
            {#,'account':{'id':'ann','kind':'merchant','currency':'USD'}} | account_exists
            {#,'transfer':{'from':'ann','to':'nobody','amount':5,'currency':'USD'}} | account_not_found: account 'nobody'
            {#,'transfer':{'from':'nobody','to':'ann','amount':5,'currency':'USD'}} | account_not_found: account 'nobody'
            {#,'transfer':{'from':'ann','to':'shop','amount':5,'currency':'EUR'}} | currency_mismatch
            {#,'refund':{'payment':'p9','amount':5}} | has the id 'p9'
            {#,'refund':{'payment':'a1','amount':5}} | has the id 'a1'
            {#,'refund':{'payment':'t1','amount':5}} | payment_not_found
            {#,'refund':{'payment':'p1','amount':101}} | refund_exceeds_payment
            {#,'reversal':{'transaction':'p1'}} | not_reversible
            {#,'notification':{'payment':'t1','type':'payment.succeeded'}} | must name a payment
            {#,'notification':{'payment_key':'order-1','type':'payment.succeeded'}} | is not imported
            {#,'refund':{'payment':'p1','amount':5},'entries':{'shop':-5,'ann':4}} | must sum to zero
            {#,'refund':{'payment':'p1','amount':5},'entries':{'shop':-5,'nobody':5}} | account_not_found
            {#,'refund':{'payment':'p1','amount':5},'entries':{'shop':-5,'disputes:USD':5}} | may not differ from this ledger's in disputes:USD
            {'balance':{'account':'ann','amount':-31}} | given as -31, but the records so far make it -30
            {'balance':{'account':'nobody','amount':0}} | account_not_found
            {'balance':{'account':'owed:ann','amount':0}} | negative balance
            {'end':{'records':5}} | gives 5 records, but the files so far have 4
            """;

    @TempDir
    Path root;

    @Test
    void eachBadLineIsNamedAndCommitsNothing() throws IOException {
        Move move = Move.begin(root, 1, 3).write(1, FIRST);
        for (String row : BAD_LINES.lines().toList()) {
            List<String> cells = List.of(row.split(" \\| "));
            move.write(2, GOOD + "\n" + cells.getFirst().replace("#", "'id':'x','time':'2025-03-03T09:00:00Z'") + "\n");
            assertThat(move.refusalOf(2)).as(row).contains("2.jsonl, line 3: ", cells.getLast());
            assertThat(move.commit().lastFile()).isOne();
            assertThat(move.newIds()).containsOnlyKeys("p1");
        }
        assertThat(move.write(2, GOOD + "x".repeat(9 << 20)).refusalOf(2)).contains("line 2: the line is longer than");
        move.write(2, GOOD + CHECKS).finishWell(2);
        assertThat(move.newIds()).containsOnlyKeys("p1", "t1");
    }

    @Test
    void aFileThatIsCompressedOrInUtf16IsNamedAsSuch() throws IOException {
        Move move = Move.begin(root, 1, 1);
        Path file = move.export().resolve("1.jsonl");
        try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write(FIRST.getBytes(StandardCharsets.UTF_8));
        }
        assertThat(move.refusalOf(1)).contains("compressed with gzip");
        for (Charset charset : List.of(StandardCharsets.UTF_16, StandardCharsets.UTF_16LE)) {
            Files.writeString(file, FIRST, charset);
            assertThat(move.refusalOf(1)).contains("is in UTF-16");
        }
    }

    @Test
    void aFileFromTheFutureIsTakenOnceItsTimeHasCome() throws Exception {
        Move move = Move.begin(root, 1, 1).write(1, GOOD.replace("'ann'", "'fees:USD'").replace("2025-03-02T09:00:00Z",
                Instant.now().plusSeconds(9).truncatedTo(ChronoUnit.MICROS).toString()));
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        try (NewCluster cluster = NewCluster.open(move.dir());
                var importer = new Importer(cluster, new WorkDirectory(move.work()), move.commit(),
                        new ProgressReport(new PrintWriter(new StringWriter())))) {
            importer.run(() -> Files.exists(move.work().resolve("ids/1.jsonl")) || System.nanoTime() - deadline > 0);
        }
        assertThat(move.commit().lastFile()).isOne();
    }

    @Test
    void aLineIsCountedAcrossBlocks() throws IOException {
        int copies = 2 * Export.BLOCK_BYTES / GOOD.length();
        Move move = Move.begin(root, 1, 2).write(1, FIRST + GOOD.repeat(copies) + "{");
        assertThat(move.refusalOf(1)).contains("line " + (copies + 4) + ": ");
    }

    @Test
    void repeatsAndTheHabitsOfWindowsChangeNothing() throws IOException {
        Move move = Move.begin(root, 1, 2).write(1, FIRST + GOOD);
        move.write(2, "\uFEFF" + (FIRST.replace("':", "' : ") + "\n" + GOOD.replace("03-02", "03-04") + CHECKS)
                .replace("\n", "\r\n").strip());
        move.finishWell(2);
        assertThat(move.commit().tally().records()).isEqualTo(4);
    }

    @Test
    void aKeyMayBeUsedAgainOnceItsLifeHasEnded() throws IOException {
        Move move = Move.begin(root, 1, 3);
        String again = GOOD.replace("t1", "t2").replace("'top-up'", "'order-1'");
        assertThat(move.write(1, FIRST + again.replace("03-02T09:00", "04-02T09:00")).refusalOf(1))
                .contains("the same key");
        move.write(1, FIRST + again.replace("03-02T09:00", "04-02T09:02") + CHECKS).finishWell(1);
    }

    @Test
    void finishNeedsTheLastFileAnEndAndEveryBalance() throws IOException {
        Move move = Move.begin(root, 1, 3).write(1, FIRST + CHECKS.replace("-30", "-100").replace(":4", ":3"));
        assertThat(move.write(2, GOOD).refusalOf(1)).contains("file 1 is not the last");
        assertThat(move.refusalOf(2)).contains("is not an 'end'");
        assertThat(move.write(3, "{'end':{'records':4}}").refusalOf(3)).contains("have none: ann.");
        // Its balance is the one that was checked, but it has had entries since.
        move.write(4,
                CHECKS + """
                        {'id':'t2','time':'2025-03-03T09:00:00Z','transfer':{'from':'shop','to':'funding:USD','amount':5,'currency':'USD'}}
                        {'id':'v2','time':'2025-03-03T09:00:00Z','reversal':{'transaction':'t2'}}
                        {'end':{'records':6}}""");
        assertThat(move.refusalOf(4)).contains("have none: shop.");
        move.write(5, """
                {'id':'a3','time':'2025-03-03T09:00:00Z','account':{'id':'idle','kind':'customer','currency':'USD'}}
                {'balance':{'account':'shop','amount':90}}
                {'end':{'records':7}}""");
        assertThat(move.refusalOf(5)).contains("have none: idle.");
        move.write(6, "{'balance':{'account':'idle','amount':0}}\n{'end':{'records':7}}").finishWell(6);
    }

    @Test
    void aCommittedFileThatChangesStopsTheImportUntilItIsPutBack() throws IOException {
        Move move = Move.begin(root, 1, 2).write(1, FIRST);
        move.refusalOf(1);
        move.write(1, FIRST.replace("order-1", "order-2")).write(2, GOOD + CHECKS);
        assertThat(move.refusalOf(2)).contains("1.jsonl has changed since it was committed");
        assertThat(move.commit().lastFile()).isOne();
        move.write(1, FIRST).finishWell(2);
    }

    /** An exit of 1 would let the old system reopen. */
    @Test
    void nothingIsRefusedOrAddedOnceAnImportHasFinished() throws IOException {
        Move move = Move.begin(root, 1, 2).write(1, FIRST + GOOD + CHECKS);
        move.finishWell(1);
        move.write(1, FIRST).write(2, "{");
        move.finishWell(1);
        assertThat(move.finish(2)).extracting(TestCluster.Run::status).isEqualTo(2);
        assertThat(command(move, "key", "late", "--role", "payments").err()).contains("the import has finished");
        assertThat(command(move, "run", "--from", move.export().toString(), "--work", root.resolve("anew").toString())
                .err())
                .contains("has finished already");
    }

    @Test
    void aWorkDirectoryIsTheImportsAlone() throws IOException {
        Move move = Move.begin(root.resolve("one"), 1, 1);
        Move other = Move.begin(root.resolve("other"), 1, 1);
        Files.createDirectories(root.resolve("home/ids"));
        assertThat(command(move, "run", "--from", move.export().toString(), "--work", root.resolve("home").toString())
                .err())
                .contains("holds other files");
        assertThat(command(move, "run", "--from", move.export().toString(), "--work", other.work().toString()).err())
                .contains("an import into another cluster");
        assertThat(TestCluster.command("init", "--import", "--dir", root.resolve("bare").toString(), "127.0.0.1:7400")
                .err())
                .contains("--import needs --archive");
    }

    private static TestCluster.Run command(Move move, String... arguments) {
        String[] line = new String[arguments.length + 2];
        line[0] = "import";
        System.arraycopy(arguments, 0, line, 1, arguments.length);
        line[line.length - 1] = "--dir=" + move.dir();
        return TestCluster.command(line);
    }
}
