package org.payledger.ledger.gateway.calls;

import java.util.Arrays;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.flat.ReplyReader;

/** A command that is sent only once its shard has room, and holds that until its reply. */
final class AdmittedCall implements Applicant, Calls.Receiver {
    private final Calls.Outbox outbox;
    private final Command command;
    private final Calls.Receiver receiver;
    private Ticket ticket = Ticket.FREE;

    AdmittedCall(Calls.Outbox outbox, Command command, Calls.Receiver receiver) {
        this.outbox = outbox;
        this.command = command;
        this.receiver = receiver;
    }

    @Override
    public long identity() {
        return Arrays.hashCode(Frames.COMMANDS.encode(command));
    }

    @Override
    public void begin(Ticket given) {
        ticket = given;
        Frames.COMMANDS.write(outbox.frame(), command);
        outbox.await(this);
    }

    @Override
    public void receive(ReplyReader.Kind kind, ReplyReader reply) {
        ticket.giveBack(true);
        receiver.receive(kind, reply);
    }

    @Override
    public void fail(Throwable failure) {
        ticket.giveBack(false);
        receiver.fail(failure);
    }
}
