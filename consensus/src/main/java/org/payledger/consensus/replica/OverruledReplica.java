package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.SetAside;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.migration.EarlierFiles;

/** Reads the files of a replica that was set aside. */
record OverruledReplica(Path directory, ReplicaDirectory files) implements SetAside {
    private static final int SEGMENT_BYTES = 16 << 10;

    @Override
    public @Nullable Path checkpoint() throws IOException {
        Manifest latest = latest();
        return latest.index() == 0 ? null : files.checkpoints().filesOf(latest);
    }

    @Override
    public void replay(Consumer<ByteBuffer> entries) throws IOException {
        Manifest latest = latest();
        try (Log log = Log.open(files.log(), SEGMENT_BYTES, new EarlierFiles())) {
            long last = new ReplicaFiles(log, latest).last().index();
            for (long index = latest.index() + 1; index <= last; index++) {
                Entry entry = log.read(index, index).getFirst();
                if (entry.kind() == Entry.Kind.DATA) entries.accept(ByteBuffer.wrap(entry.data()));
            }
        }
    }

    private Manifest latest() throws IOException {
        return files.checkpoints().latest(new EarlierFiles()::manifest);
    }
}
