package org.payledger.ledger.protocol.flat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Frames;

/**
 * A {@link Command.ReserveKey} or {@link Command.Execute} where it lies in a frame. Reading a payment's makes no object.
 * It is used again for the next command, so it must not be kept.
 */
public final class KeyedCommand {
    private static final Codec<Fact> FACTS = Codec.of(Fact.class);

    /** Whether it is step 1. */
    public boolean reservations;
    /** The number of its {@link Actor}. */
    public long actor;
    public int slot;
    public long keyHigh;
    public long keyLow;
    /** Like {@link #shard}, only in step 1. */
    public long fingerprintHigh;
    public long fingerprintLow;
    public int shard;
    /** 0 in step 1. */
    public long reservationTime;
    /** Whether the operation is the {@link #payment}. */
    public boolean pays;
    public final PaymentOperation payment = new PaymentOperation();
    /** The operation, if there is one and it is not a payment. */
    public @Nullable Operation other;
    public List<Fact> early = List.of();
    public List<Evidence> evidence = List.of();
    /** False only if it has no aids. It saves a call that lists of several classes make slow. */
    public boolean aided;

    public static KeyedCommand of(Command command) {
        KeyedCommand keyed = new KeyedCommand();
        if (!keyed.read(new Decoder(Frames.COMMANDS.encode(command)))) throw new IllegalArgumentException("not keyed");
        return keyed;
    }

    /** Steps into the next command if it is a {@link Command.Brief}, so that one of these comes next. */
    public static boolean skipBrief(Decoder in) {
        return in.skipIf(CommandWriter.BRIEF);
    }

    /** Reads the next command, if it is one of these. */
    public boolean read(Decoder in) {
        reservations = in.skipIf(CommandWriter.RESERVE_KEY);
        if (!reservations && !in.skipIf(CommandWriter.EXECUTE)) return false;
        actor = in.readFixedAddition(CommandWriter.KEYED_LEVEL, Actor.SINCE);
        slot = in.readInt();
        keyHigh = in.readFixed();
        keyLow = in.readFixed();
        if (reservations) {
            fingerprintHigh = in.readFixed();
            fingerprintLow = in.readFixed();
            shard = in.readInt();
        }
        reservationTime = reservations ? 0 : in.readLong();
        boolean hasOperation = !reservations || in.readBoolean();
        pays = hasOperation && payment.read(in);
        other = hasOperation && !pays ? Frames.OPERATIONS.read(in) : null;
        early = reservations || in.skipIf(0) ? List.of() : FACTS.readList(in);
        aided = !reservations && !in.skipIf(0);
        evidence = aided ? CommandWriter.EVIDENCE.readList(in) : List.of();
        return true;
    }

    public boolean hasOperation() {
        return pays || other != null;
    }

    public KeyHash key() {
        return new KeyHash(slot, new Digest(keyHigh, keyLow));
    }

    public Digest fingerprint() {
        return new Digest(fingerprintHigh, fingerprintLow);
    }
}
