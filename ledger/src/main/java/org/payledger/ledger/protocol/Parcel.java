package org.payledger.ledger.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.KeyHash;

/** Something that belongs to a moving slot. */
public sealed interface Parcel {
    @Tag(1)
    record OfReservation(KeyHash key, KeyReservation reservation) implements Parcel {}

    /** From a move that a release up to 0.3.0 packed. */
    @Tag(2)
    record OfParked(KeyHash key, Parked parked) implements Parcel {}

    /** An account's home. Its links include one to the old home, which keeps its entries. */
    @Tag(3)
    record OfHome(String id, AccountKind kind, String currency, Home home, List<Link> links) implements Parcel {}

    /**
     * The time that the source has not seen pass, by which its reservations are younger than they look.
     *
     * @param leaps the same for its merchants' sales, if there is any
     * @param pendingLeap a further one that its clocks have taken, and its ledger time has not
     */
    @Tag(4)
    record OfGaps(List<Gap> gaps, @Since(9) @Nullable List<Gap> leaps, @Since(9) @Nullable Gap pendingLeap)
            implements
                Parcel {}

    @Tag(20)
    record OfNotices(KeyHash key, ParkedPage page) implements Parcel {}

    /** That a key was used in a period, which is counted in keys' lives from 1970. A negative one is from before version 5. */
    @Tag(21)
    @Since(5)
    record OfUse(int slot, long keyHigh, long period) implements Parcel {}

    /** That the source lacks reservations of these slots from before a time, though they are in their retention. */
    @Tag(22)
    @Since(5)
    record OfPassedReservations(long before) implements Parcel {}

    /** A filter of old uses, under a key that starts with their slot. Their list stays with the shard that packed them. */
    @Tag(23)
    @Since(6)
    record OfPackedUses(byte[] key, long period, long packedTime, UseFilter filter) implements Parcel {
        public static final int LEAST_KEY_BYTES = 11;
    }

    /** That {@link Resending} is under way, which a shard that is newer than the loss has not heard. */
    @Tag(24)
    @Since(7)
    record OfResending() implements Parcel {}

    /** The same for {@link UntracedKeys}. */
    @Tag(25)
    @Since(7)
    record OfUntracedKeys() implements Parcel {}

    /** The horizon of keys that an import has left, which no shard's own age would give a new one. */
    @Tag(26)
    @Since(8)
    record OfImportedHorizon(long time) implements Parcel {}

    /**
     * One of the pages of a key's waiting notices, which its source has bundled. An empty one says that the source has taken it back.
     *
     * @param time when either happened
     */
    @Tag(30)
    @Since(9)
    record OfBundle(KeyHash key, int part, long time, ParkedPage page) implements Parcel {
        public boolean isEmpty() {
            return page.notices().isEmpty();
        }
    }
}
