package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Register;
import org.payledger.server.healing.RawPage;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Problem;
import org.payledger.server.routing.BackgroundGateway;
import tools.jackson.databind.JsonNode;

/**
 * Looks at the connected accounts that healing does not read, a few a day, and enrols those whose charges name a payment.
 * Reading all of them as often as the others would use up Stripe's allocation, even where none makes charges. So it also
 * lists a gap while there may be any. Any thread may use it, and its calls block.
 */
final class UnreadAccounts {
    private static final long DAY_SECONDS = Duration.ofDays(1).toSeconds();
    private static final long RETRY_SECONDS = Duration.ofHours(1).toSeconds();

    /** With the page of accounts, these take what {@code Allowance} leaves of the smallest allocation. */
    private static final int READS_PER_DAY = 12;
    private static final int MOST_READS_PER_LOOK = 2;
    /** Finds the charges that have a label with an id. */
    private static final String SEARCH = "/v1/charges/search?limit=100&query="
            + URLEncoder.encode("-metadata[\"" + PaymentName.ID + "\"]:null", UTF_8);
    /** Holds the last account that was looked at, or nothing at the start of a round. */
    private static final String REGISTER = "stripe/unread";

    private final Remote api;
    private final BackgroundGateway ledger;
    private final ConnectedAccounts accounts;
    private final AtomicLong dueSecond = new AtomicLong();

    UnreadAccounts(Remote api, BackgroundGateway ledger, ConnectedAccounts accounts) {
        this.api = api;
        this.ledger = ledger;
        this.accounts = accounts;
    }

    /** Asks Stripe once for each day that healing reads. */
    void checkAt(long second) {
        long due = dueSecond.get();
        if (second < due || !dueSecond.compareAndSet(due, second + RETRY_SECONDS)) return;
        try {
            check();
            dueSecond.set(second + DAY_SECONDS);
        } catch (CompletionException _) {
            // This must not hold up the accounts that are known, whose own reading reports an outage.
        }
    }

    /** Whether Stripe has any, or will not say. It stops at the first, so it reads a page for each 100 that are known. */
    boolean mayExist() {
        Set<String> known = accounts.reload(ledger);
        try {
            for (String after = "";;) {
                JsonNode page = accountsAfter(after);
                List<String> ids = idsIn(page);
                if (!known.containsAll(ids)) return true;
                if (!page.path("has_more").booleanValue(false)) return false;
                if (ids.isEmpty() || ids.getLast().equals(after)) return true;
                after = ids.getLast();
            }
        } catch (CompletionException e) {
            if (Problem.of(e).retryable()) throw e;
            return true;
        }
    }

    private JsonNode accountsAfter(String account) {
        return StripeApi
                .read(api.get("/v1/accounts?limit=100" + (account.isEmpty() ? "" : "&starting_after=" + account))
                        .join().body());
    }

    private static List<String> idsIn(JsonNode page) {
        return page.path("data").valueStream().map(account -> account.path("id").stringValue(""))
                .filter(id -> id.matches("\\w{1,255}")).toList();
    }

    private void check() {
        Register saved = ledger.call(gateway -> gateway.register(REGISTER)).join();
        String after = new String(saved.value(), UTF_8);
        JsonNode page;
        try {
            page = accountsAfter(after);
        } catch (CompletionException e) {
            Problem problem = Problem.of(e);
            if (problem.retryable()) throw e;
            // That account may have left.
            if (!after.isEmpty()) save(saved, "");
            else if (Remote.bodyOf404(problem).isEmpty())
                listGap("the key may not list connected accounts, so there may be some that healing does not read");
            return;
        }
        boolean more = page.path("has_more").booleanValue(false);
        List<String> ids = idsIn(page);
        List<String> unread = ids.stream().filter(id -> !accounts.byId().containsKey(id)).toList();
        if (more || !unread.isEmpty()) {
            listGap("healing looks at only " + READS_PER_DAY
                    + " a day of the connected accounts of which no charge has been delivered");
        }
        int looked = 0;
        for (int reads = 0; reads + MOST_READS_PER_LOOK <= READS_PER_DAY && looked < unread.size(); looked++)
            reads += lookAt(unread.get(looked));
        if (looked < unread.size()) save(saved, unread.get(looked - 1));
        else
            save(saved, more && !ids.isEmpty() ? ids.getLast() : "");
    }

    /** Enrols an account if a charge names a payment by its id, and returns how many reads that took. */
    private int lookAt(String account) {
        RawPage events = read("/v1/events?limit=100&created%5Bgte%5D=0" + StripeEventList.FILTER, account);
        boolean found = namesAPayment(events, "/data/object/metadata");
        // Another system's events may have crowded the ledger's out. Stripe offers no search in some countries, so it comes second.
        boolean searches = !found && StripeApi.parse(events.rest()).path("has_more").booleanValue(false);
        if (found || (searches && namesAPayment(read(SEARCH, account), "/metadata"))) accounts.enrol(ledger, account);
        return searches ? MOST_READS_PER_LOOK : 1;
    }

    private boolean namesAPayment(RawPage page, String metadata) {
        return page.events().stream()
                .map(one -> StripeApi.parse(one.json()).at(metadata).path(PaymentName.ID).stringValue(""))
                .anyMatch(label -> ledger.gateway().ids().parseNotified(label) != null);
    }

    private RawPage read(String target, String account) {
        try {
            return RawPage.of(api.get(target, StripeApi.headers(account)).join().body());
        } catch (CompletionException _) {
            // One account must not keep the others from their turns, and the gap is listed.
            return new RawPage(List.of(), new byte[0]);
        }
    }

    private void save(Register saved, String last) {
        byte[] value = last.getBytes(UTF_8);
        if (!Arrays.equals(value, saved.value()))
            ledger.call(gateway -> gateway.compareAndSet(REGISTER, saved.version(), value)).join();
    }

    private void listGap(String cause) {
        ledger.call(gateway -> gateway.flag(Case.Kind.HEALING_GAP, "connected accounts",
                cause + "; add any that make charges to connected_accounts, or reconcile their reports")).join();
    }
}
