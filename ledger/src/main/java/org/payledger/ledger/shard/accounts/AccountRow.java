package org.payledger.ledger.shard.accounts;

import java.util.List;
import org.payledger.codec.ShortForm;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Sums;

/**
 * One shard's part of an account, as it is stored.
 *
 * @param counters on a home, the totals over its links
 * @param lastPosition of its latest entry, from which {@code Entry.back} leads to all the others; 0 if it has none
 * @param unmarked how many entries it has had since its latest mark
 */
@ShortForm(ShortAccountRow.class)
public record AccountRow(AccountKind kind, String currency, Role role, Sums sums, Counters counters,
        long lastPosition, long lastTime, int unmarked) {
    public sealed interface Role {}

    /** @param activeLinks how many of its links are not frozen */
    @Tag(1)
    public record AtHome(Home home, int links, int activeLinks) implements Role {}

    /** @param since when it was last opened */
    @Tag(2)
    public record Away(Phase phase, long epoch, long since) implements Role {}

    public enum Phase {
        OPEN,
        /** It takes no entries, but its home may not know that yet. */
        RETIRING,
        /** Its home has frozen it. */
        RETIRED
    }

    /** A row of the spans table. */
    public record Span(List<Link> links) {}
}
