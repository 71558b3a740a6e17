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
}
