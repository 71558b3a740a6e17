package org.payledger.tools.processor;

import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.processor.model.Fates;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** How the processor behaves, as command-line options. */
public final class Mischief {
    private static final String DEFAULT = " Default: ${DEFAULT-VALUE}";

    enum Mix {
        STANDARD, CALM, EVENTFUL
    }

    @Option(names = "--seed", description = "Decides every charge's fate." + DEFAULT)
    long seed = 1;

    @Option(names = "--fates", description = "standard: the benchmark's mix; calm or eventful: every kind of fact, rarely or often."
            + DEFAULT)
    Mix mix = Mix.EVENTFUL;

    @Option(names = "--gap", paramLabel = "MS", description = "Time between the facts of one charge." + DEFAULT)
    int gapMillis = 250;

    @Option(names = "--duplicate", paramLabel = "P", description = "Chance that an event is sent twice." + DEFAULT)
    double duplicate = 0.2;

    @Option(names = "--reorder", paramLabel = "P", description = "Chance that later events overtake one." + DEFAULT)
    double reorder = 0.2;

    @Option(names = "--delay", paramLabel = "P", description = "Chance that an event is held back." + DEFAULT)
    double delay = 0.02;

    @Option(names = "--max-delay", paramLabel = "MS", description = "The longest that it is held." + DEFAULT)
    int maxDelayMillis = 5_000;

    @Option(names = "--lose-request", paramLabel = "P", description = "Chance that a delivery is lost." + DEFAULT)
    double loseRequest = 0.05;

    @Option(names = "--lose-reply", paramLabel = "P", description = "Chance that the answer is lost." + DEFAULT)
    double loseReply = 0.05;

    @Option(names = "--never-push", paramLabel = "P", description = "Chance that an event is only listed." + DEFAULT)
    double neverPush = 0.01;

    @Option(names = "--second-id", paramLabel = "P", description = "Chance that a fact gets two events." + DEFAULT)
    double secondId = 0.02;

    @Option(names = "--outage", paramLabel = "SECONDS", description = "Stop sending for this long, then flood."
            + DEFAULT)
    int outageSeconds = 0;

    @Option(names = "--outage-every", paramLabel = "SECONDS", description = "Time between outages." + DEFAULT)
    int outageEverySeconds = 60;

    @Option(names = "--batch", paramLabel = "N", description = "The most events in one request." + DEFAULT)
    int batch = 1;

    /** The defaults, changed by these options. */
    public static Mischief of(String... options) {
        Mischief mischief = new Mischief();
        new CommandLine(mischief).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(options);
        return mischief;
    }

    public Fates fates() {
        return switch (mix) {
            case STANDARD -> Fates.standard(seed);
            case CALM -> Fates.calm(seed);
            case EVENTFUL -> Fates.eventful(seed);
        };
    }

    public void validate() {
        for (double chance : new double[]{duplicate, reorder, delay, loseRequest, loseReply, neverPush, secondId}) {
            require(chance >= 0 && chance <= 1, "a chance is from 0 to 1, so 20% is 0.2; got " + chance);
        }
        require(batch >= 1 && batch <= 1_000, "--batch is from 1 to 1000");
        require(gapMillis > 0 && maxDelayMillis > 0 && outageEverySeconds > 0 && outageSeconds >= 0,
                "--gap, --max-delay and --outage-every must be positive, and --outage not negative");
    }

    private static void require(boolean condition, String message) {
        if (!condition) throw new CommandFailure(message, CommandLine.ExitCode.USAGE);
    }
}
