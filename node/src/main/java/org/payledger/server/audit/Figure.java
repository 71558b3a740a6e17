package org.payledger.server.audit;

import java.util.List;
import org.payledger.codec.Exact;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.store.Slice;

/** A number in an account's row that is a plain sum over the journal. */
enum Figure {
    CREDITS("credits"), DEBITS("debits"), RESERVED("holds placed"), RELEASED("holds ended"), PENDING("pending money"),
    /** Each entry adds its distance from the one before, so the sum is right only if they form one unbroken list. */
    LAST_POSITION("last entry's position");

    static final List<Figure> ALL = List.of(values());

    /** Receives what journal records add to figures. */
    interface Sink {
        Sink NONE = new Sink() {
            @Override
            public void select(Slice account, String currency) {}

            @Override
            public void add(Figure figure, long amount) {}
        };

        /** Names the account that the next amounts belong to, by its id in UTF-8. */
        void select(Slice account, String currency);

        void add(Figure figure, long amount);
    }

    private final String words;

    Figure(String words) {
        this.words = words;
    }

    String words() {
        return words;
    }

    Exact in(AccountRow row) {
        return switch (this) {
            case CREDITS -> row.sums().credits();
            case DEBITS -> row.sums().debits();
            case RESERVED -> row.sums().reserved();
            case RELEASED -> row.sums().released();
            case PENDING -> row.sums().pending();
            case LAST_POSITION -> Exact.valueOf(row.lastPosition());
        };
    }
}
