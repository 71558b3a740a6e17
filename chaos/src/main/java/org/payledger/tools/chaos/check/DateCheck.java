package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.DATES;

import java.time.Instant;
import java.util.List;
import org.payledger.tools.chaos.history.Views.Transaction;

/** Ledger time never goes back, so a wrong clock that it had followed would show in each partition's last transaction. */
public final class DateCheck {
    private DateCheck() {}

    /** @param now by the clock that has been furthest ahead, of those that ledger time may follow */
    public static void run(List<List<Transaction>> feed, Instant now, Findings findings) {
        feed.stream().filter(partition -> !partition.isEmpty()).map(List::getLast).forEach(last -> findings
                .expect(DATES, last.time().isBefore(now.plus(EndingCheck.SKEW)),
                        () -> "it is " + now + ", but " + last));
    }
}
