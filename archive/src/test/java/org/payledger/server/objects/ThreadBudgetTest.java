package org.payledger.server.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.payledger.server.objects.ThreadBudget.Permit;

class ThreadBudgetTest {
    private String mounts = "old";
    private final ThreadBudget budget = new ThreadBudget(() -> mounts);

    @Test
    void threadsThatEndCanBeUsedAgain() {
        takeAll(false).forEach(budget::giveBack);

        assertThat(takeAll(false)).hasSize(ThreadBudget.MOST).filteredOn(permit -> !permit.needsProbe())
                .hasSize(ThreadBudget.UNPROBED);
    }

    @Test
    void aNewMountIsTriedThoughEveryThreadHangs() {
        assertThat(takeAll(true)).hasSize(ThreadBudget.MOST_FOR_LISTINGS);
        assertThat(takeAll(false)).isEmpty();

        mounts = "new";

        assertThat(takeAll(false)).hasSize(ThreadBudget.MOST - ThreadBudget.UNPROBED).allMatch(Permit::needsProbe);
    }

    private List<Permit> takeAll(boolean isListing) {
        return Stream.generate(() -> budget.take(isListing)).limit(10_000).takeWhile(Objects::nonNull).toList();
    }
}
