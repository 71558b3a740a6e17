package org.payledger.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BooksTest {
    private final Books books = new Books(3, 2);

    @Test
    void aReadMustHoldWhatAnyLoopSawAcknowledgedBeforeItBegan() {
        books.sent(0, 1, 100);
        books.acknowledged(0, 1, 100);
        books.sent(1, 1, -30);
        books.acknowledged(1, 1, -30);
        assertThat(books.endRead(1, books.beginRead(1))).isEqualTo(new Books.Range(70, 70));
        assertThat(books.touched(1)).isTrue();
        assertThat(books.touched(2)).isFalse();
    }

    @Test
    void aReadMayHoldOrMissWhatRanBesideIt() {
        books.sent(0, 1, 100);
        Books.Start start = books.beginRead(1);
        books.acknowledged(0, 1, 100);
        books.sent(1, 1, -30);
        assertThat(books.endRead(1, start)).isEqualTo(new Books.Range(-30, 100));
    }

    @Test
    void anotherGeneratorsUnansweredRequestsWidenTheRangeAsOwnOnesDo() {
        var other = new Books(1, 1);
        other.sent(0, 0, 100);
        other.acknowledged(0, 0, 100);
        other.sent(0, 0, 30);
        other.sent(0, 0, -7);
        var own = new Books(1, 1);
        own.sent(0, 0, 1000);
        own.acknowledged(0, 0, 1000);

        own.include(0, other.endRead(0, other.beginRead(0)));

        assertThat(own.endRead(0, own.beginRead(0))).isEqualTo(new Books.Range(1093, 1130));
    }
}
