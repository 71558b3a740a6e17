package org.payledger.ledger.shard.keys;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Tells whether a key has a use that has ended. A search of its {@linkplain KeyUses uses} reads the disk for each past
 * period, so what it finds is kept for as long as the key's present use lasts.
 */
public final class EarlierUses {
    /**
     * What one search found. It holds until a reservation of the time {@code since} is forgotten.
     *
     * @param since if no use had ended, none begins before this
     * @param backfilled {@link KeyUses.Past#backfilled} at the search
     */
    public record Finding(long since, boolean ended, long backfilled) {
        public static final Codec<Finding> CODEC = Codec.of(Finding.class);

        private boolean holds(KeyUses.Past past, long horizon) {
            return since >= horizon && backfilled == past.backfilled();
        }
    }

    /**
     * Names the rows that a search will read, on any thread.
     *
     * @param forEveryNotice false before version 6, when only some notices search and no finding is kept
     */
    public record Foresight(KeyUses.Past past, long horizon, boolean forEveryNotice) {
        public void name(NamedRows rows, KeyHash key) {
            BiFunction<Table, byte[], byte @Nullable []> named = (table, row) -> {
                rows.add(table, row);
                return rows.row(table, row);
            };
            byte[] kept = forEveryNotice ? named.apply(Table.KEY_FINDINGS, RowKeys.key(key)) : null;
            if (kept != null && Finding.CODEC.decode(kept).holds(past, horizon)) return;
            ReservationRow reserved = rows.reservationOf(key);
            past.hasEnded(key,
                    reserved == null || reserved.reservation().time() < horizon ? null : reserved.reservation(),
                    List.of(),
                    row -> named.apply(Table.KEY_USES, row) != null);
            PackedUses.cellsOf(key, past.depths()).forEach(cell -> rows.scan(Table.USE_FILTERS, cell));
        }
    }

    private final Rows<Finding> findings;
    private final Header header;
    private final KeyBook keys;
    private final KeyUses uses;

    public EarlierUses(Store store, Header header, KeyBook keys, KeyUses uses) {
        findings = new Rows<>(store, Table.KEY_FINDINGS, Finding.CODEC);
        this.header = header;
        this.keys = keys;
        this.uses = uses;
    }

    /**
     * For a command on the key's owner, from version 6. It replies that the key is absent if it has an ended use, or with a
     * {@link Reply.MayBeUsed} if the answers that have been brought do not tell.
     */
    public Reply search(Command.SettleKey answers) {
        KeyHash key = answers.key();
        Finding kept = kept(key);
        if (kept != null) return kept.ended ? Reply.ABSENT : Reply.OK;
        KeyReservation reservation = keys.reservation(RowKeys.key(key));
        List<Long> listed = new ArrayList<>();
        List<PackedUses.Hit> hits = uses.packed.hitsOf(key);
        boolean isSure = true;
        for (PackedUses.Hit hit : hits) {
            if (answers.listed().contains(hit.question())) listed.add(hit.period());
            else
                isSure &= answers.unlisted().contains(hit.question());
        }
        boolean ended = uses.hasEnded(key, reservation, listed);
        if (!ended && !isSure) return new Reply.MayBeUsed(hits.stream().map(PackedUses.Hit::question).toList());
        keep(key, reservation, ended);
        return ended ? Reply.ABSENT : Reply.OK;
    }

    /**
     * For a key that is being reserved while notices wait for it. That must not need the archive, and so leaves the packed
     * uses out: they had ended a window before they were packed, so the search that let each notice wait has ruled them out.
     */
    public boolean haveEndedLately(KeyHash key) {
        Finding kept = kept(key);
        if (kept != null) return kept.ended;
        KeyReservation reservation = keys.reservation(RowKeys.key(key));
        boolean ended = uses.hasEnded(key, reservation, List.of());
        if (uses.past().depths() == 0) keep(key, reservation, ended);
        return ended;
    }

    private @Nullable Finding kept(KeyHash key) {
        Finding kept = findings.get(RowKeys.key(key));
        return kept != null && kept.holds(uses.past(), keys.horizon()) ? kept : null;
    }

    private void keep(KeyHash key, @Nullable KeyReservation reservation, boolean ended) {
        KeyUses.Past past = uses.past();
        // More old uses may follow in this very entry, and would not outdate the finding.
        if (past.backfilled() < header.clock) {
            long since = reservation == null ? header.clock : Math.min(reservation.time(), header.clock);
            findings.put(RowKeys.key(key), new Finding(since, ended, past.backfilled()));
        }
    }
}
