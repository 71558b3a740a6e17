package org.payledger.tools.accounts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.NewAccount;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.csv.SpreadsheetCsv;
import org.payledger.tools.csv.SpreadsheetCsv.Column;

/** Reads accounts from a CSV file, one row at a time. A row that is wrong or unclear is an error naming its line. */
final class AccountFile implements AutoCloseable {
    private static final String ID = "id|account|account_id";
    private static final String KIND = "kind|type";
    private static final Pattern VALID_ID = Pattern.compile("[A-Za-z0-9_.-]{1,128}");
    private static final Pattern HAS_CENTS = Pattern.compile(".*[.,](\\d{1,2}|\\d{4,})\\D*|.*\\p{Sc}.*");
    private static final Pattern THREE_DIGITS_LAST = Pattern.compile(".*[.,]\\d{3}\\D*");
    private static final Pattern ABOUT_MONEY = Pattern.compile("(?i).*(bal|open|credit|limit|amount).*");
    private static final long MAX_AMOUNT = (1L << 53) - 1;

    private final SpreadsheetCsv csv;
    private final boolean majorUnits;
    private final Column id;
    private final Column kind;
    private final Column currency;
    private final Column openingBalance;
    private final Column creditLimit;

    AccountFile(Path file, boolean majorUnits) {
        this.majorUnits = majorUnits;
        csv = SpreadsheetCsv.open(file, ID, KIND, "currency");
        id = csv.column(ID);
        kind = csv.column(KIND);
        currency = csv.column("currency");
        openingBalance = csv.column("opening_balance|balance");
        creditLimit = csv.column("credit_limit");
    }

    /** An account's definition never changes, so a misnamed column of amounts must not be taken for zeros. */
    void refuseMisnamedColumns() {
        if (openingBalance.present() && creditLimit.present()) return;
        for (String name : csv.namesExcept(id, kind, currency, openingBalance, creditLimit)) {
            if (ABOUT_MONEY.matcher(name).matches()) {
                throw csv
                        .problem("rename the column \"" + name + "\" to opening_balance or credit_limit, or remove it");
            }
        }
    }

    /** The next account, or null at the end. */
    @Nullable
    NewAccount next() {
        if (!csv.next()) return null;
        String name = csv.text(id);
        if (!VALID_ID.matcher(name).matches()) {
            throw csv.problem("the id \"" + name + "\" is not 1 to 128 of A-Z a-z 0-9 _ . -");
        }
        NewAccount.Kind type = switch (csv.text(kind).toLowerCase(Locale.ROOT)) {
            case "customer" -> NewAccount.Kind.CUSTOMER;
            case "merchant" -> NewAccount.Kind.MERCHANT;
            default -> throw csv.problem("the kind \"" + csv.text(kind) + "\" is neither customer nor merchant");
        };
        String code = csv.text(currency).toUpperCase(Locale.ROOT);
        int decimals;
        try {
            decimals = Money.decimals(code);
        } catch (CommandFailure e) {
            throw csv.problem(String.valueOf(e.getMessage()));
        }
        return new NewAccount(name, type, code, amount(openingBalance, decimals), amount(creditLimit, decimals));
    }

    long line() {
        return csv.line();
    }

    private long amount(Column column, int decimals) {
        String cell = csv.text(column);
        boolean minor = !majorUnits && decimals > 0;
        if (minor && HAS_CENTS.matcher(cell).matches()) throw looksMajor(cell);
        long amount = Objects.requireNonNullElse(csv.units(column, majorUnits ? decimals : 0), 0L);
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
