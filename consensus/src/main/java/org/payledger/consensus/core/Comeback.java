package org.payledger.consensus.core;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a replica becomes sure. It asks the leader to log its nonce, and is sure once it has synced that entry and knows
 * it to be committed. A quorum has then moved past every vote and acknowledgement that it may have forgotten. A read
 * round would not do, since a forgotten vote could still win afterwards.
 */
final class Comeback {
    private Voice voice;
    private @Nullable Position welcome;

    Comeback(Trust trust, long nonce) {
        voice = new Voice(trust, nonce);
    }

    static byte[] welcoming(List<Long> nonces) {
        ByteBuffer data = ByteBuffer.allocate(nonces.size() * Long.BYTES);
        nonces.forEach(data::putLong);
        return data.array();
    }

    Voice voice() {
        return voice;
    }

    /** Starts again, because the replica's memory and disk may both have been put back. */
    void doubt(long nonce) {
        voice = new Voice(voice.trust() == Trust.DAMAGED ? Trust.DAMAGED : Trust.UNSURE, nonce);
        welcome = null;
    }

    /** Starts again, because the replica has certainly forgotten something. */
    void damage(long nonce) {
        voice = new Voice(Trust.DAMAGED, nonce);
        welcome = null;
    }

    void appended(Entry entry, RaftLog log) {
        if (entry.kind() != Entry.Kind.WELCOME || (welcome != null && log.holds(welcome))) return;
        for (ByteBuffer nonces = ByteBuffer.wrap(entry.data()); nonces.remaining() >= Long.BYTES;) {
            if (nonces.getLong() == voice.nonce()) welcome = entry.position();
        }
    }

    /** Returns true if the replica has just become sure. */
    boolean advance(RaftLog log) {
        if (voice.trust() == Trust.SURE || welcome == null || !log.holds(welcome)) return false;
        if (welcome.index() > log.commit() || welcome.index() > log.synced()) return false;
        voice = new Voice(Trust.SURE, voice.nonce());
        return true;
    }
}
