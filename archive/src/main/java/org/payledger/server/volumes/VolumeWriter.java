package org.payledger.server.volumes;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Subject;
import org.payledger.server.volumes.VolumeFiles.Block;
import org.payledger.server.volumes.VolumeFiles.Head;
import org.payledger.server.volumes.VolumeFiles.Item;
import org.payledger.server.volumes.VolumeFiles.Piece;
import org.payledger.server.volumes.VolumeFiles.Root;

/** Writes a volume. A call that fails to upload may be repeated. One thread at a time uses it. */
public final class VolumeWriter {
    /** A look-up fetches and unpacks one block. */
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int LEVEL = 3;

    private record Unsent(String name, byte[] bytes) {}

    private final VolumeFiles files;
    private final Era era;
    private final int pieceBytes;
    private final Path scratch;
    private final Encoder block = new Encoder(2 * BLOCK_BYTES);
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private final List<Block> blocks = new ArrayList<>();
    private final List<Piece> pieces = new ArrayList<>();
    private final Queue<Unsent> unsent = new ArrayDeque<>();
    private long blockFirst;

    /** @param scratch a file that it may write and delete */
    public VolumeWriter(VolumeFiles files, Era era, int pieceBytes, Path scratch) {
        this.files = files;
        this.era = era;
        this.pieceBytes = pieceBytes;
        this.scratch = scratch;
    }

    /** Takes the era's next transaction. */
    public void add(Subject subject) {
        if (block.size() == 0) blockFirst = subject.position();
        Item.CODEC.write(block, new Item(subject.record(), Objects.requireNonNull(subject.rows())));
        boolean isLast = subject.position() == era.last();
        if (isLast || block.size() >= Math.min(BLOCK_BYTES, pieceBytes)) endBlock();
        if (isLast || body.size() >= pieceBytes) endPiece();
    }

    /** Uploads the pieces that are full. */
    public void flush() throws IOException {
        for (; !unsent.isEmpty(); unsent.remove())
            files.put(unsent.element().name, unsent.element().bytes, scratch);
    }

    /** Uploads the root, once all the transactions have been added, and returns the volume's digest. */
    public Digest finish() throws IOException {
        flush();
        byte[] root = Root.CODEC.encode(new Root(Root.FORMAT, era, pieces));
        var name = new VolumeFiles.Name(files.shard(), era.first(), VolumeFiles.digestOf(root));
        files.put(name.root(), root, scratch);
        return name.digest();
    }

    private void endBlock() {
        byte[] plain = block.take();
        byte[] packed = Zstd.compress(plain, LEVEL);
        blocks.add(new Block(blockFirst, body.size(), packed.length, plain.length, VolumeFiles.digestOf(packed)));
        body.writeBytes(packed);
    }

    private void endPiece() {
        byte[] head = Head.CODEC.encode(new Head(blocks));
        byte[] bytes = ByteBuffer.allocate(head.length + body.size()).put(head).put(body.toByteArray()).array();
        pieces.add(new Piece(blocks.getFirst().first(), head.length, bytes.length, VolumeFiles.digestOf(head)));
        unsent.add(new Unsent(pieces.getLast().name(), bytes));
        blocks.clear();
        body.reset();
    }
}
