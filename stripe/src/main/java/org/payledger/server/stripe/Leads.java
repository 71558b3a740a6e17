package org.payledger.server.stripe;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Where the events of a charge and the notifications that name it find each other. A notification writes here and then reads the
 * charge's file, and an event writes the file and then reads here, so one always sees the other. It is a row of the index under
 * the charge's id alone, since a notification names no account. Its calls block.
 */
final class Leads {
    /** No account has this name. */
    static final String ACCOUNT = "?";

    private static final Codec<Stored> CODEC = Codec.of(Stored.class);
    /** One id belongs to one account, which an organization's events may name in several ways. */
    private static final int MAX_ACCOUNTS = 8;

    /**
     * @param accounts the connected accounts that have a file of the charge. Before cluster version 9, only those whose files
     *        lacked a payment or kept a loss from it
     * @param name that of the latest notification to be {@linkplain ChargeClaim granted} the charge
     * @param time when it was, in ledger time
     */
    record Stored(List<String> accounts, @Nullable PaymentName name, long time) {}

    private final BackgroundGateway ledger;
    private final ChargeFiles.IndexRow row;

    Leads(BackgroundGateway ledger, ChargeFiles.IndexRow row) {
        this.ledger = ledger;
        this.row = row;
    }

    List<String> accounts() {
        return stored().accounts;
    }

    /** The own account's file of the charge, and then those of its {@link #accounts}. */
    List<OpenFile> openFiles(ChargeFiles files, String charge) {
        return Stream.concat(Stream.of(""), accounts().stream()).map(account -> files.open(ledger, account, charge))
                .toList();
    }

    boolean mayHaveGoneBack() {
        return row.mayHaveGoneBack();
    }

    Optional<PaymentName> name() {
        return Optional.ofNullable(hasExpired() ? null : stored().name);
    }

    /** Whether its name is a key that may have been used again since. */
    boolean hasExpired() {
        Stored leads = stored();
        return leads.name != null && leads.name.byKey()
                && leads.time < Naming.now(ledger) - ledger.gateway().rules().retentionMicros();
    }

    /** Returns false if another node has changed the row since it was read. */
    boolean addAccount(String account) {
        Stored leads = stored();
        return leads.accounts.contains(account) || leads.accounts.size() == MAX_ACCOUNTS
                || set(new Stored(Stream.concat(leads.accounts.stream(), Stream.of(account)).toList(), leads.name,
                        leads.time));
    }

    /** Returns as {@link #addAccount} does. */
    boolean setName(PaymentName name) {
        return name().equals(Optional.of(name)) || set(new Stored(accounts(), name, Naming.now(ledger)));
    }

    private Stored stored() {
        return row.value().length == 0 ? new Stored(List.of(), null, 0) : CODEC.decode(row.value());
    }

    private boolean set(Stored next) {
        return row.set(CODEC.encode(next));
    }
}
