package org.payledger.tools.accounts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.payledger.client.model.NewAccount;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.csv.Conventions;
import org.payledger.tools.csv.SpreadsheetCsv;
import org.payledger.tools.csv.SpreadsheetCsv.Column;

/** Reads accounts from a CSV file, one row at a time. A row that is wrong or unclear is an error naming its line. */
final class AccountFile implements AutoCloseable {
    private static final String ID = "id|account|account_id";
    private static final String KIND = "kind|type";
    private static final Pattern KINDS = Pattern.compile("(?i)customer|merchant|internal");
    private static final Pattern VALID_ID = Pattern.compile("(?!\\.\\.?$)[A-Za-z0-9_.-]{1,128}");
    private static final long MAX_AMOUNT = (1L << 53) - 1;

    /**
     * A file, and how to read it.
     *
     * @param ignoredColumns the names of columns that hold no part of an account's definition
     */
    record Source(Path file, boolean majorUnits, List<String> ignoredColumns) {}

    private final Path file;
    private final SpreadsheetCsv csv;
    private final long headerLine;
    private final boolean majorUnits;
    private final Column id;
    private final Column kind;
    private final Column currency;
    private final Column openingBalance;
    private final Column creditLimit;
    private final Column allowNegative;
    /** The columns that are neither read nor ignored. Even the name of an empty one may say what the amounts mean. */
    private final List<Column> unread = new ArrayList<>();
    /** Those with no name either. Each becomes unread at its first cell that is not empty. */
    private final List<Column> blank = new ArrayList<>();

    AccountFile(Source source, Conventions conventions) {
        majorUnits = source.majorUnits;
        file = source.file;
        csv = SpreadsheetCsv.open(file, conventions, ID, KIND, "currency");
        headerLine = csv.line();
        id = csv.column(ID);
        kind = csv.column(KIND);
        csv.refuseAboveHeader(kind, KINDS);
        currency = csv.column("currency");
        openingBalance = csv.column("opening_balance|balance");
        creditLimit = csv.column("credit_limit");
        allowNegative = csv.column("allow_negative");
        Column[] read = {id, kind, currency, openingBalance, creditLimit, allowNegative};
        Predicate<Column> ignored = column -> source.ignoredColumns.stream().anyMatch(column::isNamed);
        Stream.of(read).filter(Column::present).filter(ignored).findFirst().ifPresent(column -> {
            throw aboutHeader("the column \"" + column.name() + "\" cannot be ignored; remove or rename it");
        });
        csv.columnsExcept(read).stream().filter(ignored.negate())
                .forEach(column -> (column.hasName() ? unread : blank).add(column));
    }

    /** An account's definition never changes, so no part of one may be lost to a column's name. */
    List<CommandFailure> unreadColumns() {
        return unread.stream().map(column -> aboutHeader("the column \"" + column.name()
                + "\" would not be read. Make it the only one named id, kind, currency, opening_balance, credit_limit or"
                + " allow_negative. If it is none of those, remove it or give --ignore-column '"
                + column.name().replaceAll("\\s+", " ").replace("'", "'\\''") + "'")).toList();
    }

    private CommandFailure aboutHeader(String message) {
        return new CommandFailure(file + ", line " + headerLine + ": " + message);
    }

    /** Moves to the next row, and returns false at the end. */
    boolean next() {
        if (!csv.next()) return false;
        blank.removeIf(column -> (!csv.textSoFar(column).isEmpty() || csv.mayBeCut(column))
                && unread.add(column));
        return true;
    }

    String id() {
        return csv.text(id);
    }

    NewAccount account() {
        String name = id();
        if (!VALID_ID.matcher(name).matches()) {
            throw csv.problem("the id \"" + name + "\" is not 1 to 128 of A-Z a-z 0-9 _ . -, other than . and ..");
        }
        // No kind or currency is the start of another.
        NewAccount.Kind type = switch (csv.textSoFar(kind).toLowerCase(Locale.ROOT)) {
            case "customer" -> NewAccount.Kind.CUSTOMER;
            case "merchant" -> NewAccount.Kind.MERCHANT;
            case "internal" -> NewAccount.Kind.INTERNAL;
            default ->
                throw csv.problem("the kind \"" + csv.textSoFar(kind) + "\" is not customer, merchant or internal");
        };
        String code = csv.textSoFar(currency).toUpperCase(Locale.ROOT);
        int decimals;
        try {
            decimals = Money.decimals(code);
        } catch (CommandFailure e) {
            throw csv.problem(String.valueOf(e.getMessage()));
        }
        return new NewAccount(name, type, code, amount(openingBalance, code, decimals),
                amount(creditLimit, code, decimals), mayGoNegative(type) ? true : null);
    }

    private boolean mayGoNegative(NewAccount.Kind type) {
        if (csv.textSoFar(allowNegative).isEmpty()) csv.requireEnded(allowNegative);
        boolean allowed = switch (csv.textSoFar(allowNegative).toLowerCase(Locale.ROOT)) {
            case "true", "yes", "1" -> true;
            case "false", "no", "0", "" -> false;
            default -> throw csv.problem(csv.quote(allowNegative) + " is not true, false or empty");
        };
        if (allowed && type != NewAccount.Kind.INTERNAL)
            throw csv.problem(csv.quote(allowNegative) + " is only for an internal account");
        return allowed;
    }

    long line() {
        return csv.line();
    }

    CommandFailure problem(String message) {
        return csv.problem(message);
    }

    private long amount(Column column, String code, int decimals) {
        if (!majorUnits && decimals > 0 && csv.showsMajorUnits(column, code)) {
            throw csv.problem(csv.quote(column)
                    + " looks like major units. Write minor units (1250 for 12.50) with no currency sign in or above them, or give --major-units");
        }
        long amount = Objects.requireNonNullElse(csv.units(column, code, majorUnits ? decimals : 0), 0L);
        if (amount < 0 || amount > MAX_AMOUNT)
            throw csv.problem(csv.quote(column) + " is not between 0 and " + MAX_AMOUNT + " minor units");
        return amount;
    }

    @Override
    public void close() throws IOException {
        csv.close();
    }
}
