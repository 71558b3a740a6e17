package org.payledger.server.shipping;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.payledger.server.objects.ObjectStore;

/** Counts the calls of a store, and the bytes that are written to it. */
final class MeteredStore implements ObjectStore {
    private final ObjectStore store;
    private final Counter writes;
    private final Counter reads;
    private final Counter listings;
    private final Counter deletions;
    private final Counter written;

    MeteredStore(ObjectStore store, MeterRegistry registry) {
        this.store = store;
        writes = requests("put", registry);
        reads = requests("get", registry);
        listings = requests("list", registry);
        deletions = requests("delete", registry);
        written = Counter.builder("payledger.archive.written").baseUnit("bytes")
                .description("What this node has uploaded to the archive").register(registry);
    }

    private static Counter requests(String kind, MeterRegistry registry) {
        return Counter.builder("payledger.archive.requests").tag("kind", kind)
                .description("Requests to the archive, counting one for a file or a listing of any size")
                .register(registry);
    }

    @Override
    public boolean create(String name, byte[] bytes) throws IOException {
        writes.increment();
        boolean created = store.create(name, bytes);
        written.increment(bytes.length);
        return created;
    }

    @Override
    public void upload(String name, Path file) throws IOException {
        writes.increment();
        store.upload(name, file);
        written.increment((double) Files.size(file));
    }

    @Override
    public byte[] read(String name, long from, int mostBytes) throws IOException {
        reads.increment();
        return store.read(name, from, mostBytes);
    }

    @Override
    public void download(String name, Path file) throws IOException {
        reads.increment();
        store.download(name, file);
    }

    @Override
    public List<Listed> list(String folder, String after, String before) throws IOException {
        listings.increment();
        return store.list(folder, after, before);
    }

    @Override
    public void delete(String name) throws IOException {
        deletions.increment();
        store.delete(name);
    }

    @Override
    public void requireFit(String folder) throws IOException {
        store.requireFit(folder);
    }

    @Override
    public String describe(String name) {
        return store.describe(name);
    }

    @Override
    public void close() {
        store.close();
    }
}
