package org.payledger.tools.reconcile;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.payledger.codec.Codec;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.SaleIds;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.Row;

/**
 * Finds each row's payment. Stripe's report gives a row the present label of its intent, while the ledger follows the label
 * of its charge. So a row goes to the payment that has its source if it has no label, if its key may have made that
 * payment or its hold, or if that charge has failed, after which the intent may have gone to another. Any other row stays with its
 * label. Any thread may add.
 */
final class Attribution implements AutoCloseable {
    /** Each asks every shard, and a report may be full of another system's rows. */
    private static final int MOST_SEARCHES = 100_000;

    /** What is known of one of the processor's ids. */
    public sealed interface Mention {
        String source();
    }

    /**
     * The ledger has the id under a payment, as that charge or as a part of it.
     *
     * @param trusted whether the account that said so was known to speak for the payment
     */
    @Tag(1)
    public record Followed(String source, String payment, String charge, boolean trusted) implements Mention {}

    /**
     * @param isId false if the row has no label, or words in its place that name a key with no payment
     * @param keyFamily if its label is a key, the {@linkplain Clue#family family} of the ids that show that key; else empty
     * @param charge if it has no label, the id of its charge as far as the report gives it; else empty
     */
    @Tag(2)
    public record Booked(Row row, boolean isId, String keyFamily, String charge) implements Mention {
        Booked(Row row, boolean isId, String keyFamily) {
            this(row, isId, keyFamily, "");
        }

        @Override
        public String source() {
            return row.source();
        }

        /** An id from before 0.4.0 does not show its key, so any may be that. */
        private boolean hasKeyOf(SaleIds sale) {
            List<String> traces = sale.keyTraces();
            return !keyFamily.isEmpty() && (traces.contains(keyFamily) || traces.contains(sale.id()));
        }
    }

    private final Spill<Mention> mentions;
    private final Workers lookUps;
    private final Function<String, List<Clue>> timelines;
    private final Function<String, Optional<String>> collected;
    private final Consumer<Clue> placed;
    private final KeyUses keyUses;
    private final Consumer<Row> unplaced;
    private final AtomicInteger searches = new AtomicInteger();

    /**
     * @param timelines gives the clues of a payment, and blocks
     * @param collected gives the payment that a charge has collected, and blocks
     */
    Attribution(int maxLoaded, Workers lookUps, Function<String, List<Clue>> timelines,
            Function<String, Optional<String>> collected, Consumer<Clue> placed,
            KeyUses keyUses, Consumer<Row> unplaced) throws IOException {
        mentions = new Spill<>(Codec.of(Mention.class), Mention::source, maxLoaded);
        this.lookUps = lookUps;
        this.timelines = timelines;
        this.collected = collected;
        this.placed = placed;
        this.keyUses = keyUses;
        this.unplaced = unplaced;
    }

    /** The ids in a fact with no charge are the sender's own, which other payments may have too. */
    void add(Learned fact) {
        if (fact.charge().isEmpty()) return;
        if (fact.trusted()) mentions.add(new Followed(fact.charge(), fact.payment(), fact.charge(), true));
        if (!fact.subject().isEmpty())
            mentions.add(new Followed(fact.subject(), fact.payment(), fact.charge(), fact.trusted()));
    }

    void add(Booked booked) {
        if (booked.source().isEmpty()) byLabel(booked);
        else
            mentions.add(booked);
    }

    /** Passes on every row that has not been. Call it once, after the last addition. */
    void finish() {
        mentions.forEachGroup(this::place);
        lookUps.awaitAll();
    }

    private void place(List<Mention> group) {
        List<Followed> all = group.stream().filter(Followed.class::isInstance).map(Followed.class::cast).distinct()
                .toList();
        List<Followed> owners = all.stream().filter(Followed::trusted).toList();
        for (Mention mention : group) {
            if (!(mention instanceof Booked booked)) continue;
            String charge = booked.charge.isEmpty() && !all.isEmpty() ? all.getFirst().charge : booked.charge;
            if (owners.size() == 1) place(booked, owners.getFirst());
            else if (owners.isEmpty() && needsSearch(booked.row, charge)) lookUps.run(() -> search(booked.row, charge));
            else
                byLabel(booked);
        }
    }

    private void place(Booked booked, Followed owner) {
        Row row = booked.row;
        if (row.payment().isEmpty() || booked.hasKeyOf(new SaleIds(owner.payment, null))) {
            placed.accept(row.of(owner.payment));
        } else if (row.family().equals(Ids.partThatSurvivesALoss(owner.payment))) {
            placed.accept(row);
        } else {
            lookUps.run(() -> {
                List<Clue> timeline = timelines.apply(owner.payment);
                boolean isOwners = hasFailed(owner, timeline)
                        || booked.hasKeyOf(KeyUses.idsIn(timeline, owner.payment));
                byLabel(isOwners ? new Booked(row.of(owner.payment), true, "") : booked);
            });
        }
    }

    /** A slow charge may be booked in a period that has no news of it, and the facts of a refund or a dispute may name no charge. */
    private boolean needsSearch(Row row, String charge) {
        boolean isOfPart = row.category().part != Clue.Part.CHARGE;
        return row.payment().isEmpty() && (isOfPart || row.category() == Clue.Category.CHARGE) && row.isOwn()
                && !charge.isEmpty()
                && searches.incrementAndGet() <= MOST_SEARCHES;
    }

    private void search(Row row, String charge) {
        collected.apply(charge).map(row::of).ifPresentOrElse(placed, () -> unplaced.accept(row));
    }

    private static boolean hasFailed(Followed owner, List<Clue> timeline) {
        return timeline.stream().anyMatch(clue -> clue instanceof Learned fact
                && fact.news() == Clue.News.PAYMENT_FAILED && fact.charge().equals(owner.charge));
    }

    private void byLabel(Booked booked) {
        Row row = booked.row;
        if (!booked.keyFamily.isEmpty()) {
            keyUses.add(new KeyUses.Keyed(booked.keyFamily, row, booked.isId));
        } else if (booked.isId) {
            placed.accept(row);
        } else {
            unplaced.accept(row);
        }
    }

    @Override
    public void close() throws IOException {
        mentions.close();
    }
}
