package org.payledger.tools.reconcile;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Hashes;
import org.payledger.storage.files.FileFailures;

/**
 * Groups any number of items by a key in bounded memory. They are hashed into temporary files, and a file with too
 * many to load is hashed again. Any thread may add.
 */
final class Spill<T> implements AutoCloseable {
    private static final int FILES = 256;
    private static final int READERS = 3;
    private static final int MAX_DEPTH = 3;

    private static final class Bucket {
        final FileChannel file = FileChannel.open(Files.createTempFile("payledger-reconcile", ""), READ, WRITE,
                DELETE_ON_CLOSE);
        final DataOutputStream out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
        long count;

        Bucket() throws IOException {}

        synchronized void add(byte[] item) throws IOException {
            out.writeInt(item.length);
            out.write(item);
            count++;
        }

        synchronized void drain(Consumer<byte[]> consumer) throws IOException {
            out.flush();
            try (var in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))))) {
                for (long i = 0; i < count; i++) {
                    consumer.accept(in.readNBytes(in.readInt()));
                }
            }
        }
    }

    private final List<Bucket> buckets = new ArrayList<>();
    private final Codec<T> codec;
    private final Function<T, String> key;
    private final int maxLoaded;
    private final int depth;

    /** {@code maxLoaded} is the most items that each of a few threads holds in memory at once. */
    Spill(Codec<T> codec, Function<T, String> key, int maxLoaded) throws IOException {
        this(codec, key, maxLoaded, 0);
    }

    private Spill(Codec<T> codec, Function<T, String> key, int maxLoaded, int depth) throws IOException {
        this.codec = codec;
        this.key = key;
        this.maxLoaded = maxLoaded;
        this.depth = depth;
        for (int i = 0; i < FILES; i++) {
            buckets.add(new Bucket());
        }
    }

    void add(T item) {
        try {
            buckets.get(Math.floorMod(Hashes.mix(key.apply(item).hashCode() + ((long) depth << 32)), FILES))
                    .add(codec.encode(item));
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** Passes on all the items of each key, from several threads. Call it once, after the last {@link #add}. */
    void forEachGroup(Consumer<List<T>> consumer) {
        var readers = new Workers(depth == 0 ? READERS : 1);
        buckets.forEach(bucket -> readers.run(() -> group(bucket, consumer)));
        readers.awaitAll();
    }

    private void group(Bucket bucket, Consumer<List<T>> consumer) {
        try {
            if (bucket.count > maxLoaded && depth < MAX_DEPTH) {
                try (var finer = new Spill<>(codec, key, maxLoaded, depth + 1)) {
                    bucket.drain(bytes -> finer.add(codec.decode(bytes)));
                    finer.forEachGroup(consumer);
                }
            } else {
                Map<String, List<T>> groups = new HashMap<>();
                bucket.drain(bytes -> {
                    T item = codec.decode(bytes);
                    groups.computeIfAbsent(key.apply(item), _ -> new ArrayList<>(3)).add(item);
                });
                groups.values().forEach(consumer);
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** The files have no names once they are open. */
    private static UncheckedIOException failure(IOException cause) {
        return new UncheckedIOException(
                FileFailures.named(Path.of(System.getProperty("java.io.tmpdir")), "using a temporary file", cause));
    }

    @Override
    public void close() throws IOException {
        for (Bucket bucket : buckets) {
            bucket.file.close();
        }
    }
}
