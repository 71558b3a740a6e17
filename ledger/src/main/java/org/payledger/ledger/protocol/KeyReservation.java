package org.payledger.ledger.protocol;

import org.payledger.ledger.model.Digest;

/** A key's one body and the one shard that may execute it. It is replaced only once it has lapsed unexecuted. */
public record KeyReservation(Digest fingerprint, int shard, long time) {}
