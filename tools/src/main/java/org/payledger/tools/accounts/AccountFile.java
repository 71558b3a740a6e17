package org.payledger.tools.accounts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.payledger.client.model.NewAccount;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.csv.SpreadsheetCsv;
import org.payledger.tools.csv.SpreadsheetCsv.Column;

/** Reads accounts from a CSV file, one row at a time. A row that is wrong or unclear is an error naming its line. */
final class AccountFile implements AutoCloseable {
    private static final String ID = "id|account|account_id";
    private static final String KIND = "kind|type";
    private static final Pattern KINDS = Pattern.compile("(?i)customer|merchant|internal");
    private static final Pattern VALID_ID = Pattern.compile("(?!\\.\\.?$)[A-Za-z0-9_.-]{1,128}");
    private static final Pattern HAS_CENTS = Pattern.compile(".*[.,](\\d{1,2}|\\d{4,})\\D*|.*\\p{Sc}.*");
    private static final Pattern THREE_DIGITS_LAST = Pattern.compile(".*[.,]\\d{3}\\D*");
    private static final Pattern ABOUT_MONEY = Pattern.compile("(?i).*(bal|open|credit|limit|amount).*");
    private static final Pattern LIKE_AN_AMOUNT = Pattern.compile(
            "([A-Za-z]{3})?[^\\p{L}\\d]{0,4}\\d[\\d.,'\u2019\\p{Zs}]{0,40}([eE][-+]?\\d+)?[^\\p{L}\\d]{0,4}([A-Za-z]{3})?");
    private static final long MAX_AMOUNT = (1L << 53) - 1;

    private final Path file;
    private final SpreadsheetCsv csv;
    private final long headerLine;
    private final boolean majorUnits;
    private final Column id;
    private final Column kind;
    private final Column currency;
    private final Column openingBalance;
    private final Column creditLimit;
    /** Columns that might be meant as an amount that the file lacks. Those that look it move to the suspects. */
    private final List<Column> unread = new ArrayList<>();
    private final List<Column> suspects = new ArrayList<>();

    AccountFile(Path file, boolean majorUnits) {
        this.majorUnits = majorUnits;
        csv = SpreadsheetCsv.open(file, ID, KIND, "currency");
        this.file = file;
        headerLine = csv.line();
        id = csv.column(ID);
        kind = csv.column(KIND);
        csv.refuseAboveHeader(kind, KINDS);
        currency = csv.column("currency");
        openingBalance = csv.column("opening_balance|balance");
        creditLimit = csv.column("credit_limit");
        if (!openingBalance.present() || !creditLimit.present()) {
            unread.addAll(csv.columnsExcept(id, kind, currency, openingBalance, creditLimit));
            suspect(column -> ABOUT_MONEY.matcher(column.name()).matches());
        }
    }

    private void suspect(Predicate<Column> test) {
        unread.removeIf(column -> test.test(column) && suspects.add(column));
    }

    /** An account's definition never changes, so a misnamed column of amounts must not be taken for zeros. */
    Optional<CommandFailure> unreadAmounts() {
        if (suspects.isEmpty()) return Optional.empty();
        return Optional.of(new CommandFailure(file + ", line " + headerLine + ": rename the column "
                + suspects.stream().map(column -> '"' + column.name() + '"').collect(Collectors.joining(" and "))
                + " to opening_balance or credit_limit. If that is not what it holds, remove it, or add both of those"));
    }

    /** Moves to the next row, and returns false at the end. */
    boolean next() {
        if (!csv.next()) return false;
        suspect(column -> LIKE_AN_AMOUNT.matcher(csv.textSoFar(column)).matches());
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
                amount(creditLimit, code, decimals));
    }

    long line() {
        return csv.line();
    }

    CommandFailure problem(String message) {
        return csv.problem(message);
    }

    private long amount(Column column, String code, int decimals) {
        String cell = csv.textSoFar(column);
        boolean minor = !majorUnits && decimals > 0;
        if (minor && HAS_CENTS.matcher(csv.amountText(column, code)).matches()) throw looksMajor(cell);
        long amount = Objects.requireNonNullElse(csv.units(column, code, majorUnits ? decimals : 0), 0L);
        if ((minor || decimals == 0) && amount > 0 && THREE_DIGITS_LAST.matcher(cell).matches()
                && !cell.replaceAll("^[^1-9]*|\\D", "").equals("" + amount)) {
            // The last three digits were read as decimals, which a whole number has no use for.
            if (minor) throw looksMajor(cell);
            throw csv.problem("\"" + cell + "\" could have a decimal mark or a thousands separator; write neither");
        }
        if (amount < 0 || amount > MAX_AMOUNT) {
            throw csv.problem("\"" + cell + "\" is not between 0 and " + MAX_AMOUNT + " minor units");
        }
        return amount;
    }

    private CommandFailure looksMajor(String cell) {
        return csv.problem(
                "\"" + cell + "\" looks like major units. Write minor units (1250 for 12.50), or give --major-units");
    }

    @Override
    public void close() throws IOException {
        csv.close();
    }
}
