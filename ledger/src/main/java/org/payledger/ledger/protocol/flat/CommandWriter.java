package org.payledger.ledger.protocol.flat;

import java.util.List;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;

/** Writes the commands of a keyed request without making their records. The bytes are those that the records have. */
public final class CommandWriter {
    static final int RESERVE_KEY = Codec.tagOf(Command.ReserveKey.class);
    static final int EXECUTE = Codec.tagOf(Command.Execute.class);
    static final int BRIEF = Codec.tagOf(Command.Brief.class);
    static final int PAYMENT = Codec.tagOf(Operation.Payment.class);
    /** Both keyed commands start with a record of their own, which is their key. */
    static final int KEYED_LEVEL = 1;
    static final Codec<Evidence> EVIDENCE = Codec.of(Evidence.class);

    private CommandWriter() {}

    /** Writes an {@link Operation.Payment} whose accounts' ids are in an array, as UTF-8. */
    public static void payment(Encoder out, byte[] text, int customerFrom, int customerLength, int merchantFrom,
            int merchantLength, long amount, long fee, String currency, Metadata metadata) {
        out.writeByte(PAYMENT);
        out.writeBytes(text, customerFrom, customerLength);
        out.writeBytes(text, merchantFrom, merchantLength);
        out.writeLong(amount);
        out.writeLong(fee);
        out.writeString(currency);
        Metadata.CODEC.write(out, metadata);
    }

    /** Makes a {@link Command.Brief} of the keyed command that is written next. */
    public static void brief(Encoder out) {
        out.writeByte(BRIEF);
    }

    /** Writes a {@link Command.ReserveKey}, with an operation that is already encoded, or with none if its length is 0. */
    public static void reserve(Encoder out, int slot, long keyHigh, long keyLow, long fingerprintHigh,
            long fingerprintLow, int shard, byte[] operation, int from, int length, long actor) {
        start(out, RESERVE_KEY, actor, slot, keyHigh, keyLow);
        out.writeFixed(fingerprintHigh);
        out.writeFixed(fingerprintLow);
        out.writeInt(shard);
        out.writeBoolean(length > 0);
        out.writeRaw(operation, from, length);
    }

    /** Writes a {@link Command.Execute}, with an operation that is already encoded. */
    public static void execute(Encoder out, int slot, long keyHigh, long keyLow, long reservationTime, byte[] operation,
            int from,
            int length, List<Evidence> evidence, long actor) {
        start(out, EXECUTE, actor, slot, keyHigh, keyLow);
        out.writeLong(reservationTime);
        out.writeRaw(operation, from, length);
        out.writeInt(0);
        out.writeInt(evidence.size());
        for (int i = 0; i < evidence.size(); i++) {
            EVIDENCE.write(out, evidence.get(i));
        }
    }

    private static void start(Encoder out, int tag, long actor, int slot, long keyHigh, long keyLow) {
        out.writeByte(tag);
        out.writeFixedAddition(KEYED_LEVEL, actor);
        out.writeInt(slot);
        out.writeFixed(keyHigh);
        out.writeFixed(keyLow);
    }
}
