package org.payledger.tools.chaos.check;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.payledger.tools.chaos.check.Journal.Commit;

/** What the feed shows of jumps in ledger time, after which a hold that was placed while it lagged is captured beyond its expiry time. */
record Jumps(Journal journal) {
    private static final Duration LONGEST_COUNTED_STEP = Duration.ofSeconds(1);

    /**
     * The ledger time up to a commit that must count as having passed. That is all of it, unless ledger time has outrun
     * the clients' own. From then on, any long step on the commit's partition may have been a jump. So may one
     * during a hold's own life, if its capture was sent in time and is stamped over a step later than that.
     */
    Duration leastAge(Instant since, Commit commit, Duration leastRealAge, Duration life) {
        Duration age = Duration.between(since, timeOf(commit));
        boolean outrun = leastRealAge.compareTo(life) <= 0
                && age.minus(leastRealAge).compareTo(LONGEST_COUNTED_STEP) > 0;
        if (!outrun && !isAhead(commit)) return age;
        List<Commit> partition = journal.partitions().stream().filter(commits -> commits.contains(commit)).findAny()
                .orElseThrow();
        for (int i = partition.indexOf(commit); i > 0 && timeOf(partition.get(i)).isAfter(since); i--) {
            Duration step = Duration.between(timeOf(partition.get(i - 1)), timeOf(partition.get(i)));
            if (step.compareTo(LONGEST_COUNTED_STEP) > 0) age = age.minus(step);
        }
        return age;
    }

    private boolean isAhead(Commit commit) {
        Commit first = journal.partitions().stream().flatMap(commits -> commits.stream().limit(1))
                .min(Comparator.comparing(Jumps::timeOf)).orElseThrow();
        Duration real = Duration.ofNanos(commit.window().end() - first.window().start());
        return Duration.between(timeOf(first), timeOf(commit)).compareTo(real.plus(LONGEST_COUNTED_STEP)) > 0;
    }

    private static Instant timeOf(Commit commit) {
        return commit.transaction().time();
    }
}
