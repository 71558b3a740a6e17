package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;

final class ReplyHashTest extends LedgerScript {
    private final String key = keyOn(0);
    private final Operation operation = transfer(customer(0, 1000), merchant(0), 100);

    @Test
    void aReplayOfAnAlteredRecordHasAnotherHash() {
        Recorded first = value(submit(key, operation));
        long right = hashOfAReplay();
        assertThat(hashOfAReplay()).isEqualTo(right);

        byte[] stored = world.store(0).read(first.position());
        stored[stored.length - 1] ^= 2;
        assertThat(hashOfAReplay()).isNotEqualTo(right);
    }

    private long hashOfAReplay() {
        world.shard(0).takeReplyHash();
        assertThat(submit(key, operation).replayed()).isTrue();
        return world.shard(0).takeReplyHash();
    }
}
