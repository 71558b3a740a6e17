package org.payledger.server.stripe;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Problem;
import org.payledger.server.routing.BackgroundGateway;

/**
 * The events of all {@link ConnectedAccounts}. Each has its own list, and a window is read from one after another. A
 * cursor is an account's id, a space, and the last id that was read of it, if any.
 */
final class ConnectedEventList extends StripeEventList {
    private final ConnectedAccounts accounts;
    private final BackgroundGateway ledger;
    private final UnreadAccounts unread;

    ConnectedEventList(Remote api, StripeEvents events, BackgroundGateway ledger, ConnectedAccounts accounts) {
        super(api, events, ledger);
        this.accounts = accounts;
        this.ledger = ledger;
        unread = new UnreadAccounts(api, ledger, accounts);
    }

    @Override
    public String name() {
        return "stripe-connect";
    }

    @Override
    public boolean mayLackAccounts() {
        return unread.mayExist();
    }

    @Override
    public int readsPerWindow() {
        return Math.max(1, accounts.byId().size());
    }

    @Override
    public CompletableFuture<Page> read(Window window, @Nullable String cursor, int limit) {
        return CompletableFuture.supplyAsync(() -> {
            if (cursor == null) accounts.begin(ledger, window);
            if (cursor == null && !window.undeliveredOnly()) unread.checkAt(window.to());
            String place = cursor == null ? cursorAfter("") : cursor;
            if (place == null) return new Page(List.of(), null, null);
            String[] parts = place.split(" ", 2);
            return readInTurn(parts[0], window, parts[1].isEmpty() ? null : parts[1], limit);
        }, Thread::startVirtualThread);
    }

    private Page readInTurn(String account, Window window, @Nullable String after, int limit) {
        Window read = accounts.windowOf(account, window);
        boolean joins = !read.equals(window);
        Page page;
        try {
            page = readOf(account, read, after, limit).join();
        } catch (CompletionException e) {
            Problem problem = Problem.of(e);
            if (joins && limit == 1 && Remote.isTooLarge(problem)) {
                ConnectedAccounts.listGap(ledger, account, "one of its events is too large to read, so healing did not"
                        + " read those from " + Instant.ofEpochSecond(read.from()) + " up to it; reconcile its report");
            } else if (problem.retryable() || Remote.isTooLarge(problem)) {
                throw problem;
            } else if (!window.undeliveredOnly()) {
                // An account that has left the platform must not stop the others. The thorough pass alone says so.
                listRefusal(account, window, problem);
            }
            return new Page(List.of(), cursorAfter(account), null);
        }
        if (!window.undeliveredOnly()) accounts.noteAnswer(ledger, account);
        return new Page(page.events(), page.next() == null ? cursorAfter(account) : account + " " + page.next(),
                page.date(), joins);
    }

    /**
     * A matter that was closed stays closed, so each lapse of a listed account, and each day of one, is a matter of its
     * own. No operator can take any other account off the list, so that is dropped in the end.
     */
    private void listRefusal(String account, Window window, Problem problem) {
        String cause = " The cause: " + problem.getMessage();
        long since = accounts.noteRefusal(ledger, account, window);
        if (accounts.isListed(account)) {
            Instant lapse = Instant.ofEpochSecond(since);
            window.days()
                    .forEach(day -> ConnectedAccounts.listGap(ledger, account,
                            "healing cannot read its events of " + day + ", and has been refused since those up to "
                                    + lapse + "; reconcile its report once that day is over." + cause));
        } else {
            ConnectedAccounts.listGap(ledger, account,
                    "healing was refused its events on " + Window.dayOf(since) + ", and will try again." + cause);
            accounts.dropIfLongRefused(ledger, account, since);
        }
    }

    private @Nullable String cursorAfter(String account) {
        String next = accounts.byId().higherKey(account);
        return next == null ? null : next + " ";
    }
}
