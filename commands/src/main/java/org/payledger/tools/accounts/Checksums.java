package org.payledger.tools.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.payledger.client.model.NewAccount;

/** A checksum of each batch of accounts in one reading of a file, by which a later reading notices a change. */
final class Checksums {
    static final int BATCH_ROWS = 500;

    private final CRC32C running = new CRC32C();
    private final List<Long> afterBatch = new ArrayList<>();
    private long rows;

    void add(NewAccount account) {
        running.update(account.toString().getBytes(UTF_8));
        if (++rows % BATCH_ROWS == 0) afterBatch.add(running.getValue());
    }

    /** Whether the whole batches that have been read are the first ones of another reading. */
    boolean isStartOf(Checksums other) {
        return afterBatch.isEmpty() || (rows <= other.rows
                && afterBatch.getLast().equals(other.afterBatch.get(afterBatch.size() - 1)));
    }

    boolean isAllOf(Checksums other) {
        return rows == other.rows && running.getValue() == other.running.getValue();
    }
}
