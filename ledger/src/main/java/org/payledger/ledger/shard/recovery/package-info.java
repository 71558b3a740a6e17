/**
 * Recovery from a forced quorum, which may lose log entries. The shard is <b>in doubt</b> until it has its reservations
 * back, and <b>sound</b> once its accounts agree again. A <b>fence</b> stops what others learned from lost entries, by
 * changing the shard's fencing token (its password). Other packages see only {@code Recovery}.
 */
package org.payledger.ledger.shard.recovery;
