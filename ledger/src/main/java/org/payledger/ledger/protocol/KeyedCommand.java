package org.payledger.ledger.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Order;

/**
 * A {@link Command.ClaimKey} or {@link Command.Execute} where it lies in a frame. Reading a payment's makes no object.
 * It is used again for the next command, so it must not be kept.
 */
public final class KeyedCommand {
    private static final Codec<Fact> FACTS = Codec.of(Fact.class);

    /** Whether it is step 1. */
    public boolean claims;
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
    public long claimTime;
    /** Whether the order is the {@link #payment}. */
    public boolean pays;
    public final PaymentOrder payment = new PaymentOrder();
    /** The order, if there is one and it is not a payment. */
    public @Nullable Order other;
    public List<Fact> early = List.of();
    public List<Evidence> evidence = List.of();
    /** False only if it has no aids. It saves a call that lists of several classes make slow. */
    public boolean aided;

    public static KeyedCommand of(Command command) {
        KeyedCommand keyed = new KeyedCommand();
        if (!keyed.read(new Decoder(Frames.COMMANDS.encode(command)))) throw new IllegalArgumentException("not keyed");
        return keyed;
    }

    /** Reads the next command, if it is one of these. */
    public boolean read(Decoder in) {
        claims = in.skipIf(CommandWriter.CLAIM_KEY);
        if (!claims && !in.skipIf(CommandWriter.EXECUTE)) return false;
        actor = in.readFixedAddition(CommandWriter.KEYED_LEVEL, Actor.SINCE);
        slot = in.readInt();
        keyHigh = in.readFixed();
        keyLow = in.readFixed();
        if (claims) {
            fingerprintHigh = in.readFixed();
            fingerprintLow = in.readFixed();
            shard = in.readInt();
        }
        claimTime = claims ? 0 : in.readLong();
        boolean ordered = !claims || in.readBoolean();
        pays = ordered && payment.read(in);
        other = ordered && !pays ? Frames.ORDERS.read(in) : null;
        early = claims || in.skipIf(0) ? List.of() : FACTS.readList(in);
        aided = !claims && !in.skipIf(0);
        evidence = aided ? CommandWriter.EVIDENCE.readList(in) : List.of();
        return true;
    }

    public boolean hasOrder() {
        return pays || other != null;
    }

    public KeyHash key() {
        return new KeyHash(slot, new Digest(keyHigh, keyLow));
    }

    public Digest fingerprint() {
        return new Digest(fingerprintHigh, fingerprintLow);
    }
}
