package org.payledger.tools.chaos.history;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Views.Balance;
import org.payledger.tools.chaos.history.Views.StatementRow;

/** What a client put together from many answers, such as a list that it read to its end through any nodes. */
public sealed interface Listing {
    record Balances(Instant asOf, List<Balance> rows) implements Listing {}

    record Statement(Window window, String account, @Nullable Instant from, Instant asOf, long openingBalance,
            long closingBalance, List<StatementRow> rows, @Nullable Long owed) implements Listing {}

    /** The ids of the payments that an account made or took, after one time and up to another. */
    record Payments(Window window, String account, Instant from, Instant to, List<String> ids) implements Listing {}

    /** The ids on the first page of a partition of the feed after a time. */
    record Rewound(Window window, int partition, Instant from, List<String> ids) implements Listing {}

    /** The open and the closed exceptions, once every write had its answer. */
    record Exceptions(Window window, List<Views.ListedException> rows) implements Listing {}

    /** The keys under which a program tried to pay one order, and the payment that it believes to have made. */
    record Order(List<String> keys, @Nullable String payment) implements Listing {}

    /** A partition of the feed as a reader that followed it during the faults saw it, each row by its hash code. */
    record FollowedFeed(int partition, List<Integer> rows) implements Listing {}

    /** The ids that a search found. Only payments have such a reference. */
    record ByReference(Window window, String reference, List<String> ids) implements Listing {}

    /** @param expected by the charge's notices, all of which had been answered */
    record ByCharge(String charge, List<String> expected, List<String> ids) implements Listing {}

    record TrialBalance(Window window, Instant from, Instant asOf, List<Views.TrialRow> rows) implements Listing {}
}
