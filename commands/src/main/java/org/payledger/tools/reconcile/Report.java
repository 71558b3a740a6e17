package org.payledger.tools.reconcile;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.csv.SpreadsheetCsv;
import org.payledger.tools.csv.SpreadsheetCsv.Column;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Place;
import org.payledger.tools.reconcile.Clue.Row;

/** One file of a settlement report, the simulated processor's or Stripe's. */
final class Report implements AutoCloseable {
    private static final String CATEGORY = "reporting_category|category";
    private static final String PAYMENT = "payment_metadata[payledger_payment]|payment";
    private static final String KEY = "payment_metadata[payledger_key]|payment_key";
    private static final Map<String, Category> CATEGORIES = EnumSet.complementOf(EnumSet.of(Category.OTHER)).stream()
            .collect(toMap(one -> one.name().toLowerCase(Locale.ROOT), one -> one));
    /** The categories that may name a payment and yet are between the processor and its customer. */
    private static final Pattern NOT_THE_PAYERS = Pattern
            .compile("fee|tax|network_cost|contribution|risk_reserved_funds"
                    + "|(payout|transfer|platform_earning|connect|financing|advance|anticipation|climate_order)(_\\w+)?");
    /** Only this form means the same to everyone. A spreadsheet may have made another of it. */
    private static final Pattern TIME = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)[ T](\\d\\d:\\d\\d:\\d\\d)(\\.\\d+)?Z?");
    private static final Pattern START_OF_TIME = Pattern.compile("\\d{0,4}|\\d{4}-[-\\d T:]*");
    private static final Pattern ROUNDED_BY_A_SPREADSHEET = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");
    /** Words such as "Grand total:", which no id is. */
    private static final Pattern LABEL = Pattern.compile("[^\\d_]+");
    private static final Pattern LONGEST_ID = Pattern.compile("[a-z]+_[0-9a-f]{48}");
    private static final int MAX_CATEGORIES = 100;
    private static final long MAX_AMOUNT = (1L << 53) - 1;

    /**
     * A row. Its payment is the ledger's id, or else empty; then the key names it, unless that is empty too.
     *
     * @param charge the id of the charge that it is about, or empty
     */
    record Line(Row row, String key, String charge) {}

    private final SpreadsheetCsv csv;
    private final Column category;
    private final Column payment;
    private final Column key;
    private final Column source;
    private final Column charge;
    private final Column ownRefund;
    private final Column currency;
    private final Column gross;
    private final Column fee;
    private final Column net;
    private final Column customerCurrency;
    private final Column customerAmount;
    private final Column id;
    private final Column created;
    private final int number;
    private final Map<String, Long> skipped = new TreeMap<>();

    /** @param number its place among the report's files */
    Report(Path file, int number) {
        this.number = number;
        csv = SpreadsheetCsv.open(file, CATEGORY, "currency", "gross", PAYMENT + "|" + KEY + "|source_id");
        id = csv.column("balance_transaction_id|id");
        created = csv.column("created_utc");
        category = csv.column(CATEGORY);
        payment = csv.column(PAYMENT);
        key = csv.column(KEY);
        source = csv.column("source_id");
        charge = csv.column("charge_id");
        ownRefund = csv.column("refund_metadata[payledger_refund]");
        currency = csv.column("currency");
        gross = csv.column("gross");
        fee = csv.column("fee");
        net = csv.column("net");
        customerCurrency = csv.column("customer_facing_currency");
        customerAmount = csv.column("customer_facing_amount");
    }

    /** The next row about a payment, or null at the end. */
    @Nullable
    Line next() {
        while (csv.next()) {
            String name = categoryName();
            Category known = CATEGORIES.get(name);
            if (known != null) return line(known, known.part == Part.CHARGE ? "" : subject(known.part));
            if (name.isEmpty()) {
                if (isTotalOrNote()) continue;
                throw csv.problem("the row names a payment or a source but has no category");
            }
            if (!NOT_THE_PAYERS.matcher(name).matches() && (!paymentId().isEmpty() || !csv.text(key).isEmpty())) {
                csv.requireEnded(category);
                return line(Category.OTHER, name);
            }
            skipped.merge(name, 1L, Long::sum);
            if (skipped.size() > MAX_CATEGORIES) throw csv.problem("the category column does not hold categories");
        }
        return null;
    }

    private String categoryName() {
        String name = csv.textSoFar(category).toLowerCase(Locale.ROOT).replace(' ', '_');
        if (csv.mayBeCut(category) && !code(currency).isEmpty()
                && CATEGORIES.keySet().stream().anyMatch(other -> other.startsWith(name) && !other.equals(name))) {
            csv.requireEnded(category);
        }
        return name;
    }

    private String paymentId() {
        String text = csv.textSoFar(payment).toLowerCase(Locale.ROOT);
        if (csv.mayBeCut(payment) && !LONGEST_ID.matcher(text).matches()) csv.requireEnded(payment);
        return text;
    }

    /** How many rows of each other category, such as fees and payouts, were passed over. */
    Map<String, Long> skipped() {
        return skipped;
    }

    /** Someone may have added such a row. It has no category and names nothing, though its label may be in any column. */
    private boolean isTotalOrNote() {
        List<String> names = Stream.of(payment, key, source).map(csv::textSoFar).filter(text -> !text.isEmpty())
                .toList();
        if (names.isEmpty()) return true;
        return csv.text(currency).isEmpty()
                && (csv.text(gross).isEmpty() || (names.size() == 1 && LABEL.matcher(names.getFirst()).matches()));
    }

    private Line line(Category kind, String subject) {
        String code = code(currency);
        long amount = required(gross, "gross", code);
        // The minus may have stood last.
        if (amount > 0 && kind.sign <= 0) csv.requireEnded(gross);
        Long kept = csv.unitsSoFar(fee, code, decimals(code));
        Long rest = csv.unitsSoFar(net, code, decimals(code));
        if (kept != null && rest != null && amount - kept != rest) {
            throw csv.problem("net is not gross minus fee; were the amounts edited, or rounded when saved?");
        }
        String original = code(customerCurrency);
        if (original.isEmpty()) csv.requireEnded(customerCurrency);
        String conversion = "";
        if (!original.isEmpty() && !original.equals(code)) {
            // Without its id, a row that is repeated could not be told from a second capture.
            conversion = csv.text(id).isEmpty() ? "-" : csv.text(id);
            amount = Long.signum(amount) * Math.abs(required(customerAmount, "customer_facing_amount", original));
            code = original;
        }
        String paid = paymentId();
        // The source of a release is a refund, which the ledger has only if it has mistaken it for one.
        String request = kind == Category.PARTIAL_CAPTURE_REVERSAL
                ? csv.text(source)
                : kind.part == Part.REFUND ? identifier(ownRefund) : "";
        Column origin = kind.part == Part.CHARGE && !csv.text(charge).isEmpty() ? charge : source;
        return new Line(
                new Row(paid, kind, subject, request, amount, code,
                        csv.text(origin), conversion, booked(), new Place(number, csv.line())),
                paid.isEmpty() ? identifier(key) : "",
                kind.part == Part.CHARGE ? csv.text(origin) : paid.isEmpty() ? csv.text(charge) : "");
    }

    private String subject(Part part) {
        String subject = identifier(part == Part.REFUND && csv.text(source).isEmpty() ? ownRefund : source);
        if (subject.isEmpty()) throw csv.problem("a refund or dispute needs its id in the column source_id");
        return subject;
    }

    private long booked() {
        Matcher time = TIME.matcher(csv.textSoFar(created));
        if (!time.matches()) {
            if (START_OF_TIME.matcher(csv.textSoFar(created)).matches()) csv.requireEnded(created);
            return 0;
        }
        try {
            return Clue.micros(Instant.parse(time.group(1) + "T" + time.group(2) + "Z"));
        } catch (DateTimeParseException _) {
            throw csv.problem("created_utc is not a time that exists");
        }
    }

    private String identifier(Column column) {
        String text = csv.text(column);
        if (ROUNDED_BY_A_SPREADSHEET.matcher(text).matches()) {
            throw csv.problem("a spreadsheet has turned an id or key into the number " + text
                    + "; import that column as text");
        }
        return text;
    }

    private String code(Column column) {
        return csv.textSoFar(column).toUpperCase(Locale.ROOT);
    }

    private long required(Column column, String name, String code) {
        Long units = csv.units(column, code, decimals(code));
        if (units == null) throw csv.problem(name + " is empty");
        if (units > MAX_AMOUNT || units < -MAX_AMOUNT) throw csv.problem(name + " is too large");
        return units;
    }

    private int decimals(String code) {
        try {
            return Money.decimals(code);
        } catch (CommandFailure e) {
            throw csv.problem(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void close() throws IOException {
        csv.close();
    }
}
