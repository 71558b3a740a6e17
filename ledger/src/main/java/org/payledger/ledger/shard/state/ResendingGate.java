package org.payledger.ledger.shard.state;

import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Resending;
import org.payledger.ledger.store.Store;

/**
 * After a restore or a forced quorum, an operation with no result may have had one that was lost. Until an operator says that all
 * such have been sent again, the shard puts off what could contradict a lost success for good.
 */
public final class ResendingGate {
    private final Registers registers;
    private final Header header;

    public ResendingGate(Store store, Header header) {
        registers = new Registers(store);
        this.header = header;
    }

    /** Prepares a backup's rows. */
    public static void beginIn(Store store) {
        begin(new Registers(store));
    }

    public void begin() {
        if (header.follows(RuleVersion.V0_7)) begin(registers);
    }

    /** Takes the word of a move's source, which may be stale. It is news only to a shard that is newer than the loss. */
    public void inherit() {
        if (registers.get(Resending.REGISTER).isSameAs(Register.UNSET)) begin();
    }

    private static void begin(Registers registers) {
        registers.set(Resending.begin(registers.get(Resending.REGISTER)));
    }

    public boolean isUnderWay() {
        return header.follows(RuleVersion.V0_7) && Resending.isUnderWay(registers.get(Resending.REGISTER));
    }

    /** Whether the operation leaves its amount to the ledger, which may have chosen one before. */
    public boolean needsAmount(Operation operation) {
        return operation instanceof Operation.Transfer transfer && transfer.ifShort() == IfShort.MOVE_LESS
                && transfer.exactly() == null && isUnderWay();
    }

    /** Withholds a refusal that another lost request could lift. */
    public Reply unlessPremature(Reply reply) {
        if (!(reply instanceof Reply.Refused(Refusal refusal, _))) return reply;
        boolean mayBeLifted = switch (refusal.reason()) {
            case INSUFFICIENT_FUNDS, ACCOUNT_NOT_FOUND, ACCOUNT_BLOCKED, REFUND_EXCEEDS_PAYMENT -> true;
            default -> false;
        };
        return mayBeLifted && isUnderWay() ? new Reply.PutOff(refusal) : reply;
    }
}
