package org.payledger.server.process;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.store.StoreReader;
import org.payledger.server.api.Documents;
import org.payledger.server.http.Json;
import org.payledger.server.shipping.Volumes;
import org.payledger.storage.files.Disk;

/** Writes the end of a journal for an operator, in the feed's format. It blocks. */
record TransactionList(StoreReader store, int shard, Ids ids, Volumes volumes) {
    /** Up to here the records have left the nodes. */
    long floor() {
        return new Catalogue(store).floor();
    }

    /** The last transaction after one position, and up to another. */
    Optional<Recorded> lastBetween(long after, long upTo) {
        HotReader journal = journal();
        for (long position = upTo; position > after; position--) {
            Recorded recorded = read(journal, position);
            if (!(recorded.cause() instanceof Cause.Seal)) return Optional.of(recorded);
        }
        return Optional.empty();
    }

    /** The last position up to which no transaction is later than a time. */
    long lastUpTo(long micros) {
        long least = new Catalogue(store).floorTime() > micros ? 0 : floor();
        for (long most = store.lastPosition(); least < most;) {
            long middle = (least + most + 1) / 2;
            if (lastBetween(least, middle).filter(last -> last.time() > micros).isEmpty()) least = middle;
            else
                most = middle - 1;
        }
        return least;
    }

    Path write(long after, Path file) throws IOException {
        HotReader journal = journal();
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(draft))) {
            for (long position = after + 1; position <= store.lastPosition(); position++) {
                Recorded recorded = read(journal, position);
                if (recorded.cause() instanceof Cause.Seal) continue;
                out.write(Json.bytes(json -> Documents.transaction(json, ids, recorded)));
                out.write('\n');
            }
        }
        Disk.sync(draft);
        return Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private HotReader journal() {
        var journal = new HotReader(store);
        journal.supply(position -> {
            try {
                return volumes.read(journal.catalogue.volumeOf(position), position);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return journal;
    }

    private Recorded read(HotReader journal, long position) {
        return new Recorded(shard, position, ShortRecords.read(journal::read, position));
    }
}
