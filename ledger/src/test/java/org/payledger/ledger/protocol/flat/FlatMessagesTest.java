package org.payledger.ledger.protocol.flat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Reply;

/** What is written and read without records must be what the records' codec writes and reads. */
final class FlatMessagesTest {
    private static final KeyHash KEY = new KeyHash(9000, new Digest(-1, 2));
    private static final Operation.Payment PAYMENT = new Operation.Payment("ann", "shop", 1 << 20, 300, "USD",
            new Metadata(List.of(new Metadata.Label("order", "é"))));

    private final Encoder out = new Encoder(1);

    @Test
    void commandsHaveTheBytesOfTheirRecords() {
        CommandWriter.payment(out, "-annshop".getBytes(UTF_8), 1, 3, 4, 4, 1 << 20, 300, "USD", PAYMENT.metadata());
        byte[] operation = out.take();
        assertThat(operation).isEqualTo(Frames.OPERATIONS.encode(PAYMENT));
        CommandWriter.reserve(out, 9000, -1, 2, 3, -4, 70, operation, 0, operation.length, Actor.NONE);
        assertWrote(new Command.ReserveKey(KEY, new Digest(3, -4), 70, PAYMENT));
        CommandWriter.reserve(out, 9000, -1, 2, 3, -4, 70, operation, 0, 0, Actor.NONE);
        assertWrote(new Command.ReserveKey(KEY, new Digest(3, -4), 70, null));
        List<Evidence> evidence = List.of(new Evidence.Unknown("ann"));
        CommandWriter.execute(out, 9000, -1, 2, 1L << 50, operation, 0, operation.length, evidence, Actor.NONE);
        assertWrote(new Command.Execute(KEY, 1L << 50, PAYMENT, List.of(), evidence));
        CommandWriter.reserve(out, 9000, -1, 2, 3, -4, 70, operation, 0, operation.length, -5);
        assertWrote(new Command.ReserveKey(KEY, new Digest(3, -4), 70, PAYMENT, new Actor(-5)));
        CommandWriter.execute(out, 9000, -1, 2, 1L << 50, operation, 0, operation.length, evidence, 6);
        assertWrote(new Command.Execute(KEY, 1L << 50, PAYMENT, List.of(), evidence, new Actor(6)));
    }

    @Test
    void repliesAreReadAsTheirRecords() {
        List<Reply> replies = List.of(new Reply.Paid(77, 1L << 50), new Reply.Reserved(70, 5, false),
                new Reply.Reserved(71, 6, true), Reply.LATER);
        Frames.start(out);
        replies.forEach(reply -> Frames.REPLIES.write(out, reply));
        byte[] frame = Frames.finish(out, 8);

        ReplyReader in = new ReplyReader();
        assertThat(in.open(frame)).isEqualTo(8);
        for (Reply reply : replies) {
            in.next();
            assertThat(in.reply()).isEqualTo(reply);
        }
        assertThat(in.hasMore()).isFalse();
    }

    @Test
    void anIdsBytesHaveItsSlot() {
        for (String id : List.of("", "alice", "owed:alice", "owed:", "owed", "fees:USD", "owed:owed:a", "zoë")) {
            byte[] bytes = ("." + id).getBytes(UTF_8);
            assertThat(SlotMap.slotOf(Arrays.copyOf(bytes, 99), 1, bytes.length - 1)).isEqualTo(SlotMap.slotOf(id));
        }
    }

    private void assertWrote(Command command) {
        assertThat(out.take()).isEqualTo(Frames.COMMANDS.encode(command));
    }
}
