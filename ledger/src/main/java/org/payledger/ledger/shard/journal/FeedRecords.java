package org.payledger.ledger.shard.journal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.state.Effort;
import org.payledger.ledger.store.StoreReader;

/**
 * The journal's records, for one page of the feed. A success can be read only with its payment, which lies in another
 * block, and a reader holds one block at a time. So this reads the page's records first, and then their payments in
 * order, which decompresses each block once. Any other record is read when it is asked for.
 */
final class FeedRecords implements LongFunction<byte[]> {
    private final StoreReader store;
    private final long first;
    private final List<byte[]> page;
    private final long[] paymentPositions;
    private final List<byte[]> payments;

    /** @param floor no record up to this position is read ahead, since it may have left the store */
    FeedRecords(StoreReader store, long floor, long after, int limit) {
        this.store = store;
        first = Math.max(floor, after) + 1;
        page = read(LongStream.rangeClosed(first, Math.min(after + limit, store.lastPosition())).toArray());
        paymentPositions = LongStream.range(first, first + page.size())
                .map(position -> ShortRecords.paymentOf(page.get((int) (position - first)), position))
                .filter(payment -> payment > floor && payment < first).sorted().toArray();
        payments = read(paymentPositions);
    }

    @Override
    public byte[] apply(long position) {
        if (position >= first && position < first + page.size()) return page.get((int) (position - first));
        int index = Arrays.binarySearch(paymentPositions, 0, payments.size(), position);
        return index >= 0 ? payments.get(index) : store.read(position);
    }

    /** As many of them as a page has room and time for. */
    private List<byte[]> read(long[] positions) {
        Effort effort = Effort.forPage(store);
        List<byte[]> records = new ArrayList<>();
        for (int bytes = 0; records.size() < positions.length && bytes < Frames.FULL_PAGE_BYTES && !effort.isSpent();) {
            records.add(store.read(positions[records.size()]));
            bytes += records.getLast().length;
        }
        return records;
    }
}
