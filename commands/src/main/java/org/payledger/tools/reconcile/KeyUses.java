package org.payledger.tools.reconcile;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.SaleIds;
import org.payledger.tools.reconcile.Clue.Made;
import org.payledger.tools.reconcile.Clue.Row;

/**
 * Places the rows that only a key names. The key may since have expired, or made another sale. But a sale's
 * {@linkplain SaleIds ids} show its keys, so a row goes to the one that the period has news of. Any thread may add.
 */
final class KeyUses implements AutoCloseable {
    /**
     * The ledger has news of a payment, from the period or just outside it.
     *
     * @param ids null unless that news is the payment's making
     */
    public record News(String payment, @Nullable SaleIds ids) {}

    /** What is known of one key, by its trace. */
    public sealed interface Mention {
        String trace();
    }

    /** The key made this payment or its hold. */
    @Tag(1)
    public record Use(String trace, String payment) implements Mention {}

    /** @param isRetained whether the key has a payment now, which the row then names */
    @Tag(2)
    public record Keyed(String trace, Row row, boolean isRetained) implements Mention {}

    private final Spill<News> news;
    private final Spill<Mention> mentions;
    private final Workers lookUps;
    private final Function<String, List<Clue>> timelines;
    private final Consumer<Clue> placed;
    private final Consumer<Difference> found;
    private volatile boolean hasRows;

    /**
     * @param timelines gives the clues of a payment, and blocks
     * @param found takes the rows that have no payment, or a choice of them
     */
    KeyUses(int maxLoaded, Workers lookUps, Function<String, List<Clue>> timelines, Consumer<Clue> placed,
            Consumer<Difference> found) throws IOException {
        news = new Spill<>(Codec.of(News.class), News::payment, maxLoaded);
        mentions = new Spill<>(Codec.of(Mention.class), Mention::trace, maxLoaded);
        this.lookUps = lookUps;
        this.timelines = timelines;
        this.placed = placed;
        this.found = found;
    }

    /** The ids that a payment's timeline shows. */
    static SaleIds idsIn(List<Clue> timeline, String payment) {
        return Clue.only(Made.class, timeline).stream().map(Made::ids).findAny().orElse(new SaleIds(payment, null));
    }

    /** Takes what the feed says. */
    void add(Clue clue) {
        news.add(new News(clue.payment(), clue instanceof Made made ? made.ids() : null));
    }

    void add(Keyed row) {
        hasRows = true;
        mentions.add(row);
    }

    /** Passes on every row. Call it once, after the last addition. */
    void finish() {
        if (!hasRows) return;
        news.forEachGroup(ofOne -> {
            String payment = ofOne.getFirst().payment;
            ofOne.stream().flatMap(one -> Optional.ofNullable(one.ids).stream()).findAny().ifPresentOrElse(
                    this::addUses,
                    () -> lookUps.run(() -> addUses(idsIn(timelines.apply(payment), payment))));
        });
        lookUps.awaitAll();
        mentions.forEachGroup(this::place);
    }

    private void addUses(SaleIds sale) {
        sale.keyTraces().forEach(trace -> mentions.add(new Use(trace, sale.id())));
    }

    private void place(List<Mention> ofOneKey) {
        List<String> uses = Clue.only(Use.class, ofOneKey).stream().map(Use::payment).distinct().sorted().toList();
        for (Keyed keyed : Clue.only(Keyed.class, ofOneKey)) {
            if (uses.size() > 1) {
                found.accept(Difference.ofOneAmong(uses, keyed.row));
                uses.forEach(payment -> placed.accept(new Clue.Contested(payment, keyed.row.place().side())));
            } else if (!uses.isEmpty()) {
                placed.accept(keyed.row.of(uses.getFirst()));
            } else if (keyed.isRetained) {
                placed.accept(keyed.row);
            } else {
                found.accept(Difference.unknown(keyed.row));
            }
        }
    }

    @Override
    public void close() throws IOException {
        news.close();
        mentions.close();
    }
}
