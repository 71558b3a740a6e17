package org.payledger.net;

import io.netty.handler.codec.DecoderException;

/** A handshake has failed because the peer's release is too old to talk to this one. */
public final class OutdatedPeer extends DecoderException {
    OutdatedPeer(String message) {
        super(message);
    }
}
