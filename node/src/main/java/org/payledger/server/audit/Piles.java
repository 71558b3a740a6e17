package org.payledger.server.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.server.audit.findings.Unchecked;

/**
 * Brings together the records that have the same hash, however many there are, in half a megabyte. It deals them into piles in a
 * scratch file, and deals a pile that is too large again by the next bits of the hash. Any thread may use it.
 */
final class Piles implements AutoCloseable {
    /** The records of one pile, in no order. */
    @FunctionalInterface
    interface Pile {
        /** Gives each as a buffer whose position is at its start, and which is good only during the call. */
        void forEach(Consumer<ByteBuffer> visitor);
    }

    private static final int BITS = 6;
    private static final int BLOCK_BYTES = 8 << 10;
    private static final long NO_BLOCK = -1;

    /** A pile's blocks. Each begins with the offset of the one before. */
    private static final class Chain {
        final ByteBuffer last = ByteBuffer.allocate(BLOCK_BYTES).putLong(NO_BLOCK);
        long records;
    }

    private final Path scratch;
    private final int recordBytes;
    private final int maxRecords;
    private final ToLongFunction<ByteBuffer> hash;
    private final Map<Integer, Chain> chains = new TreeMap<>();
    private @Nullable FileChannel file;
    private boolean closed;

    /**
     * @param maxRecords the most that a pile is given with, unless they all have one hash
     * @param hash of the record at a buffer's position, which it leaves there
     */
    Piles(Path scratch, int recordBytes, int maxRecords, ToLongFunction<ByteBuffer> hash) {
        this.scratch = scratch;
        this.recordBytes = recordBytes;
        this.maxRecords = maxRecords;
        this.hash = hash;
    }

    /** Takes the next record of a buffer. */
    synchronized void add(ByteBuffer from) {
        requireOpen();
        Chain chain = chains.computeIfAbsent((int) hash.applyAsLong(from) & ((1 << BITS) - 1), _ -> new Chain());
        if (chain.last.remaining() < recordBytes) spill(chain.last);
        from.get(chain.last.array(), chain.last.arrayOffset() + chain.last.position(), recordBytes);
        chain.last.position(chain.last.position() + recordBytes);
        chain.records++;
    }

    synchronized void forEachPile(Consumer<Pile> visitor) {
        forEachPile(visitor, Long.SIZE - BITS);
    }

    private synchronized void forEachPile(Consumer<Pile> visitor, int bitsLeft) {
        requireOpen();
        for (Chain chain : chains.values()) {
            if (chain.records <= maxRecords || bitsLeft <= 0) {
                visitor.accept(each -> read(chain, each));
                continue;
            }
            try (var smaller = new Piles(scratch.resolveSibling(scratch.getFileName() + "+"), recordBytes, maxRecords,
                    record -> hash.applyAsLong(record) >>> BITS)) {
                read(chain, smaller::add);
                smaller.forEachPile(visitor, bitsLeft - BITS);
            }
        }
    }

    private void read(Chain chain, Consumer<ByteBuffer> visitor) {
        ByteBuffer block = chain.last.duplicate().flip();
        while (true) {
            for (int at = Long.BYTES; at + recordBytes <= block.limit(); at += recordBytes)
                visitor.accept(block.position(at));
            if (block.getLong(0) == NO_BLOCK) return;
            block = blockAt(block.getLong(0));
        }
    }

    private void spill(ByteBuffer block) {
        try {
            FileChannel out = file();
            long at = out.position();
            for (block.clear(); block.hasRemaining();)
                out.write(block);
            block.clear().putLong(at);
        } catch (IOException e) {
            close();
            throw failure(e);
        }
    }

    private ByteBuffer blockAt(long at) {
        try {
            ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
            while (block.hasRemaining()) {
                if (file().read(block, at + block.position()) < 0) throw new EOFException();
            }
            return block;
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private FileChannel file() throws IOException {
        if (file == null) file = FileChannel.open(scratch, CREATE, READ, WRITE, DELETE_ON_CLOSE);
        return file;
    }

    /** It says nothing against the replica's own files. */
    private Unchecked failure(IOException cause) {
        return new Unchecked("its scratch file " + scratch + " failed: " + cause);
    }

    private void requireOpen() {
        if (closed) throw new Unchecked("its scratch file has been given up");
    }

    @Override
    public synchronized void close() {
        closed = true;
        chains.clear();
        try {
            if (file != null) file.close();
        } catch (IOException _) {
            // Nothing in it is needed any more.
        }
    }
}
