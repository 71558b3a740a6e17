package org.payledger.server.routing;

import org.payledger.codec.Codec;
import org.payledger.codec.Tag;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.server.host.log.Frame;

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
