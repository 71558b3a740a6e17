package org.payledger.server.stripe;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.notices.ChargeStore.Saving;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Reply;
import org.payledger.server.routing.BackgroundGateway;
import org.payledger.server.stripe.ChargeFile.Stored;

/**
 * One reading of a charge's file. Its calls block.
 *
 * <p>A file lies in the charge's row of the index until its payment is known. It then moves into the rows of that payment, its
 * <em>home</em>, and stays for as long as that exists. The index decides the move, and keeps what it held
 * for good. So a node may die at any step, and a forced quorum that takes the home back loses no event from before the move.
 */
final class OpenFile {
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);
    /** Stands for the home's id, which would be most of a file. No label has this character. */
    private static final String HOME = "\0";

    final ChargeFile file;

    private final BackgroundGateway ledger;
    private final Ids ids;
    /** Null for an object that names no charge, whose file is not kept. */
    private final ChargeFiles.@Nullable IndexRow index;
    private @Nullable Placement placement;
    private Register atHome = Register.UNSET;
    private boolean homeWasForced;

    OpenFile(BackgroundGateway ledger, String account, String charge, ChargeFiles.@Nullable IndexRow index) {
        this.ledger = ledger;
        this.index = index;
        ids = ledger.gateway().ids();
        byte[] row = index == null ? new byte[0] : index.value();
        Placement placed = Placement.in(row);
        Stored stored = index == null || placed == null ? decode(row) : read(placed, index);
        file = new ChargeFile(account, charge, stored, ledger.gateway().clusterVersion(), placed != null);
        file.mayHaveGoneBack = homeWasForced || (index != null && index.mayHaveGoneBack());
        if (placement != null && !placement.isHold()) file.knownPresent = placement.payment(ids);
    }

    /** Of a file that was lost with its home's rows, the index still knows the payment. */
    private Stored read(Placement placed, ChargeFiles.IndexRow row) {
        String payment = placed.payment(ids);
        Reply.Filed filed = fetch(placed, row).orElse(null);
        homeWasForced = filed == null || filed.everForced();
        if (filed != null) {
            placement = placed;
            atHome = filed.row();
        }
        if (atHome.version() != 0) return decode(atHome.value()).replacing(HOME, payment);
        Stored seed = decode(placed.seed());
        return homeWasForced && seed.name() == null ? seed.naming(payment) : seed;
    }

    /** Returns false if another node has changed the file since it was read. */
    boolean save() {
        return save(file.stored(), List.of(), false) != Saving.OVERTAKEN;
    }

    /**
     * @param notices for the file's payment, which takes them in the same commit if it can
     * @param evenIfUnchanged whether whoever has read the file before must read it again in any case
     */
    Saving save(Stored stored, List<Notice> notices, boolean evenIfUnchanged) {
        if (index == null) return Saving.SAVED;
        if (placement == null) {
            Placement home = newHome(stored, index);
            byte[] row = home == null ? CODEC.encode(stored) : home.encode();
            if ((evenIfUnchanged || !Arrays.equals(row, index.value())) && !index.set(row)) return Saving.OVERTAKEN;
            if (home == null) return Saving.SAVED;
            placement = home;
        }
        Placement home = placement;
        String payment = home.payment(ids);
        byte[] value = CODEC.encode(stored.replacing(payment, HOME));
        if (!evenIfUnchanged && Arrays.equals(value, atHome.value())) return Saving.SAVED;
        Saving saving = ledger
                .call(gateway -> gateway.charges().save(home.home(), index.name(), atHome.version(), value,
                        stored.payment().equals(payment) ? notices : List.of()))
                .join();
        if (saving == Saving.OVERTAKEN) return saving;
        atHome = new Register(atHome.version() + 1, value);
        return saving;
    }

    /** A payment may have a file already if a forced quorum took the index back. That lacks what the index has noted since. */
    private @Nullable Placement newHome(Stored stored, ChargeFiles.IndexRow row) {
        byte[] seed = Placement.in(row.value()) == null ? row.value() : CODEC.encode(stored);
        Placement home = file.version6 ? Placement.at(ids, stored.payment(), seed) : null;
        if (home == null || (seed.length == 0 && stored.payment().equals(file.knownPresent))) return home;
        return fetch(home, row).filter(filed -> seed.length == 0 || filed.row().version() == 0).isPresent()
                ? home
                : null;
    }

    private Optional<Reply.Filed> fetch(Placement placed, ChargeFiles.IndexRow row) {
        return ledger.call(gateway -> gateway.charges().file(placed.home(), row.name())).join();
    }

    private static Stored decode(byte[] value) {
        return value.length == 0 ? Stored.EMPTY : CODEC.decode(value);
    }
}
