package org.payledger.tools.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.payledger.server.archive.Deferral;
import org.payledger.server.objects.ObjectStore;

/**
 * The source of a restore that has left all its history there, as the new nodes see it. A simulated store would be fetched before
 * its first request, so whole files arrive damaged until it is told otherwise. Blocks can be read meanwhile.
 */
final class RestoreSource implements ObjectStore {
    static final Deferral ALL_HISTORY = new Deferral("s3://restore-source", 0, Long.MAX_VALUE, Runnable::run);

    boolean withholdsFiles = true;
    boolean isDown;
    private final ObjectStore store;

    RestoreSource(Cluster restored, ObjectStore store) {
        this.store = store;
        restored.bucket.apart.put(ALL_HISTORY.location(), _ -> this);
    }

    static boolean isNeededBy(Cluster restored) {
        return restored.running().stream().flatMap(node -> node.hosts().stream())
                .anyMatch(host -> host.usage().remoteBytes() > 0);
    }

    @Override
    public byte[] read(String name, long from, int mostBytes) throws IOException {
        if (isDown) throw new IOException(describe(name) + ": timed out");
        byte[] bytes = store.read(name, from, mostBytes);
        if (withholdsFiles && store.read(name, from + mostBytes, 1).length == 0) bytes[bytes.length - 1] ^= 1;
        return bytes;
    }

    @Override
    public String describe(String name) {
        return store.describe(name);
    }

    @Override
    public boolean create(String name, byte[] bytes) {
        throw onlyReads();
    }

    @Override
    public void upload(String name, Path file) {
        throw onlyReads();
    }

    @Override
    public void download(String name, Path file) {
        throw onlyReads();
    }

    @Override
    public List<Listed> list(String folder, String after, String before) {
        throw onlyReads();
    }

    @Override
    public void delete(String name) {
        throw onlyReads();
    }

    private static AssertionError onlyReads() {
        return new AssertionError("a restored node only reads ranges of its source");
    }
}
