package org.payledger.server.stripe;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Register;
import org.payledger.server.healing.EventList.Window;
import org.payledger.server.registers.SharedEdits;
import org.payledger.server.routing.BackgroundGateway;

/**
 * The connected accounts that healing reads, in a replicated register: those that the operator lists, and those whose
 * charges have named a payment. Any thread may use it, and its calls block.
 */
final class ConnectedAccounts {
    /** Each takes a request for each window, so more would use up Stripe's rate limit. */
    static final int MAX_UNLISTED = 1_000;

    private static final long UNSET = Long.MAX_VALUE;
    private static final String REGISTER = "stripe/accounts";
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);
    /** An account may have been dropped meanwhile, or lost with a forced quorum. */
    private static final Duration RECHECK = Duration.ofHours(1);
    /** An account is dropped only once no node can still believe that it is enrolled. */
    private static final Duration PATIENCE = RECHECK.multipliedBy(2);

    /**
     * Times are epoch seconds, or {@link #UNSET}.
     *
     * @param joined the window that has this second also reads all that the account has missed
     * @param refused when its present lapse began: by the clock, or for a listed account the end of its first window
     */
    private record Account(String id, long joined, long refused) {
        Account(String id) {
            this(id, UNSET, UNSET);
        }
    }

    private record Stored(long start, List<Account> accounts) {
        static Stored in(Register register) {
            return register.version() == 0 ? new Roster().stored() : CODEC.decode(register.value());
        }

        Roster roster() {
            Roster roster = new Roster();
            roster.start = start;
            accounts.forEach(account -> roster.accounts.put(account.id, account));
            return roster;
        }
    }

    private static final class Roster {
        final NavigableMap<String, Account> accounts = new TreeMap<>();
        /** Where healing began. */
        long start = UNSET;

        Stored stored() {
            return new Stored(start, List.copyOf(accounts.values()));
        }
    }

    private final Set<String> listed;
    private final InstantSource clock;
    private final Map<String, Instant> enrolled = new ConcurrentHashMap<>();
    /** As healing last read or wrote it. It is never changed afterwards. */
    private volatile Roster known = new Roster();

    ConnectedAccounts(Set<String> listed, InstantSource clock) {
        this.listed = listed;
        this.clock = clock;
    }

    boolean isListed(String account) {
        return listed.contains(account);
    }

    NavigableMap<String, ?> byId() {
        return Collections.unmodifiableNavigableMap(known.accounts);
    }

    /** The accounts that are read, by the register as it is now. */
    Set<String> reload(BackgroundGateway ledger) {
        Set<String> ids = new HashSet<>(listed);
        ids.addAll(change(ledger, _ -> {}).accounts.keySet());
        return ids;
    }

    /** Has an account healed from now on, or else lists that it is not. */
    void enrol(BackgroundGateway ledger, String account) {
        Instant last = enrolled.get(account);
        Instant now = clock.instant();
        if (isListed(account) || (last != null && Duration.between(last, now).abs().compareTo(RECHECK) < 0)) return;
        try {
            Roster after = change(ledger, roster -> {
                if (roster.accounts.keySet().stream().filter(id -> !isListed(id)).count() < MAX_UNLISTED) {
                    roster.accounts.putIfAbsent(account, new Account(account));
                }
                roster.accounts.computeIfPresent(account, (id, old) -> old.refused == UNSET ? old : new Account(id));
            });
            if (!after.accounts.containsKey(account)) {
                listGap(ledger, account, "healing does not read its events, since it reads too many other accounts;"
                        + " add it to connected_accounts, or reconcile its report for as long as it is used");
            }
        } catch (CompletionException e) {
            if (last == null) throw e;
        }
        enrolled.put(account, now);
    }

    static void listGap(BackgroundGateway ledger, String account, String detail) {
        ledger.call(gateway -> gateway.flag(Case.Kind.HEALING_GAP, "account " + account, detail)).join();
    }

    /** Call it before a window is read. One that has every event takes in the accounts that are new. */
    void begin(BackgroundGateway ledger, Window window) {
        changeAndKeep(ledger, roster -> {
            listed.forEach(id -> roster.accounts.putIfAbsent(id, new Account(id)));
            if (window.undeliveredOnly()) return;
            roster.start = Math.min(roster.start, window.from());
            roster.accounts.replaceAll(
                    (id, account) -> account.joined == UNSET
                            ? new Account(id, window.from(), account.refused)
                            : account);
        });
    }

    /**
     * What to read of an account in place of a window. Other windows may be under way without a new account, so its
     * first has no end.
     */
    Window windowOf(String id, Window window) {
        Roster roster = known;
        Account account = roster.accounts.get(id);
        boolean joins = account != null && !window.undeliveredOnly() && window.from() <= account.joined
                && account.joined < window.to();
        return joins ? new Window(roster.start, Window.NO_END, false) : window;
    }

    /** Notes that Stripe has refused a window of an account. Returns when its lapse began. */
    long noteRefusal(BackgroundGateway ledger, String id, Window window) {
        long start = isListed(id) ? window.to() : clock.instant().getEpochSecond();
        Account account = changeAndKeep(ledger, roster -> roster.accounts.computeIfPresent(id,
                (_, old) -> old.refused == UNSET ? new Account(id, old.joined, start) : old)).accounts.get(id);
        return account == null ? start : account.refused;
    }

    /** An account that can be read again joins anew, so that its lapse is healed too. */
    void noteAnswer(BackgroundGateway ledger, String id) {
        Account account = known.accounts.get(id);
        if (account != null && account.refused != UNSET) {
            changeAndKeep(ledger, roster -> roster.accounts.replace(id, new Account(id)));
        }
    }

    /** Gives up a lapse that has lasted, unless it has been ended meanwhile. That is listed first. */
    void dropIfLongRefused(BackgroundGateway ledger, String id, long since) {
        Instant start = Instant.ofEpochSecond(since);
        if (start.plus(PATIENCE).isAfter(clock.instant())) return;
        listGap(ledger, id, "healing has been refused its events since " + start
                + ", and reads none until another is delivered; reconcile its report");
        changeAndKeep(ledger,
                roster -> roster.accounts.computeIfPresent(id, (_, old) -> old.refused == since ? null : old));
    }

    private synchronized Roster changeAndKeep(BackgroundGateway ledger, Consumer<Roster> change) {
        known = change(ledger, change);
        return known;
    }

    private static Roster change(BackgroundGateway ledger, Consumer<Roster> change) {
        var edits = new SharedEdits<>(ledger.thread(), ledger.gateway(), REGISTER, Stored::in, CODEC::encode);
        return Stored.in(edits.apply(0, before -> {
            Roster roster = before.roster();
            change.accept(roster);
            return roster.stored();
        }).join()).roster();
    }
}
