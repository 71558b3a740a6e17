package org.payledger.ledger.shard.state;

import java.util.Objects;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** Small named values that change by compare-and-set. */
public final class Registers {
    private final Rows<Register> rows;

    public Registers(Store store) {
        rows = new Rows<>(store, Table.REGISTERS, Register.class);
    }

    public Register get(String name) {
        return Objects.requireNonNullElse(rows.get(RowKeys.register(name)), Register.UNSET);
    }

    public Reply set(Command.SetRegister command) {
        return set(get(command.name()), command);
    }

    /** The same for a caller that keeps the register in memory. */
    public Reply set(Register current, Command.SetRegister command) {
        Register next = new Register(command.expectedVersion() + 1, command.value());
        if (current.version() == command.expectedVersion()) {
            rows.put(RowKeys.register(command.name()), next);
        } else if (!current.isSameAs(next)) {
            return Reply.ABSENT;
        }
        return new Reply.Value(next);
    }
}
