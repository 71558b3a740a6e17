package org.payledger.ledger.model;

import org.jspecify.annotations.Nullable;

/** The names of built-in accounts. No other account's id contains a colon. */
public final class Accounts {
    private static final String FEES = "fees:";
    private static final String FUNDING = "funding:";
    private static final String DISPUTES = "disputes:";
    private static final String OWED = "owed:";
    private static final String PROCESSOR = "processor:";
    private static final int LONGEST_PROCESSOR_NAME = 32;

    private Accounts() {}

    public static String fees(String currency) {
        return FEES + currency;
    }

    public static String funding(String currency) {
        return FUNDING + currency;
    }

    public static String disputes(String currency) {
        return DISPUTES + currency;
    }

    public static String owed(String account) {
        return OWED + account;
    }

    public static String processor(String name, String currency) {
        return PROCESSOR + name + ":" + currency;
    }

    public static boolean isProcessorName(String name) {
        for (int i = 0; i < name.length(); i++) {
            char c = name.charAt(i);
            if ((c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '_' && c != '-') return false;
        }
        return !name.isEmpty() && name.length() <= LONGEST_PROCESSOR_NAME;
    }

    public static boolean isProcessor(String account) {
        return account.startsWith(PROCESSOR);
    }

    public static boolean isFunding(String account) {
        return account.startsWith(FUNDING);
    }

    public static boolean isFees(String account) {
        return account.startsWith(FEES);
    }

    /** Whether the account stands for money outside the ledger, so that any shard may debit it without rights. */
    public static boolean isSource(String account) {
        return isFunding(account) || isProcessor(account);
    }

    public static boolean isOwed(String account) {
        return account.startsWith(OWED);
    }

    /** Whether only the ledger itself may post to the account. */
    public static boolean isInternal(String account) {
        return isOwed(account) || account.startsWith(DISPUTES);
    }

    /** {@code x} for {@code owed:x}; otherwise the account itself. */
    public static String debtorOf(String account) {
        return isOwed(account) ? account.substring(OWED.length()) : account;
    }

    /** The definition of a fees, funding, disputes or processor account. The caller has checked that its currency exists. */
    public static @Nullable AccountDefinition builtIn(String account) {
        if (isProcessor(account)) {
            int end = account.lastIndexOf(':');
            return end >= PROCESSOR.length() && isProcessorName(account.substring(PROCESSOR.length(), end))
                    ? new AccountDefinition(account, AccountKind.PROCESSOR, account.substring(end + 1), 0, 0)
                    : null;
        }
        int currencyAt = account.indexOf(':') + 1;
        AccountKind kind = switch (account.substring(0, currencyAt)) {
            case FEES -> AccountKind.FEES;
            case FUNDING -> AccountKind.FUNDING;
            case DISPUTES -> AccountKind.DISPUTES;
            default -> null;
        };
        return kind == null ? null : new AccountDefinition(account, kind, account.substring(currencyAt), 0, 0);
    }
}
