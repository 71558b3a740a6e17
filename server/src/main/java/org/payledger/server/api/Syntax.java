package org.payledger.server.api;

import java.util.ArrayList;
import java.util.List;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Metadata;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Problem;

/** The forms of the API's values. */
public final class Syntax {
    static final String CURRENCY_RULE = "must be an ISO 4217 code in upper case, such as USD";
    private static final int ACCOUNT_ID_CHARACTERS = 128;
    private static final int KEY_CHARACTERS = 255;
    private static final int LABELS = 20;
    private static final int LABEL_NAME_CHARACTERS = 64;
    private static final int LABEL_VALUE_CHARACTERS = 500;
    static final String ACCOUNT_ID_RULE = "must be 1 to " + ACCOUNT_ID_CHARACTERS + " of A-Z a-z 0-9 _ . -";
    private static final String KEY_RULE = "must be 1 to " + KEY_CHARACTERS + " printable ASCII characters";
    /** By character. Branches for letters and digits would be guessed wrong all through a UUID. */
    private static final boolean[] IN_ACCOUNT_ID = new boolean[128];

    static {
        for (char c = 0; c < IN_ACCOUNT_ID.length; c++) {
            IN_ACCOUNT_ID[c] = Character.isLetterOrDigit(c) || c == '_' || c == '.' || c == '-';
        }
    }

    private Syntax() {}

    static long amount(Fields fields, String name, long least) {
        return fields.integer(name, least, Checks.MAX_AMOUNT);
    }

    /** {@link Precedents} decides whether a code that is not listed may be used. */
    static String currency(Fields fields) {
        String currency = fields.string("currency");
        if (!Currencies.isCode(currency)) throw fields.invalid("currency", CURRENCY_RULE);
        return currency;
    }

    /** The id of an account that a caller may create. */
    static String newAccount(Fields fields, String name) {
        String id = fields.string(name);
        if (!isPlainAccount(id)) throw fields.invalid(name, ACCOUNT_ID_RULE);
        return id;
    }

    /** The id of any account, built-in ones too. */
    static String account(Fields fields, String name) {
        String id = fields.string(name);
        if (!isAccount(id)) throw fields.invalid(name, ACCOUNT_ID_RULE + ", or a built-in account such as fees:USD");
        return id;
    }

    /** A payment's customer or merchant. The ledger judges its kind, but most debt accounts are not stored. */
    static String party(Fields fields, String name) {
        String id = account(fields, name);
        if (Accounts.isOwed(id)) throw fields.invalid(name, "may not be an owed: account");
        return id;
    }

    static boolean isAccount(String id) {
        String debtor = Accounts.debtorOf(id);
        if (isPlainAccount(debtor)) return true;
        AccountDefinition builtIn = Accounts.builtIn(debtor);
        return builtIn != null && Currencies.isCode(builtIn.currency());
    }

    private static boolean isPlainAccount(String id) {
        for (int i = 0; i < id.length(); i++) {
            char c = id.charAt(i);
            if (c >= IN_ACCOUNT_ID.length || !IN_ACCOUNT_ID[c]) return false;
        }
        return !id.isEmpty() && id.length() <= ACCOUNT_ID_CHARACTERS;
    }

    /** Whether the text could be an idempotency key, or the id of a refund, a dispute or an event. */
    public static boolean isKey(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < ' ' || text.charAt(i) > '~') return false;
        }
        return !text.isEmpty() && text.length() <= KEY_CHARACTERS;
    }

    static String key(Fields fields, String name) {
        String key = fields.string(name);
        if (!isKey(key)) throw fields.invalid(name, KEY_RULE);
        return key;
    }

    static String key(String key, String source) {
        if (!isKey(key)) throw Problem.invalid(source + " " + KEY_RULE);
        return key;
    }

    /** A body's {@code metadata} and {@code reference}. */
    static Metadata metadata(Fields fields) {
        Metadata labels = labels(fields);
        return fields.has("reference") ? new Metadata(labels.labels(), key(fields, "reference")) : labels;
    }

    private static Metadata labels(Fields fields) {
        if (!fields.has("metadata")) return Metadata.NONE;
        Fields labels = fields.object("metadata").within("metadata");
        List<String> names = labels.names();
        if (names.size() > LABELS) throw fields.invalid("metadata", "may have at most " + LABELS + " fields");
        List<Metadata.Label> checked = new ArrayList<>(names.size());
        for (String name : names) {
            if (names.indexOf(name) != checked.size()) throw labels.invalid(name, "is repeated");
            if (!isText(name, 1, LABEL_NAME_CHARACTERS)) {
                throw labels.invalid(name, "must have a name of 1 to " + LABEL_NAME_CHARACTERS + " characters");
            }
            checked.add(new Metadata.Label(name, text(labels, name, 0, LABEL_VALUE_CHARACTERS)));
        }
        return new Metadata(checked);
    }

    static String text(Fields fields, String name, int least, int most) {
        String text = fields.string(name);
        if (!isText(text, least, most)) {
            throw fields.invalid(name, "must be " + least + " to " + most + " characters of valid Unicode");
        }
        return text;
    }

    /** Refuses lone surrogates, which UTF-8 cannot store: two different texts would become the same. */
    private static boolean isText(String text, int least, int most) {
        int characters = 0;
        for (int i = 0; i < text.length(); characters++) {
            int c = text.codePointAt(i);
            if (c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE) return false;
            i += Character.charCount(c);
        }
        return characters >= least && characters <= most;
    }
}
