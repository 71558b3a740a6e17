package org.payledger.tools.chaos.history;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.payledger.tools.chaos.history.Views.Transaction;

/**
 * A whole run.
 *
 * @param feed each partition's transactions, read from the start once every write had its answer
 */
public record History(Collection<Exchange> exchanges, Collection<Listing> listings, List<List<Transaction>> feed,
        Rules rules) {
    public History(Collection<Exchange> exchanges, Collection<Listing> listings, List<List<Transaction>> feed) {
        this(exchanges, listings, feed, Rules.DEFAULTS);
    }

    /** Writes {@code exchanges.txt} and {@code feed.txt}, one line for each attempt and each transaction. */
    public void save(Path directory) throws IOException {
        try (Writer out = Files.newBufferedWriter(directory.resolve("exchanges.txt"))) {
            for (Exchange exchange : exchanges)
                out.write(exchange + "\n");
        }
        try (Writer out = Files.newBufferedWriter(directory.resolve("feed.txt"))) {
            for (int partition = 0; partition < feed.size(); partition++) {
                for (Transaction transaction : feed.get(partition))
                    out.write(partition + " " + transaction + "\n");
            }
        }
    }
}
