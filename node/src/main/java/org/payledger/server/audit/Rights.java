package org.payledger.server.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;
import org.payledger.server.audit.findings.Unchecked;

/**
 * Checks that no part of an account has spent more than it had, or received rights that were never given. The giver is
 * read after the receiver, and what it has given only grows, so rights on their way cause no false alarm.
 */
final class Rights {
    private static final int MAX_QUESTIONS = 256;

    /** What is kept of a row that is not the home's, until the home has answered. */
    private record Part(AccountKind kind, String currency, Counters counters) {}

    /** Compares a row that has been read with what another shard says now, and adds what is wrong to a list. */
    @FunctionalInterface
    private interface Comparison {
        CompletableFuture<Void> run(Gateway gateway, List<String> wrong);
    }

    private final @Nullable Site site;
    private final Findings findings;
    private final boolean thorough;
    private final Semaphore room = new Semaphore(MAX_QUESTIONS);
    private volatile @Nullable Throwable failure;

    /**
     * A thorough check also asks about parts that have received nothing, and waits rather than skip a question.
     *
     * @param site null to ask no other shard
     */
    Rights(@Nullable Site site, Findings findings, boolean thorough) {
        this.site = site;
        this.findings = findings;
        this.thorough = thorough;
    }

    /** Asks other shards only if the part has received more than {@code receivedBefore}. */
    void check(StoreReader view, StoredAccount row, Exact receivedBefore) {
        checkAlone(row);
        boolean ask = thorough || row.received().compareTo(receivedBefore) > 0;
        if (row.atHome) {
            // Reading the span of a busy merchant each second would cost more than the rest of its audit.
            if (row.links > 0 && ask && !checkLinks(view, row)) reportCounters(row);
        } else if (ask) {
            String account = row.name();
            var part = new Part(row.kind, row.currency, row.counters());
            ask(view, account, (gateway, wrong) -> gateway.home(account)
                    .thenAccept(home -> checkPart(part, home.orElse(null), wrong)));
        }
    }

    /** Makes the checks that need no other row. */
    void checkAlone(StoredAccount row) {
        if (!row.kind.unlimited() && row.overdraft().signum() > 0) {
            report(row.name(), "is overdrawn by " + row.overdraft());
        }
        if (row.atHome && row.links == 0 && row.hasMovedRights()) reportCounters(row);
    }

    /** Waits for every answer, and throws if any question went unanswered. */
    void await() {
        room.acquireUninterruptibly(MAX_QUESTIONS);
        room.release(MAX_QUESTIONS);
        Throwable cause = failure;
        if (cause != null) throw new Unchecked("another shard did not answer", cause);
    }

    private void reportCounters(StoredAccount home) {
        report(home.name(), "counts rights that its list of sub-accounts does not");
    }

    /** Returns whether the links add up to the home's counters. */
    private boolean checkLinks(StoreReader view, StoredAccount home) {
        String account = home.name();
        AccountRow.Span span = AccountRows.decode(AccountRows.SPAN, account,
                view.get(Table.SPANS, RowKeys.account(account)), findings);
        List<Link> links = span == null ? List.of() : span.links();
        Exact given = Exact.ZERO;
        Exact received = Exact.ZERO;
        for (Link link : links) {
            given = given.add(link.counters().given());
            received = received.add(link.counters().received());
            if (thorough || link.counters().received().signum() > 0) {
                ask(view, account, (gateway, wrong) -> gateway.part(link.shard(), account).thenCompose(part -> {
                    checkLink(link, part, wrong);
                    return link.frozen() != null && part.epoch() > link.epoch()
                            ? gateway.home(account).thenApply(now -> now.filter(it -> overlooks(it, part)))
                            : CompletableFuture.completedFuture(Optional.<HomeView>empty());
                }).thenAccept(later -> later.ifPresent(_ -> wrong.add("takes its sub-account on shard " + link.shard()
                        + " for retired, but that has been opened again"))));
            }
        }
        return links.size() == home.links && given.equals(home.given()) && received.equals(home.received());
    }

    private static void checkLink(Link link, Reply.Part part, List<String> wrong) {
        if (part.counters().era() != link.counters().era()) return;
        checkGiven(link.counters(), part.counters(), link.shard(), wrong);
        Link.Frozen frozen = link.frozen();
        if (frozen != null && part.epoch() == link.epoch() && !frozen.sums().equals(part.sums())) {
            wrong.add("keeps a total of " + frozen.sums().balance()
                    + " for its retired sub-account on shard " + link.shard() + ", which has " + part.sums().balance());
        }
    }

    /** A part has its epoch from its home, so a home that is read after it must have reached that too. */
    private static boolean overlooks(HomeView home, Reply.Part part) {
        return home.links().stream().anyMatch(link -> link.shard() == part.shard() && link.frozen() != null
                && link.counters().era() == part.counters().era() && link.epoch() < part.epoch());
    }

    private void checkPart(Part row, @Nullable HomeView home, List<String> wrong) {
        Counters counters = row.counters();
        if (home != null && home.shard() == findings.shard()) return;
        Link link = home == null
                ? null
                : home.links().stream().filter(any -> any.shard() == findings.shard()).findAny().orElse(null);
        if (home == null || link == null) {
            wrong.add("has a sub-account here that its home does not list");
        } else if (home.kind() != row.kind() || !home.currency().equals(row.currency())) {
            wrong.add("has a sub-account here of another kind or currency than its home");
        } else if (link.counters().era() == counters.era()) {
            checkGiven(counters, link.counters(), home.shard(), wrong);
        }
    }

    private static void checkGiven(Counters receiver, Counters giver, int giverShard, List<String> wrong) {
        if (receiver.received().compareTo(giver.given()) > 0) {
            wrong.add("has received rights of " + receiver.received() + " from shard " + giverShard
                    + ", which gave " + giver.given());
        }
    }

    private void ask(StoreReader view, String account, Comparison comparison) {
        if (site == null) return;
        byte[] mended = view.get(Table.REGISTERS, RowKeys.register(Mended.REGISTER));
        if (thorough) {
            if (failure != null) return;
            room.acquireUninterruptibly();
        } else if (!room.tryAcquire()) {
            return;
        }
        compare(site, comparison).thenCompose(wrong -> wrong.isEmpty() || thorough
                ? CompletableFuture.completedFuture(wrong)
                : confirm(site, comparison, mended))
                .thenAccept(wrong -> wrong.forEach(detail -> report(account, detail))).whenComplete((_, cause) -> {
                    if (cause != null) failure = cause;
                    room.release();
                });
    }

    private CompletableFuture<List<String>> compare(Site site, Comparison comparison) {
        Function<Gateway, CompletableFuture<List<String>>> call = gateway -> {
            List<String> wrong = new ArrayList<>();
            return comparison.run(gateway, wrong).thenApply(_ -> wrong);
        };
        return thorough ? PatientCalls.ask(site, call) : site.ask(call);
    }

    /**
     * Shards disagree until a forced quorum has been mended. So this compares again if no mending is due, and none has
     * ended here since the row was read. Otherwise the row is left to the next scrub.
     */
    private CompletableFuture<List<String>> confirm(Site site, Comparison comparison,
            byte @Nullable [] mendedWhenRead) {
        Register then = mendedWhenRead == null ? Register.UNSET : Codec.of(Register.class).decode(mendedWhenRead);
        return site.ask(gateway -> Janitor.unmended(gateway, site.shards(), false)).thenApply(List::isEmpty)
                .thenCompose(sound -> site.ask(gateway -> gateway.register(findings.shard(), Mended.REGISTER))
                        .thenCompose(now -> sound && now.version() == then.version()
                                ? compare(site, comparison)
                                : CompletableFuture.completedFuture(List.of())));
    }

    private void report(String account, String detail) {
        findings.addAccount(Finding.Kind.RIGHTS, account, detail);
    }
}
