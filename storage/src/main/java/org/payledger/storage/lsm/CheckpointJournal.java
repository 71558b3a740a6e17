package org.payledger.storage.lsm;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Slice;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.BlockCache;
import org.payledger.storage.lsm.run.JournalPage;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.Shape;

/** Reads single records of a checkpoint's journal. It opens only the run that holds them. */
final class CheckpointJournal {
    private CheckpointJournal() {}

    /** Returns null if the journal does not reach the position. */
    static byte @Nullable [] read(Path checkpoint, long position) throws IOException {
        Manifest manifest = Manifest.ofCheckpoint(checkpoint);
        if (position < 1 || position > manifest.lastPosition()) return null;
        if (position > manifest.lastPosition() - manifest.journalTail().size()) {
            return manifest.journalTail().get(JournalPage.indexOf(position));
        }
        byte[] key = JournalPage.key(position);
        long prefix = Bytes.prefix(key, 0, key.length);
        for (RunInfo info : manifest.runs()) {
            if (!info.tree().equals(Shape.ALL.get(Shape.JOURNAL).name()) || prefix < info.lowestPrefix()
                    || prefix > info.highestPrefix()) {
                continue;
            }
            if (Stub.replaces(checkpoint.resolve(info.file())))
                throw new IOException("a restore has yet to fetch " + info.file());
            Run run = Run.alone(checkpoint.resolve(info.file()), info);
            try {
                Row page = run.cursor(key, BlockCache.NONE).next();
                if (page != null && Arrays.equals(page.copyKey(), key)) return record(page, position);
            } finally {
                run.close();
            }
        }
        throw new DamagedStore(checkpoint, "journal position " + position + " is missing");
    }

    private static byte[] record(Row page, long position) {
        var reader = new JournalPage.Reader();
        var record = new Slice();
        reader.open(position, ByteBuffer.wrap(page.copyValue()));
        reader.record(position, record);
        return Arrays.copyOfRange(record.bytes, record.offset, record.offset + record.length);
    }
}
