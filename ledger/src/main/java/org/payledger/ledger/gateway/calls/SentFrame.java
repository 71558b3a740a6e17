package org.payledger.ledger.gateway.calls;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.flat.ReplyReader;

/** A frame that has been answered, from which single calls are taken to be {@linkplain Recall sent again}. */
final class SentFrame {
    private static final int PASS = Codec.tagOf(Command.Pass.class);

    private final Calls calls;
    private final int shard;
    private final ShardPort.Access access;
    private final byte[] frame;
    private List<byte[]> split = List.of();

    SentFrame(Calls calls, int shard, ShardPort.Access access, byte[] frame) {
        this.calls = calls;
        this.shard = shard;
        this.access = access;
        this.frame = frame;
    }

    /** Gives the receiver of the call at an index the reply that it gets once the shard has what it lacks. */
    void recall(int index, Reply.Archived lack, VolumePort archive, Calls.Receiver receiver) {
        if (split.isEmpty()) split = split();
        var recall = new Recall(calls, archive, shard, split.get(index));
        (access == ShardPort.Access.READ ? recall.query(lack) : recall.command(lack, this::send)).thenAccept(reply -> {
            var out = new Encoder(256);
            Frames.start(out);
            Frames.REPLIES.write(out, reply);
            var reader = new ReplyReader();
            reader.open(out.take());
            receiver.receive(reader.next(), reader);
        }).whenComplete((_, failure) -> {
            if (failure != null) receiver.fail(failure);
        });
    }

    /** A command goes with the pass that it had, or none, since what it brings is no newer than that. */
    private CompletableFuture<Reply> send(byte[] call) {
        byte[] first = split.getFirst();
        boolean hasPass = Byte.toUnsignedInt(first[0]) == PASS;
        var out = new Encoder(call.length + 64);
        Frames.start(out);
        if (hasPass) out.writeRaw(first, 0, first.length);
        out.writeRaw(call, 0, call.length);
        return calls.sendAlone(shard, access, out, hasPass ? 2 : 1);
    }

    private List<byte[]> split() {
        Codec<?> codec = access == ShardPort.Access.READ ? Frames.QUERIES : Frames.COMMANDS;
        List<byte[]> each = new ArrayList<>();
        var in = new Decoder(frame);
        for (Frames.open(in); in.hasMore();) {
            int start = in.position();
            codec.read(in);
            each.add(Arrays.copyOfRange(frame, start, in.position()));
        }
        return each;
    }
}
