package org.payledger.server.stripe;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Where the events of a charge and the notifications that name it find each other. A notification writes here and then reads the
 * charge's file, and an event writes the file and then reads here, so one always sees the other. It is a row of the index under
 * the charge's id alone, since a notification names no account. Its calls block.
 */
final class Leads {
    /** No account has this name. */
    static final String ACCOUNT = "?";
    static final int MAX_NAMES = 16;

    private static final Codec<Stored> CODEC = Codec.of(Stored.class);
    /** One id belongs to one account, which an organization's events may name in several ways. */
    private static final int MAX_ACCOUNTS = 8;

    /**
     * What a notification calls the charge's payment, which may not have taken it yet.
     *
     * @param time the first such notification's, in ledger time
     */
    record Lead(PaymentName name, long time) {}

    /**
     * @param accounts the connected accounts whose files of the charge lack a payment, or keep a loss from it
     * @param name with {@code time}, the newest {@link Lead}
     * @param earlier the others, the newest first
     */
    record Stored(List<String> accounts, @Nullable PaymentName name, long time,
            @Since(9) @Nullable List<Lead> earlier) {}

    private final BackgroundGateway ledger;
    private final ChargeFiles.IndexRow row;

    Leads(BackgroundGateway ledger, ChargeFiles.IndexRow row) {
        this.ledger = ledger;
        this.row = row;
    }

    List<String> accounts() {
        return stored().accounts;
    }

    /** The newest first. */
    List<PaymentName> names() {
        return live().stream().map(Lead::name).toList();
    }

    /** Returns false if another node has changed the row since it was read. */
    boolean addAccount(String account) {
        Stored leads = stored();
        return leads.accounts.contains(account) || leads.accounts.size() == MAX_ACCOUNTS
                || set(new Stored(Stream.concat(leads.accounts.stream(), Stream.of(account)).toList(), leads.name,
                        leads.time, leads.earlier));
    }

    /** Returns as {@link #addAccount} does. */
    boolean addName(PaymentName name) {
        List<Lead> earlier = live();
        if (earlier.stream().map(Lead::name).anyMatch(name::equals)) return true;
        boolean keeps = !earlier.isEmpty() && ledger.gateway().clusterVersion() >= Gateway.VERSION_9;
        return set(new Stored(accounts(), name, Naming.now(ledger),
                keeps ? earlier.stream().limit(MAX_NAMES - 1).toList() : null));
    }

    /** A key may be used again once it has expired. */
    private List<Lead> live() {
        Stored leads = stored();
        if (leads.name == null) return List.of();
        long oldest = Naming.now(ledger) - ledger.gateway().rules().retentionMicros();
        return Stream
                .concat(Stream.of(new Lead(leads.name, leads.time)),
                        Objects.requireNonNullElse(leads.earlier, List.<Lead>of()).stream())
                .filter(lead -> !lead.name.byKey() || lead.time >= oldest).toList();
    }

    private Stored stored() {
        return row.value().length == 0 ? new Stored(List.of(), null, 0, null) : CODEC.decode(row.value());
    }

    private boolean set(Stored next) {
        return row.set(CODEC.encode(next));
    }
}
