package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.PAYMENTS_FIRST;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Window;

/** Payments must go on while a majority is well. The bounds are loose: they tell starvation from a busy machine. */
public final class ProgressCheck {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);
    private static final double LEAST_SHARE = 0.9;

    private ProgressCheck() {}

    /** Most payments that fell due in the window must have had a final answer soon after. */
    public static void run(Collection<Exchange> exchanges, Window window, Findings findings) {
        Map<Pay, Boolean> inTime = new HashMap<>();
        for (Exchange exchange : exchanges) {
            if (exchange.operation() instanceof Pay pay && exchange.due() >= window.start()
                    && exchange.due() <= window.end()) {
                inTime.merge(pay,
                        !exchange.reply().unknown() && exchange.answered() - exchange.due() <= LONGEST_WAIT.toNanos(),
                        Boolean::logicalOr);
            }
        }
        long answered = inTime.values().stream().filter(Boolean::booleanValue).count();
        findings.expect(PAYMENTS_FIRST, answered > 0 && answered >= LEAST_SHARE * inTime.size(),
                () -> "only " + answered
                        + " of the " + inTime.size() + " payments due in " + window + " were answered within "
                        + LONGEST_WAIT);
    }
}
