package org.payledger.ledger.gateway;

import java.util.Base64;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.codec.MalformedException;

/** Cursors as text: a version byte and an encoded record, in URL-safe base64. */
final class Cursors {
    private static final int VERSION = 1;

    private Cursors() {}

    static <T> String format(Class<T> type, T cursor) {
        Encoder out = new Encoder(64);
        out.writeByte(VERSION);
        Codec.of(type).write(out, cursor);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.take());
    }

    static <T> T parse(Class<T> type, String text) {
        try {
            Decoder in = new Decoder(Base64.getUrlDecoder().decode(text));
            check(in.readByte() == VERSION);
            T cursor = Codec.of(type).read(in);
            check(!in.hasMore());
            return cursor;
        } catch (IllegalArgumentException | MalformedException e) {
            throw foreign();
        }
    }

    static void check(boolean plausible) {
        if (!plausible) throw foreign();
    }

    private static Invalid foreign() {
        return new Invalid("cursor is not one that this listing gave");
    }
}
