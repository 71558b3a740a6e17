package org.payledger.ledger.gateway.calls;

import java.util.Base64;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.MalformedException;

/** Cursors as text: a version byte and an encoded record, in URL-safe base64. */
public final class Cursors {
    private static final int VERSION = 1;

    private Cursors() {}

    public static <T> String format(Class<T> type, T cursor) {
        Encoder out = new Encoder(64);
        out.writeByte(VERSION);
        Codec.of(type).write(out, cursor);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.take());
    }

    public static <T> T parse(Class<T> type, String text) {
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

    public static void check(boolean plausible) {
        if (!plausible) throw foreign();
    }

    private static Invalid foreign() {
        return new Invalid("cursor is not one that this listing gave");
    }
}
