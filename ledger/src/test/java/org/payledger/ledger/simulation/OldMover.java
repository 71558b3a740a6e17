package org.payledger.ledger.simulation;

import java.util.concurrent.CompletableFuture;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Moves slots with the commands that 0.3.0 logged. They must have one owner, and no more than a page of rows. */
final class OldMover {
    private static final byte[] START = new byte[0];

    private OldMover() {}

    static void move(World world, int from, int to, int target) {
        int source = world.map().shardOf(from);
        if (!(write(world, source, new Command.BeginMove(from, to, target)) instanceof Reply.Moving(Move move))) return;
        copy(world, move, new Query.Reservations(move, START));
        write(world, source, new Command.Pack(move, START));
        copy(world, move, new Query.Packed(move, START));
        write(world, target, new Command.Own(move));
        write(world, source, new Command.EndMove(move));
        world.adoptMove(move.from(), move.to(), target);
    }

    private static void copy(World world, Move move, Query query) {
        Reply.Parcels page = (Reply.Parcels) world.ask(move.source(), query);
        write(world, move.target(), new Command.Unpack(move, page.parcels(), null));
    }

    private static Reply write(World world, int shard, Command command) {
        Encoder out = new Encoder(64);
        Frames.start(out);
        Frames.COMMANDS.write(out, command);
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        world.shards.get(shard).receiveUnchecked(Frames.finish(out, 0), reply::complete);
        Decoder in = new Decoder(world.await(reply));
        Frames.open(in);
        return Frames.REPLIES.read(in);
    }
}
