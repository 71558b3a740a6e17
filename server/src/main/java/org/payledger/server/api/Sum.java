package org.payledger.server.api;

import java.math.BigInteger;
import org.payledger.server.http.JsonWriter;
import org.payledger.server.http.JsonWriter.Name;

/** A sum of any size, which is written as a number, and as a string for callers whose parser would round that. */
@SuppressWarnings("ImmutableEnumChecker") // A name never changes.
enum Sum {
    BALANCE, HELD, OWED, PENDING, AVAILABLE, RIGHTS, OPENING_BALANCE, CLOSING_BALANCE, OPENING, DEBITS, CREDITS,
    CLOSING, DELAYED, RESERVED, PAYABLE;

    final Name number = new Name(Documents.word(this));
    final Name text = new Name(Documents.word(this) + "_text");

    void write(JsonWriter json, BigInteger value) {
        json.name(number).value(value).name(text).digits(value);
    }
}
