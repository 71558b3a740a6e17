package org.payledger.ledger.gateway.operations;

import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Reply;

/** A payment that was made just now, as asked. Each part is made only if it is asked for. */
public interface Receipt {
    TransactionId id();

    long time();

    Operation.Payment payment();

    default Recorded recorded() {
        TransactionId id = id();
        return new Reply.Paid(id.position(), time()).recorded(id.shard(), id.keyPrefix(), payment());
    }
}
