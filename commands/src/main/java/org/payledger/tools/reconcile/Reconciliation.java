package org.payledger.tools.reconcile;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.LedgerException;
import org.payledger.client.model.Hold;
import org.payledger.client.model.Page;
import org.payledger.client.model.Payment;
import org.payledger.client.model.Snapshot;
import org.payledger.client.model.Transaction;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.KeyHash;
import org.payledger.server.api.Syntax;
import org.payledger.tools.cli.Progress;
import org.payledger.tools.reconcile.Attribution.Booked;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Clue.Side;

/** One run: reads the report and the feed for the period, and then judges each payment that either mentions. */
final class Reconciliation {
    private static final int MAX_LOADED_CLUES = 150_000;
    private static final int LOOK_UPS = 128;
    private static final int KEY_LOOK_UPS = 8_192;

    private final LedgerClient ledger;
    private final int partitions;
    private final Instant from;
    private final Instant end;
    /** The period with its lateness on both sides. */
    private final Instant earliest;
    private final Instant latest;
    private final boolean wholeLedger;
    private final List<Source> sources;
    private final Judge judge;
    private final Consumer<Difference> found;
    private final Progress progress;
    private final Workers lookUps = new Workers(LOOK_UPS);
    private final Set<String> currencies;
    private final @Nullable String processor;
    private final Map<String, Long> skipped = new TreeMap<>();
    private long rows;
    private volatile boolean metProcessor;

    /**
     * What a report covers.
     *
     * @param currencies empty for all. A payment in another is compared only if the report mentions it
     * @param processor null for all. The same holds for wallet payments, while a row of another's card payment differs
     */
    record Scope(@Nullable Instant from, @Nullable Instant to, Duration lateness, Set<String> currencies,
            @Nullable String processor) {}

    /** A file of one of the run's reports. */
    record Source(Path file, Side side) {}

    /** {@code found} is called from many threads. */
    Reconciliation(LedgerClient ledger, Scope scope, List<Source> sources, Consumer<Difference> found,
            Progress progress) {
        Instant from = scope.from;
        Instant to = scope.to;
        currencies = scope.currencies;
        processor = scope.processor;
        this.ledger = ledger;
        // What is wrong with a neighbour's row is for its own period's run to say.
        this.found = difference -> {
            if (difference.places().stream().allMatch(place -> place.side() == Side.OWN)) found.accept(difference);
        };
        this.progress = progress;
        Snapshot snapshot = ledger.snapshot();
        partitions = snapshot.partitions();
        Instant now = snapshot.asOf().plus(1, ChronoUnit.MICROS);
        this.from = from == null || from.isBefore(Instant.EPOCH) ? Instant.EPOCH : from.isAfter(now) ? now : from;
        end = to == null || to.isAfter(now) ? now : to;
        earliest = Collections.max(List.of(Instant.EPOCH, this.from.minus(scope.lateness)));
        latest = Collections.min(List.of(now, end.plus(scope.lateness)));
        wholeLedger = from == null && to == null;
        this.sources = sources;
        judge = new Judge(new Period(Clue.micros(this.from), end.equals(to) ? Clue.micros(end) : Period.NO_END,
                scope.lateness.toNanos() / 1_000, sources.stream().map(Source::side).collect(Collectors.toSet()),
                new Reach()));
    }

    long rows() {
        return rows;
    }

    /** Whether the scope names a processor of which neither the report nor the period has a payment. */
    boolean lacksProcessor() {
        return processor != null && !metProcessor;
    }

    /** How many rows of each other category, such as fees and payouts, were passed over. */
    Map<String, Long> skipped() {
        return skipped;
    }

    void run(PaymentKeys keys) throws IOException {
        try (var spill = new Spill<>(Codec.of(Clue.class), Clue::family, MAX_LOADED_CLUES);
                var keyUses = new KeyUses(MAX_LOADED_CLUES, lookUps, this::timeline, spill::add, found);
                var attribution = new Attribution(MAX_LOADED_CLUES, lookUps, this::timeline, this::paymentOf,
                        spill::add, keyUses,
                        row -> found
                                .accept(Difference.unknown(row.payment().isEmpty() ? row.of("(none named)") : row)))) {
            var sides = new Workers(2);
            sides.run(() -> readFeed(transaction -> Clue.of(transaction).ifPresent(clue -> {
                if (clue instanceof Clue.Learned fact) attribution.add(fact);
                // A row at an edge may have its fact beyond that.
                keyUses.add(clue);
                if (judge.period().holds(Clue.micros(transaction.time()))
                        || (clue instanceof Clue.Learned fact && judge.period().holds(judge.period().timeOf(fact)))) {
                    spill.add(clue);
                }
            })));
            for (int number = 0; number < sources.size(); number++) {
                try (var report = new Report(sources.get(number).file, number)) {
                    Side side = sources.get(number).side;
                    readReport(report, side, keys, attribution);
                    if (side != Side.OWN) continue;
                    report.skipped().forEach((category, count) -> skipped.merge(category, count, Long::sum));
                }
            }
            sides.awaitAll();
            attribution.finish();
            keyUses.finish();
            spill.forEachGroup(this::judgeFamily);
            lookUps.awaitAll();
        }
    }

    private void readReport(Report report, Side side, PaymentKeys keys, Attribution attribution) {
        MessageDigest sha256 = Hashes.sha256();
        var byKey = new Workers(KEY_LOOK_UPS);
        for (Report.Line line = report.next(); line != null; line = report.next()) {
            Row row = line.row().on(side);
            judge.period().reach().add(row);
            String key = line.key();
            if (row.payment().startsWith(Ids.HOLD)) {
                byKey.run(() -> attribution
                        .add(new Booked(row.of(captureOf(row.payment()).orElse(row.payment())), true, "")));
            } else if (!row.payment().isEmpty()) {
                attribution.add(new Booked(row, true, ""));
            } else if (key.isEmpty()) {
                attribution.add(new Booked(row, false, "", line.charge()));
            } else {
                String family = Ids.partThatShows(KeyHash.of(sha256, key));
                byKey.start(() -> keys.find(key).thenCompose(id -> id.isPresent()
                        ? CompletableFuture.completedFuture(new Booked(row.of(id.get()), true, family))
                        : CompletableFuture.supplyAsync(
                                () -> captureOfKey(key).map(capture -> new Booked(row.of(capture), true, family))
                                        .orElseGet(() -> new Booked(row.of("key " + key), false, family)),
                                Thread::startVirtualThread))
                        .thenAccept(attribution::add));
            }
            if (row.isOwn()) rows++;
            progress.add(1);
        }
        byKey.awaitAll();
    }

    private void readFeed(Consumer<Transaction> transactions) {
        var feed = new FeedReader.Feed<Transaction>() {
            @Override
            public Page<Transaction> from(int partition, Instant time) {
                return time.equals(Instant.EPOCH)
                        ? ledger.feed(partition, null)
                        : ledger.feedAfter(partition, time.minus(1, ChronoUnit.MICROS));
            }

            @Override
            public Page<Transaction> after(int partition, Page<Transaction> page) {
                return ledger.feed(partition, page.nextCursor());
            }
        };
        new FeedReader<>(feed, Transaction::time, transactions.andThen(_ -> progress.add(1))).read(partitions, earliest,
                latest);
    }

    /** Rows whose id the feed lacks may name a payment that was lost, and belong with those of its replacement. */
    private void judgeFamily(List<Clue> family) {
        if (family.stream().allMatch(Reconciliation::isNeighbours)) return;
        Map<String, List<Clue>> payments = new HashMap<>();
        family.forEach(clue -> payments.computeIfAbsent(clue.payment(), _ -> new ArrayList<>(3)).add(clue));
        List<String> unseen = payments.entrySet().stream()
                .filter(payment -> payment.getValue().stream().allMatch(Row.class::isInstance)).map(Map.Entry::getKey)
                .filter(id -> !id.equals(family.getFirst().family())).toList();
        if (unseen.isEmpty()) {
            payments.values().forEach(clues -> judge(clues, lookUps::run));
            return;
        }
        lookUps.run(() -> {
            for (String id : unseen) {
                String present = ledger.payment(id).map(Payment::id).orElse(id);
                for (Clue row : Objects.requireNonNull(payments.remove(id)))
                    payments.computeIfAbsent(present, _ -> new ArrayList<>()).add(((Row) row).of(present));
            }
            payments.values().forEach(clues -> judge(clues, Runnable::run));
        });
    }

    /** The feed of a period lacks what came before and after it, so doubtful payments are judged on their timeline. */
    private void judge(List<Clue> clues, Executor blocking) {
        progress.add(1);
        List<Clue.Contested> contests = Clue.only(Clue.Contested.class, clues);
        if (contests.stream().anyMatch(contest -> contest.side() == Side.OWN)) return;
        if (contests.isEmpty()) {
            judge(clues, judge, blocking);
            return;
        }
        Period period = judge.period();
        judge(clues.stream().filter(clue -> !(clue instanceof Clue.Contested || isNeighbours(clue))).toList(),
                new Judge(period.from(), period.to(), period.lateness()), blocking);
    }

    private void judge(List<Clue> clues, Judge by, Executor blocking) {
        if (isOutOfScope(clues) || clues.stream().allMatch(Reconciliation::isNeighbours)) return;
        List<Difference> differences = differences(clues, by);
        boolean sure = wholeLedger || (differences.isEmpty() && clues.stream().anyMatch(Clue.Made.class::isInstance)
                && clues.stream().noneMatch(Reconciliation::mayDependOnLaterNews));
        if (sure) {
            differences.forEach(found);
            return;
        }
        blocking.execute(() -> {
            List<Clue> whole = clues.stream().filter(Row.class::isInstance)
                    .collect(Collectors.toCollection(ArrayList::new));
            whole.addAll(timeline(clues.getFirst().payment()));
            if (!isOutOfScope(whole)) differences(whole, by).forEach(found);
        });
    }

    private List<Difference> differences(List<Clue> clues, Judge by) {
        for (Clue.Made made : Clue.only(Clue.Made.class, clues)) {
            if (isOfProcessor(made)) {
                metProcessor = true;
            } else if (Accounts.isProcessor(made.payer())) {
                return Clue.only(Row.class, clues).stream().filter(Row::isOwn)
                        .map(row -> Difference.ofOtherProcessor(row, made.payer())).toList();
            }
        }
        return by.judge(clues);
    }

    /** A request may yet be paired with the notice of another refund, and a refund's return may yet be heard of. */
    private static boolean mayDependOnLaterNews(Clue clue) {
        return (clue instanceof Clue.Learned fact && fact.news() == Clue.News.REFUND_REQUESTED)
                || (clue instanceof Row row && row.category() == Clue.Category.REFUND_FAILURE);
    }

    private static boolean isNeighbours(Clue clue) {
        return clue instanceof Row row && !row.isOwn();
    }

    private boolean isOutOfScope(List<Clue> clues) {
        return Clue.only(Row.class, clues).stream().noneMatch(Row::isOwn)
                && clues.stream().anyMatch(clue -> clue instanceof Clue.Made made && !isCovered(made));
    }

    private boolean isCovered(Clue.Made made) {
        return !made.confirmed() && (currencies.isEmpty() || currencies.contains(made.currency()))
                && isOfProcessor(made);
    }

    private boolean isOfProcessor(Clue.Made made) {
        return processor == null || made.payer().equals(Accounts.processor(processor, made.currency()));
    }

    /** A charge may be labelled with its hold, which stands for the capture. It blocks. */
    private Optional<String> captureOf(String hold) {
        return ledger.hold(hold).filter(found -> found.processor() != null).map(Hold::payment);
    }

    private Optional<String> captureOfKey(String key) {
        if (!Syntax.isKey(key)) return Optional.empty();
        return ledger.firstAnswer(key).flatMap(answer -> answer.body().path("id").stringValueOpt())
                .filter(id -> id.startsWith(Ids.HOLD)).flatMap(this::captureOf);
    }

    /** The only payment that a charge has collected, if there is one. It blocks. */
    private Optional<String> paymentOf(String charge) {
        if (!Syntax.isKey(charge)) return Optional.empty();
        List<String> ids = ledger.paymentsWithCharge(charge).stream().limit(2).map(Payment::id).toList();
        return ids.size() == 1 ? Optional.of(ids.getFirst()) : Optional.empty();
    }

    private List<Clue> timeline(String payment) {
        try {
            return ledger.timeline(payment).stream().map(Clue::of).flatMap(Optional::stream).toList();
        } catch (LedgerException e) {
            if (e.problem().status() == 404) return List.of();
            throw e;
        }
    }
}
