package org.payledger.ledger.protocol;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Fixed;

/**
 * The place of a command among those that one driver sends to a move's target.
 *
 * @param attempt as the target {@linkplain Reply.Expected named} it
 * @param number how many pages come before it
 * @param handover the {@linkplain Handover#entry entry} that handed the slots over, once there is one of cluster version 6
 */
public record Consignment(@Fixed long attempt, int number, @Nullable Long handover) {}
