package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopyBudgetTest {
    private final CopyBudget budget = new CopyBudget(100);

    @Test
    void allGroupsTogetherAskOneSourceForNoMoreThanTheBudget() {
        budget.note(0, 1, 60, 0);
        assertThat(budget.mayAsk(1)).isTrue();
        budget.note(1, 1, 40, 0);
        assertThat(budget.mayAsk(1)).isFalse();
        budget.release(0);
        assertThat(budget.mayAsk(1)).isTrue();
    }

    @Test
    void aSlowSourceHoldsUpNoOther() {
        budget.note(0, 1, 100, 0);
        assertThat(budget.mayAsk(2)).isTrue();
        budget.note(1, 2, 10, 0);
        assertThat(budget.mayAsk(2)).isFalse();
    }

    @Test
    void twoCopiesNeverCountOnTheSameRoom() {
        assertThat(budget.reserve(0, 1, 800, 1000)).isZero();
        assertThat(budget.reserve(1, 1, 800, 1000)).isEqualTo(800);
        assertThat(budget.isIdle()).isFalse();
        budget.release(0);
        assertThat(budget.reserve(1, 1, 800, 1000)).isZero();
    }
}
