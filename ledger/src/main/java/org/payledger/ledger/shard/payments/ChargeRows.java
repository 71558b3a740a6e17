package org.payledger.ledger.shard.payments;

import java.util.List;
import java.util.Objects;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.journal.PaymentRows;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.Registers;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * What a processor's adapter remembers of each charge, among the rows of that charge's payment or hold. The ledger does not
 * read these files, so an adapter can be mended without a new version of the rules.
 *
 * <p>The index that leads from a charge to its payment is a set of registers. From cluster version 6 each moves to a table of their
 * own when it is set, since the other registers stay in memory.
 */
public final class ChargeRows {
    private final Rows<Register> rows;
    private final Rows<Register> index;
    private final Registers registers;
    private final Header header;
    private final Journal journal;
    private final Payments payments;

    public ChargeRows(Store store, Header header, Journal journal, Payments payments) {
        rows = new Rows<>(store, Table.PAYMENT_PARTS, Register.class);
        index = new Rows<>(store, Table.CHARGES, Register.class);
        registers = new Registers(store);
        this.header = header;
        this.journal = journal;
        this.payments = payments;
    }

    public boolean isInIndex(String register) {
        return register.startsWith(Register.CHARGES) && header.follows(RuleVersion.V0_6);
    }

    public Register indexRow(String register) {
        Register row = index.get(RowKeys.charge(register));
        return row != null ? row : registers.get(register);
    }

    public Reply setIndexRow(Command.SetRegister command) {
        byte[] key = RowKeys.charge(command.name());
        Register moved = index.get(key);
        Register current = moved != null ? moved : registers.get(command.name());
        Register next = new Register(command.expectedVersion() + 1, command.value());
        if (current.version() != command.expectedVersion()) {
            return current.isSameAs(next) ? new Reply.Value(next) : Reply.ABSENT;
        }
        index.put(key, next);
        if (moved == null && current.version() > 0)
            index.store().delete(Table.REGISTERS, RowKeys.register(command.name()));
        return new Reply.Value(next);
    }

    public Reply read(Query.ChargeFile query, boolean everForced) {
        if (!journal.has(query.payment())) return new Reply.Lost();
        return new Reply.Filed(get(PaymentRows.chargeKey(query.payment().position(), query.charge())), everForced);
    }

    public Reply file(Command.FileCharge command) {
        if (!journal.has(command.payment())) return new Reply.Lost();
        byte[] key = PaymentRows.chargeKey(command.payment().position(), command.charge());
        Register current = get(key);
        Register next = new Register(command.expectedVersion() + 1, command.file());
        if (current.version() == command.expectedVersion()) {
            rows.put(key, next);
        } else if (!current.isSameAs(next)) {
            return Reply.ABSENT;
        }
        if (header.follows(RuleVersion.V0_9) && !command.notices().isEmpty()) {
            Reply reply = payments.groups.notify(command.payment(), command.notices(), List.of());
            return reply instanceof Reply.Ok ? reply : new Reply.Kept();
        }
        for (Notice notice : command.notices()) {
            if (!(payments.notify(command.payment(), notice, List.of()) instanceof Reply.Ok)) return new Reply.Kept();
        }
        return Reply.OK;
    }

    private Register get(byte[] key) {
        return Objects.requireNonNullElse(rows.get(key), Register.UNSET);
    }
}
