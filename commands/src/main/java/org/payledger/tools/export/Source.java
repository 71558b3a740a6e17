package org.payledger.tools.export;

import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.Pages;
import org.payledger.client.model.Balance;
import org.payledger.client.model.Page;
import org.payledger.client.model.Transaction;

/** What can be exported, and how one partition of it is read. */
enum Source {
    BALANCES, ENTRIES;

    List<String> header() {
        return this == BALANCES ? Row.OfBalance.HEADER : Row.OfEntry.HEADER;
    }

    /** Hands each page of a partition to {@code sink}, in order. */
    void read(LedgerClient client, int partition, int partitions, @Nullable Instant from, Instant asOf,
            Consumer<List<? extends Row>> sink) {
        if (this == BALANCES) {
            readBalances(client.balances(asOf, partition, partitions), sink);
        } else {
            readEntries(client, partition, from, asOf, sink);
        }
    }

    private static void readBalances(Pages<Balance> balances, Consumer<List<? extends Row>> sink) {
        String cursor = null;
        do {
            Page<Balance> page = balances.page(cursor);
            sink.accept(page.data().stream().map(one -> new Row.OfBalance(one.id(), one.currency(), one.balance()))
                    .toList());
            cursor = page.nextCursor();
        } while (cursor != null);
    }

    private static void readEntries(LedgerClient client, int partition, @Nullable Instant from, Instant asOf,
            Consumer<List<? extends Row>> sink) {
        Page<Transaction> page = from == null ? client.feed(partition, null) : client.feedAfter(partition, from);
        while (!page.data().isEmpty()) {
            sink.accept(page.data().stream().filter(transaction -> !transaction.time().isAfter(asOf))
                    .flatMap(Source::rows).toList());
            if (page.data().getLast().time().isAfter(asOf)) return;
            page = client.feed(partition, page.nextCursor());
        }
    }

    private static Stream<Row> rows(Transaction of) {
        return of.entries().stream().map(entry -> new Row.OfEntry(of.id(), of.type(), of.time(), entry.account(),
                entry.currency(), entry.amount(), of.payment(), of.metadata()));
    }
}
