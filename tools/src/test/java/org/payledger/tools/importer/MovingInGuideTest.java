package org.payledger.tools.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.Account;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Payment;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.TestCluster;
import org.payledger.tools.everyday.Programs;

/** Runs the examples of docs/using/moving-in.md, the export against a real PostgreSQL server. */
@Timeout(300)
class MovingInGuideTest {
    private static final Path GUIDE = Path.of("../docs/using/moving-in.md");
    /** The old system's own code, and a year of its history. It keeps the fee of a refund. */
    private static final String HISTORY = """
            CREATE FUNCTION post(type text, key text, payer text, payee text, amount bigint, fee bigint, refunds bigint, stripe text,
                at timestamptz DEFAULT clock_timestamp()) RETURNS bigint LANGUAGE plpgsql AS $$
            DECLARE made bigint;
            BEGIN
              INSERT INTO transactions VALUES (DEFAULT, type, key, payer, payee, amount, fee, refunds, stripe, at) RETURNING id INTO made;
              INSERT INTO entries SELECT made, * FROM (VALUES (payer, -amount), (payee, amount - fee), ('fees', fee)) v WHERE column2 <> 0;
              UPDATE accounts a SET balance = balance + e.amount FROM entries e WHERE e.transaction_id = made AND e.account_id = a.id;
              RETURN made;
            END $$;
            INSERT INTO accounts (id, kind, created_at) SELECT *, now() - interval '400 days' FROM (VALUES ('fees', 'house'), ('bank', 'house'),
              ('stripe', 'house'), ('shop', 'merchant'), ('ann', 'customer'), ('bob', 'customer'), ('idle', 'customer')) v;
            DO $$ DECLARE at timestamptz; card bigint; BEGIN FOR day IN REVERSE 365..1 LOOP
              at := now() - day * interval '1 day';
              PERFORM post('transfer', 'top-up-' || day, 'bank', 'ann', 900, 0, NULL, NULL, at);
              PERFORM post('payment', 'wallet-' || day, 'ann', 'shop', 500, 15, NULL, NULL, at);
              card := post('payment', 'card-' || day, 'stripe', 'shop', 2000, 60, NULL, 'ch_' || day, at);
              UPDATE transactions SET confirmed_at = at WHERE id = card AND day > 1;
              IF day % 7 = 0 THEN PERFORM post('refund', NULL, 'shop', 'stripe', 300, 0, card, 're_' || day, at + interval '1 hour'); END IF;
            END LOOP; END $$;
            INSERT INTO refusals VALUES ('a "quoted" \\ key', 'insufficient_funds');
            """;

    @TempDir
    Path root;

    @Test
    void theSampleFileIsTaken() throws IOException {
        Move move = Move.begin(root, 1, 3).write(1, blocks("json").getFirst());
        move.finishWell(1);
        assertThat(move.newIds()).containsOnlyKeys("p1", "t1", "r1", "x1", "v1", "u1");
    }

    @Test
    void importedPaymentsAreSalesOfTheirOwnDaysUnderImportedTerms() throws Exception {
        Instant now = Instant.now();
        String sale = "'payment':{'customer':'ann','merchant':'shop','fee':100,'currency':'USD','confirmed':true,";
        Move move = Move.begin(root, 1, 2).write(1,
                """
                        {'id':'a','time':'%1$s','account':{'id':'ann','kind':'customer','currency':'USD','opening_balance':5000}}
                        {'id':'s','time':'%1$s','account':{'id':'shop','kind':'merchant','currency':'USD'}}
                        {'id':'u','time':'%1$s','update':{'account':'shop','terms':{'delay_days':5,'reserve_bps':1000,'reserve_days':90}}}
                        {'id':'old','time':'%1$s',%3$s'amount':2100}}
                        {'id':'new','time':'%2$s',%3$s'amount':1000,'keep_fee':true}}
                        {'id':'r','time':'%2$s','refund':{'payment':'new','refund':'re_1','amount':500}}
                        {'balance':{'account':'ann','amount':2400}}
                        {'balance':{'account':'shop','amount':2400}}
                        {'balance':{'account':'fees:USD','amount':200}}
                        {'end':{'records':6}}
                        """
                        .formatted(now.minus(Duration.ofDays(20)), now.minus(Duration.ofDays(2)), sale)
                        .replace('\'', '"'));
        move.finishWell(1);
        try (TestCluster cluster = TestCluster.start(move.dir())) {
            assertThat(cluster.run("account", "payable", "shop"))
                    .containsPattern("delayed +4.00 USD\\s+reserved +2.00 USD\\s+payable +18.00 USD");
            cluster.run("verify");
        }
    }

    @Test
    void theExportMovesALedgerThatIsInUse() throws Exception {
        Programs.find("pg_ctlcluster");
        Move move = Move.begin(root, 1, 2);
        Path script = Files.writeString(root.resolve("export.sh"), blocks("sh").getLast());
        List<String> export = List.of("bash", script.toString(), move.export().toString());
        List<String> balances;
        try (var old = new Postgres(root)) {
            old.sql(blocks("sql").getFirst() + HISTORY + blocks("sql").getLast());
            old.run(export, "");

            // This commits after a later transaction has been exported.
            Process late = old.start(List.of("psql", "-XqAt", "-v", "ON_ERROR_STOP=1"));
            try (OutputStream session = late.getOutputStream()) {
                session.write(
                        "BEGIN; SELECT post('transfer', 'late', 'bob', 'idle', 40, 0, NULL, NULL);\n".getBytes(UTF_8));
                session.flush();
                assertThat(late.inputReader().readLine()).matches("[0-9]+");
                old.sql("""
                        UPDATE transactions SET confirmed_at = clock_timestamp() WHERE stripe_id = 'ch_1';
                        INSERT INTO accounts (id, kind) VALUES ('cy', 'customer');
                        SELECT post('payment', 'last', 'ann', 'shop', 700, 21, NULL, NULL);""");
                old.run(export, "");
                session.write("COMMIT;\n".getBytes(UTF_8));
            }
            assertThat(late.waitFor()).isZero();
            move.finishWell(Integer.parseInt(old.run(export, "").strip()));
            balances = old.sql("SELECT new_name(id) || ' ' || balance FROM accounts").lines().toList();
        }

        try (TestCluster cluster = TestCluster.start(move.dir())) {
            LedgerClient ledger = cluster.client().build();
            assertThat(balances).contains("bob -40").allSatisfy(line -> {
                Account account = ledger.account(line.split(" ", -1)[0]).orElseThrow();
                assertThat(account.id() + " " + account.balance().subtract(account.owed())).isEqualTo(line);
            });
            assertThat(ledger.pay("last", new NewPayment("ann", "shop", 700, 21, "USD")).join())
                    .isInstanceOfSatisfying(Outcome.Applied.class, applied -> assertThat(applied.replayed()).isTrue());
            assertThat(ledger.firstAnswer("a \"quoted\" \\ key").orElseThrow().status()).isEqualTo(402);
            assertThat(ledger.paymentsWithCharge("ch_364")).singleElement().extracting(Payment::amountRefunded)
                    .isEqualTo(300L);
            assertThat(ledger.openExceptions()).isEmpty();
            cluster.run("verify");
        }
    }

    private static List<String> blocks(String language) throws IOException {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL).matcher(Files.readString(GUIDE))
                .results()
                .map(block -> block.group(1)).toList();
    }

    /** A server of its own, which listens only on a socket in its directory. */
    private static final class Postgres implements AutoCloseable {
        private final Path home;
        private final Path programs = Disk.list(Path.of("/usr/lib/postgresql")).getLast().resolve("bin");

        Postgres(Path parent) throws IOException, InterruptedException {
            Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwx--x--x"));
            home = Files.setPosixFilePermissions(Files.createDirectory(parent.resolve("postgres")),
                    PosixFilePermissions.fromString("rwxrwxrwx"));
            asServer("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--encoding=UTF8", "--no-locale");
            asServer("pg_ctl", "start", "--wait", "--log=log", "-o", "-c listen_addresses= -c fsync=off -k " + home);
        }

        String sql(String statements) throws IOException, InterruptedException {
            return run(List.of("psql", "-XqAt", "-v", "ON_ERROR_STOP=1"), statements);
        }

        Process start(List<String> command) throws IOException {
            var builder = new ProcessBuilder(command).directory(home.toFile()).redirectErrorStream(true);
            builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
            builder.environment().putAll(Map.of("PGHOST", home.toString(), "PGPORT", "5432", "PGUSER", "postgres",
                    "PGDATA", home.resolve("data").toString()));
            return builder.start();
        }

        String run(List<String> command, String input) throws IOException, InterruptedException {
            Process process = start(command);
            try (OutputStream in = process.getOutputStream()) {
                in.write(input.getBytes(UTF_8));
            }
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
            return output;
        }

        @Override
        public void close() throws IOException {
            try {
                asServer("pg_ctl", "stop", "--mode=immediate");
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }

        /** PostgreSQL does not run as root, so root runs it as the user that its package has made. */
        private void asServer(String program, String... arguments) throws IOException, InterruptedException {
            List<String> command = new ArrayList<>();
            if (System.getProperty("user.name").equals("root"))
                command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups"));
            command.add(programs.resolve(program).toString());
            command.addAll(List.of(arguments));
            run(command, "");
        }
    }
}
