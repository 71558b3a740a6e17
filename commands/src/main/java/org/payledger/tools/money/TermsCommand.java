package org.payledger.tools.money;

import org.payledger.client.model.PayoutTerms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger account terms}. */
@Command(name = "terms", description = "Replace a merchant's payout terms. An option that you leave out counts as 0. To remove the terms, give no option.")
public final class TermsCommand extends KeyedCommand {
    @Parameters(paramLabel = "ID")
    private String merchant;

    @Option(names = "--delay-days", paramLabel = "DAYS", description = "Withhold each UTC day's sales for so many days.")
    private int delayDays;

    @Option(names = "--reserve-bps", paramLabel = "BPS", description = "After that, withhold this share of them. 1000 is 10%%.")
    private int reserveBps;

    @Option(names = "--reserve-days", paramLabel = "DAYS", description = "Release that share so many days after the sale.")
    private int reserveDays;

    @Override
    void move() {
        var terms = new PayoutTerms(delayDays, reserveBps, reserveDays);
        views().update(send((client, key) -> client.setTerms(key, merchant, terms)));
    }
}
