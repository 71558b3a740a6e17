package org.payledger.server.routing;

import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Tag;
import org.payledger.ledger.gateway.ShardPort.Access;
import org.payledger.server.host.Frame;

/** What one node asks of another's replica of a shard. */
sealed interface ShardRequest {
    Codec<ShardRequest> CODEC = Codec.of(ShardRequest.class);

    int shard();

    /** Answered by a status byte and then the frame of replies. */
    @Tag(1)
    record Submit(int shard, Access access, Frame frame) implements ShardRequest {}

    /** Answered as soon as the replica leads, or after a short wait. */
    @Tag(2)
    record WhenLeading(int shard) implements ShardRequest {}
}
