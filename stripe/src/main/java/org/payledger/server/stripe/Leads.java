package org.payledger.server.stripe;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;

/**
 * Where the events of an unlabelled charge and a notification that names it find each other, if neither the platform's file nor
 * a search would do. It is a row of the index under the charge's id alone, since a notification names no account. Its calls block.
 */
final class Leads {
    /** No account has this name. */
    static final String ACCOUNT = "?";

    private static final Codec<Stored> CODEC = Codec.of(Stored.class);
    /** One id belongs to one account, which an organization's events may name in several ways. */
    private static final int MAX_ACCOUNTS = 8;

    /**
     * @param accounts the connected accounts whose files of the charge have something waiting
     * @param name what the latest notification calls the charge's payment, which may not have taken it yet
     * @param time that notification's, in ledger time
     */
    record Stored(List<String> accounts, @Nullable PaymentName name, long time) {}

    private final ChargeFiles.IndexRow row;

    Leads(ChargeFiles.IndexRow row) {
        this.row = row;
    }

    Stored get() {
        return row.value().length == 0 ? new Stored(List.of(), null, 0) : CODEC.decode(row.value());
    }

    /** Returns false if another node has changed the row since it was read. */
    boolean addAccount(String account) {
        return change(leads -> new Stored(
                Stream.concat(leads.accounts.stream(), Stream.of(account)).distinct().limit(MAX_ACCOUNTS).toList(),
                leads.name, leads.time));
    }

    /** Returns as {@link #addAccount} does. */
    boolean setName(PaymentName name, long time) {
        return change(leads -> new Stored(leads.accounts, name, time));
    }

    private boolean change(UnaryOperator<Stored> change) {
        Stored next = change.apply(get());
        return next.equals(get()) || row.set(CODEC.encode(next));
    }
}
