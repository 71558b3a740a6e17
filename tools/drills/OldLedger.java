import java.io.BufferedWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.SplittableRandom;

/**
 * Writes the export of a made-up marketplace, for moving-in.sh: java OldLedger.java DIRECTORY ACCOUNTS TRANSACTIONS DAYS TAIL_RATE.
 *
 * <p>First comes the history, with every balance. The file {@code caught-up} then lets it begin a tail of one file a second. The file
 * {@code stop} ends that, and it prints the last file's number.
 */
public final class OldLedger {
    private static final int LINES_PER_FILE = 5_000_000;
    private static final int RECENT = 1 << 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Path directory;
    private final int merchants;
    /** The merchants', and then the customers'. */
    private final long[] balances;
    private final BitSet changed = new BitSet();
    /** Recent wallet payments that may yet be refunded: number, customer, merchant, amount and fee. */
    private final long[][] refundable = new long[RECENT][];
    private long fees;
    private int accounts;
    private long records;
    private int file;
    private int lines;
    private Writer out;
    private String time;

    private OldLedger(Path directory, int accounts) {
        this.directory = directory;
        merchants = Math.clamp(accounts / 1500, 1, 40_000);
        balances = new long[accounts];
    }

    public static void main(String[] args) throws Exception {
        Path directory = Path.of(args[0]);
        var ledger = new OldLedger(directory, Integer.parseInt(args[1]));
        ledger.history(Long.parseLong(args[2]), Integer.parseInt(args[3]));
        Files.writeString(directory.resolve("history-written"), ledger.file + "\n");
        while (Files.notExists(directory.resolve("caught-up"))) Thread.sleep(100);
        for (boolean isLast = false; !isLast;) {
            Thread.sleep(1000);
            isLast = Files.exists(directory.resolve("stop"));
            for (long end = ledger.records + Integer.parseInt(args[4]); ledger.records < end;) ledger.transact(Instant.now());
            ledger.closeWithChecks();
        }
        System.out.println(ledger.file);
    }

    /** Accounts are opened evenly all through it. */
    private void history(long transactions, int days) throws IOException {
        Instant start = Instant.now().minus(days, ChronoUnit.DAYS);
        long total = transactions + balances.length;
        while (records < total || accounts < balances.length) {
            Instant now = start.plus((long) (days * 86_400e6 * Math.min(records, total) / total), ChronoUnit.MICROS);
            if (accounts < balances.length && (accounts <= merchants || (double) accounts / balances.length <= (double) records / total)) {
                time = now.toString();
                changed.set(accounts);
                record("\"account\":{\"id\":\"" + name(accounts) + "\",\"kind\":\"" + (accounts < merchants ? "merchant" : "customer") + "\",\"currency\":\"USD\"}");
                accounts++;
            } else {
                transact(now);
            }
        }
        closeWithChecks();
    }

    private void transact(Instant now) throws IOException {
        time = now.truncatedTo(ChronoUnit.MICROS).toString();
        int customer = random.nextInt(merchants, accounts);
        // A few merchants take most payments.
        int merchant = (int) (Math.pow(random.nextDouble(), 3) * merchants);
        long amount = random.nextLong(100, 10_000);
        long fee = amount * 3 / 100;
        int draw = random.nextInt(100);
        int slot = random.nextInt(RECENT);
        String key = "\"key\":\"" + Long.toHexString(random.nextLong()) + "-" + records + "\",";
        String sale = "\"merchant\":\"" + name(merchant) + "\",\"amount\":" + amount + ",\"fee\":" + fee + ",\"currency\":\"USD\"}";
        if (draw < 2 && refundable[slot] != null) {
            long[] paid = refundable[slot];
            refundable[slot] = null;
            record(key + "\"refund\":{\"payment\":\"r" + paid[0] + "\",\"refund\":\"re_" + records + "\",\"amount\":" + paid[3] + "}");
            post((int) paid[1], paid[3]);
            post((int) paid[2], paid[4] - paid[3]);
            fees -= paid[4];
        } else if (draw < 4 && balances[merchant] > 0) {
            record(key + transfer(name(merchant), "funding:USD", balances[merchant]));
            post(merchant, -balances[merchant]);
        } else if (draw < 24) {
            long payment = records;
            record(key + "\"payment\":{\"processor\":\"stripe\"," + sale);
            record("\"notification\":{\"payment\":\"r" + payment + "\",\"type\":\"payment.succeeded\",\"charge\":\"ch_" + payment + "\",\"amount_captured\":" + amount + "}");
            post(merchant, amount - fee);
            fees += fee;
        } else if (balances[customer] < amount) {
            record(key + transfer("funding:USD", name(customer), 200_000));
            post(customer, 200_000);
            if (draw < 90) pay(customer, merchant, amount, fee, slot, sale);
        } else {
            pay(customer, merchant, amount, fee, slot, sale);
        }
    }

    private void pay(int customer, int merchant, long amount, long fee, int slot, String sale) throws IOException {
        refundable[slot] = new long[]{records, customer, merchant, amount, fee};
        record("\"key\":\"order-" + records + "\",\"payment\":{\"customer\":\"" + name(customer) + "\"," + sale);
        post(customer, -amount);
        post(merchant, amount - fee);
        fees += fee;
    }

    private static String transfer(String from, String to, long amount) {
        return "\"transfer\":{\"from\":\"" + from + "\",\"to\":\"" + to + "\",\"amount\":" + amount + ",\"currency\":\"USD\"}";
    }

    private void post(int account, long amount) {
        balances[account] += amount;
        changed.set(account);
    }

    private String name(int account) {
        return (account < merchants ? "shop-" : "user-") + account;
    }

    private void record(String body) throws IOException {
        line("{\"id\":\"r" + records++ + "\",\"time\":\"" + time + "\"," + body + "}");
    }

    private void closeWithChecks() throws IOException {
        for (int account = changed.nextSetBit(0); account >= 0; account = changed.nextSetBit(account + 1))
            line("{\"balance\":{\"account\":\"" + name(account) + "\",\"amount\":" + balances[account] + "}}");
        changed.clear();
        line("{\"balance\":{\"account\":\"fees:USD\",\"amount\":" + fees + "}}");
        line("{\"end\":{\"records\":" + records + "}}");
        close();
    }

    private void line(String text) throws IOException {
        if (lines == LINES_PER_FILE) close();
        if (lines++ == 0) out = new BufferedWriter(Files.newBufferedWriter(directory.resolve("draft")), 1 << 20);
        out.write(text);
        out.write('\n');
    }

    private void close() throws IOException {
        out.close();
        lines = 0;
        Files.move(directory.resolve("draft"), directory.resolve(++file + ".jsonl"), StandardCopyOption.ATOMIC_MOVE);
    }
}
