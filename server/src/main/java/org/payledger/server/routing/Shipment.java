package org.payledger.server.routing;

import org.payledger.ledger.gateway.ShardPort.Access;
import org.payledger.server.host.Frame;

/**
 * A frame on its way to a shard's leader.
 *
 * @param copy how many relays were given the frame before this one, and may still deliver it
 */
record Shipment(int shard, Access access, Frame frame, int copy) {
    Shipment asCopy(int number) {
        return new Shipment(shard, access, frame, number);
    }
}
