package org.payledger.tools.reconcile;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.csv.SpreadsheetCsv;
import org.payledger.tools.csv.SpreadsheetCsv.Column;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Row;

/** A settlement report, the simulated processor's or Stripe's. Its dates are never read, so their format is free. */
final class Report implements AutoCloseable {
    private static final String CATEGORY = "reporting_category|category";
    private static final String PAYMENT = "payment_metadata[payledger_payment]|payment";
    private static final String KEY = "payment_metadata[payledger_key]|payment_key";
    private static final Map<String, Part> PARTS = Map.of("charge", Part.CHARGE, "charge_failure", Part.CHARGE,
            "partial_capture_reversal", Part.CHARGE, "refund", Part.REFUND, "refund_failure", Part.REFUND, "dispute",
            Part.DISPUTE, "dispute_reversal", Part.DISPUTE);
    private static final Pattern ROUNDED_BY_A_SPREADSHEET = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");
    private static final int MAX_CATEGORIES = 100;
    private static final long MAX_AMOUNT = (1L << 53) - 1;

    /** A row. Its payment is the ledger's id, or else empty; then the key names it, unless that is empty too. */
    record Line(Row row, String key) {}

    private final SpreadsheetCsv csv;
    private final Column category;
    private final Column payment;
    private final Column key;
    private final Column source;
    private final Column ownRefund;
    private final Column currency;
    private final Column gross;
    private final Column fee;
    private final Column net;
    private final Column customerCurrency;
    private final Column customerAmount;
    private final Map<String, Long> skipped = new TreeMap<>();

    Report(Path file) {
        csv = SpreadsheetCsv.open(file, CATEGORY, "currency", "gross", PAYMENT + "|" + KEY);
        category = csv.column(CATEGORY);
        payment = csv.column(PAYMENT);
        key = csv.column(KEY);
        source = csv.column("source_id");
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
            String name = csv.text(category).toLowerCase(Locale.ROOT).replace(' ', '_');
            Part part = PARTS.get(name);
            if (part != null) return line(part);
            if (name.isEmpty()) {
                // Totals and notes that someone added have no category, and no payment either.
                if (csv.text(currency).isEmpty() || (csv.text(payment).isEmpty() && csv.text(key).isEmpty())) continue;
                throw csv.problem("the row names a payment but has no category");
            }
            skipped.merge(name, 1L, Long::sum);
            if (skipped.size() > MAX_CATEGORIES) throw csv.problem("the category column does not hold categories");
        }
        return null;
    }

    /** How many rows of each other category, such as fees and payouts, were passed over. */
    Map<String, Long> skipped() {
        return skipped;
    }

    private Line line(Part part) {
        String code = code(currency);
        long amount = required(gross, "gross", code);
        Long kept = csv.units(fee, decimals(code));
        Long rest = csv.units(net, decimals(code));
        if (kept != null && rest != null && amount - kept != rest) {
            throw csv.problem("net is not gross minus fee; were the amounts edited, or rounded when saved?");
        }
        String original = code(customerCurrency);
        if (!original.isEmpty() && !original.equals(code)) {
            amount = Long.signum(amount) * Math.abs(required(customerAmount, "customer_facing_amount", original));
            code = original;
        }
        String id = csv.text(payment).toLowerCase(Locale.ROOT);
        return new Line(new Row(id, part, part == Part.CHARGE ? "" : subject(part), amount, code, csv.line()),
                id.isEmpty() ? identifier(key) : "");
    }

    private String subject(Part part) {
        String subject = identifier(part == Part.REFUND && !csv.text(ownRefund).isEmpty() ? ownRefund : source);
        if (subject.isEmpty()) throw csv.problem("a refund or dispute needs its id in the column source_id");
        return subject;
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
        return csv.text(column).toUpperCase(Locale.ROOT);
    }

    private long required(Column column, String name, String code) {
        Long units = csv.units(column, decimals(code));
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
