package org.payledger.ledger.shard.operations;

import java.security.MessageDigest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fingerprints;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.flat.KeyedCommand;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.keys.PassedReservations;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.moves.Moves;
import org.payledger.ledger.shard.payments.EarlyNotices;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.Recovery;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;

/** The two steps of a keyed request, and the look-up of what came of one. */
public final class KeyedOperations {
    private final Header header;
    private final OwnedSlots ownedSlots;
    private final Journal journal;
    private final KeyBook keys;
    private final Operations operations;
    private final EarlyNotices early;
    private final Moves moves;
    private final Recovery recovery;
    private final PassedReservations passed;
    private final MessageDigest sha256 = Hashes.sha256();
    private long earliestReplaced = Long.MAX_VALUE;

    public KeyedOperations(Header header, OwnedSlots ownedSlots, Journal journal, KeyBook keys, Operations operations,
            EarlyNotices early,
            Moves moves, Recovery recovery, PassedReservations passed) {
        this.header = header;
        this.ownedSlots = ownedSlots;
        this.journal = journal;
        this.keys = keys;
        this.operations = operations;
        this.early = early;
        this.moves = moves;
        this.recovery = recovery;
        this.passed = passed;
    }

    public Reply apply(KeyedCommand command) {
        if (command.reservations) return reserve(command);
        return recovery.barsFrame() ? recovery.refusal() : execute(command, command.reservationTime);
    }

    /** A shard in doubt shows no reservation, since any may be one that the lost replicas never had, or had replaced. */
    private Reply reserve(KeyedCommand command) {
        if (!ownedSlots.owns(command.slot)) return ownedSlots.moved(command.slot);
        KeyReservation reservation = keys.reservation(command);
        if (reservation == null) return recovery.inDoubt() ? recovery.doubts() : reserveFirst(command);
        Reply reply = reserveAgain(command, reservation);
        return recovery.inDoubt() ? recovery.doubts() : reply;
    }

    private Reply reserveAgain(KeyedCommand command, KeyReservation reservation) {
        if (!reservation.fingerprint().equals(command.fingerprint())) {
            return Reply.Refused.of(Refusal.Reason.IDEMPOTENCY_KEY_REUSED);
        }
        Reply reply = command.hasOperation() && reservation.shard() == ownedSlots.shard
                ? execute(command, reservation.time())
                : Reply.LATER;
        return finalOrReserved(reply, command, reservation.shard(), reservation.time());
    }

    /** A reservation that is being made can have no result yet, and its row takes the position of a transaction made now. */
    private Reply reserveFirst(KeyedCommand command) {
        if (passed.mayInclude(command)) return new Reply.Forgotten();
        Reply cleared = header.parkedKeys > 0 ? early.clearForReservation(command.key()) : Reply.OK;
        if (!(cleared instanceof Reply.Ok)) return cleared;
        boolean sharesRow = header.follows(RuleVersion.V0_4);
        Reply reply = Reply.LATER;
        if (command.hasOperation() && command.shard == ownedSlots.shard) {
            reply = sharesRow ? executeFirst(command, header.clock) : execute(command, header.clock);
        }
        keys.putReservation(command, sharesRow ? positionOf(reply) : 0);
        if (moves.isLeaving(command.slot)) {
            moves.reservedLate(command.key(), new KeyReservation(command.fingerprint(), command.shard, header.clock));
        } else {
            moves.used(command.slot, command.keyHigh, header.clock);
        }
        return finalOrReserved(reply, command, command.shard, header.clock);
    }

    private Reply finalOrReserved(Reply reply, KeyedCommand command, int executor, long reservationTime) {
        return positionOf(reply) != 0 || reply instanceof Reply.Refused
                ? reply
                : new Reply.Reserved(executor, reservationTime, header.parkedKeys > 0 && early.hasAny(command.key()));
    }

    /** Only the key's shard knows how long it will keep the key, and so whether a late execution is safe. */
    public Reply renew(Command.Renew command) {
        if (recovery.barsFrame()) return recovery.refusal();
        KeyHash key = command.reservation().key();
        byte[] row = RowKeys.key(key);
        KeyReservation lapsed = ownedSlots.owns(key.slot()) ? keys.reservation(row) : null;
        if (lapsed == null || lapsed.time() != command.lapsedTime())
            return reserve(KeyedCommand.of(command.reservation()));
        if (recovery.inDoubt()) return recovery.doubts();
        if (!keys.reallyPastWindow(lapsed.time())) {
            put(key, new KeyReservation(lapsed.fingerprint(), lapsed.shard(), header.clock));
            return reserve(KeyedCommand.of(command.reservation()));
        }
        // The refusal's retention starts now. It is later than the lapsed reservation, so it wins if both are copied in a move.
        long time = Math.max(lapsed.time() + 1, header.follows(RuleVersion.V0_7) ? header.clock : 0);
        KeyReservation refused = new KeyReservation(lapsed.fingerprint(), ownedSlots.shard, time);
        Reply.Refused expired = Reply.Refused.of(Refusal.Reason.IDEMPOTENCY_KEY_EXPIRED);
        put(key, refused);
        keys.results.put(RowKeys.result(refused.time(), key.digest()), new KeyResult.Refused(expired.refusal(), null));
        return expired;
    }

    /** The shard that the reservation names can never execute its operation, since the operation's subject is not there. */
    public Reply redirect(Command.Redirect command) {
        if (recovery.barsFrame()) return recovery.refusal();
        Command.ReserveKey next = command.reservation();
        byte[] row = RowKeys.key(next.key());
        KeyReservation old = ownedSlots.owns(next.key().slot()) ? keys.reservation(row) : null;
        if (old != null && old.time() == command.oldTime()) {
            if (recovery.inDoubt()) return recovery.doubts();
            put(next.key(), new KeyReservation(old.fingerprint(), next.shard(), header.clock));
        }
        return reserve(KeyedCommand.of(next));
    }

    public Reply restate(Command.Restate command) {
        KeyHash key = command.key();
        KeyResult result = keys.forgotten(command.reservationTime())
                ? null
                : keys.result(key, command.reservationTime());
        if (result == null) return Reply.ABSENT;
        keys.results.put(RowKeys.result(header.clock, key.digest()),
                result instanceof KeyResult.Posted(long position)
                        ? new KeyResult.Tagged(position, key.slot(), null)
                        : result);
        return new Reply.Reserved(ownedSlots.shard, header.clock, false);
    }

    /** Replies {@link Reply#LATER} if the key's reservation has changed since its sender looked. */
    public Reply adopt(Command.Adopt command) {
        KeyHash key = command.reservation().key();
        if (!ownedSlots.owns(key.slot())) return ownedSlots.moved(key.slot());
        if (recovery.inDoubt()) return recovery.doubts();
        KeyReservation known = keys.reservation(RowKeys.key(key));
        if ((known == null ? 0 : known.time()) != command.replaced()) return Reply.LATER;
        if (known == null) moves.used(key.slot(), key.digest().high(), command.reservation().reservation().time());
        if (known == null || keys.result(key, known.time()) == null) put(key, command.reservation().reservation());
        return Reply.OK;
    }

    public Reply reservationOf(long prefix) {
        int slot = KeyHash.slotOf(prefix);
        if (!ownedSlots.owns(slot)) return ownedSlots.moved(slot);
        if (recovery.inDoubt()) return recovery.doubts();
        for (Rows.Row<ReservationRow> row : keys.reservations.page(RowKeys.key(KeyHash.firstWith(prefix)),
                key -> RowKeys.keyOf(key).prefix() == prefix, 1).rows()) {
            KeyReservation reservation = row.value().reservation();
            if (!keys.forgotten(reservation.time()))
                return new Reply.FoundReservation(RowKeys.keyOf(row.key()), reservation);
        }
        return Reply.ABSENT;
    }

    private Reply execute(KeyedCommand command, long reservationTime) {
        if (keys.forgotten(reservationTime)) return new Reply.Forgotten();
        KeyResult first = keys.result(command.slot, command.keyHigh, command.keyLow, reservationTime);
        if (first instanceof KeyResult.Refused(Refusal refusal, _)) return new Reply.Refused(refusal, true);
        if (first != null) return new Reply.Located(first.position(), true);
        Reply reply = executeFirst(command, reservationTime);
        if (reply instanceof Reply.Lapsed && header.follows(RuleVersion.V0_6)) {
            // An older release may have kept a deposed leader's result, while another shard kept the reservation that had replaced it.
            ReservationRow kept = keys.postedShortlyBefore(command, reservationTime);
            if (kept != null && kept.reservation().fingerprint().equals(fingerprintOf(command)))
                reply = new Reply.Located(kept.position(), true);
        }
        if (positionOf(reply) != 0) posted(command, reservationTime, positionOf(reply));
        return reply;
    }

    /** Executes an operation whose reservation has no result. It stores a refusal, and leaves a transaction's position to its caller. */
    private Reply executeFirst(KeyedCommand command, long reservationTime) {
        if (recovery.holdsBack()) return recovery.doubts();
        boolean late = keys.pastWindow(reservationTime);
        if ((late && header.ageing.timed()) || recovery.isFenced(command.slot, reservationTime))
            return new Reply.Lapsed();
        journal.executing(KeyHash.prefix(command.slot, command.keyHigh), command.actor);
        Reply reply;
        if (late) {
            reply = Reply.Refused.of(Refusal.Reason.IDEMPOTENCY_KEY_EXPIRED);
        } else if (early.mayAwait(command)) {
            reply = early.around(command, disputed -> operations.execute(command, reservationTime, disputed));
        } else {
            reply = operations.execute(command, reservationTime, false);
        }
        journal.executed();
        TransactionId subject = command.other == null ? null : command.other.subject();
        if (reply instanceof Reply.Refused && subject != null && journal.hasLost(subject)) reply = ofLost(subject);
        if (reply instanceof Reply.Refused(Refusal refusal, _))
            keys.putResult(command, reservationTime, new KeyResult.Refused(refusal, originOf(command)));
        return reply;
    }

    /** An id with no key can never lead to a replacement. Only its own shard knows that it is lost. */
    private Reply ofLost(TransactionId id) {
        boolean forGood = header.follows(RuleVersion.V0_5) && id.keyPrefix() == KeyHash.NO_PREFIX
                && id.shard() == ownedSlots.shard;
        return forGood ? Reply.Refused.of(Refusal.Reason.ID_LOST) : new Reply.Lost();
    }

    private KeyResult.@Nullable Origin originOf(KeyedCommand command) {
        if (!header.follows(RuleVersion.V0_5) || ownedSlots.owns(command.slot)) return null;
        return new KeyResult.Origin(command.slot, fingerprintOf(command));
    }

    private Digest fingerprintOf(KeyedCommand command) {
        return Objects.requireNonNullElseGet(asSent(command),
                () -> Fingerprints.of(sha256, command.other != null ? command.other : command.payment.operation()));
    }

    /** The fingerprint of the operation that the key is bound to, if that is not the command's. */
    private static @Nullable Digest asSent(KeyedCommand command) {
        return command.aided && !command.evidence.isEmpty()
                && command.evidence.getLast() instanceof Evidence.Amended amended
                        ? amended.fingerprint()
                        : null;
    }

    /** The reply that sends a gateway to step 2 of a key that is known to be reserved here. */
    Reply reserved(KeyHash key) {
        if (recovery.inDoubt()) return recovery.doubts();
        KeyReservation reservation = Objects.requireNonNull(keys.reservation(RowKeys.key(key)));
        return new Reply.Reserved(reservation.shard(), reservation.time(), false);
    }

    /** Like {@link #find}, for a query. */
    public Reply lookUp(Query.FindKey query) {
        KeyHash key = query.key();
        if (query.anyway() != null) {
            KeyReservation reservation = keys.reservation(RowKeys.key(key));
            return reservation == null
                    ? Reply.ABSENT
                    : new Reply.Reserved(reservation.shard(), reservation.time(), false);
        }
        boolean isDoubted = query.reservationTime() == 0 && recovery.inDoubt() && ownedSlots.owns(key.slot());
        if (isDoubted) return recovery.doubts();
        boolean isPassed = query.reservationTime() == 0 && ownedSlots.owns(key.slot()) && passed.mayInclude(key)
                && keys.reservation(RowKeys.key(key)) == null;
        return isPassed ? new Reply.Forgotten() : find(key, query.reservationTime());
    }

    /** With reservation time 0, this is the key's shard, and the reply may name the shard to ask next. */
    Reply find(KeyHash key, long knownReservationTime) {
        byte[] row = RowKeys.key(key);
        long reservationTime = knownReservationTime;
        if (reservationTime == 0) {
            if (!ownedSlots.owns(key.slot())) return ownedSlots.moved(key.slot());
            if (recovery.inDoubt() && header.follows(RuleVersion.V0_5)) return recovery.doubts();
            KeyReservation reservation = keys.reservation(row);
            if (reservation == null) return recovery.inDoubt() ? recovery.doubts() : Reply.ABSENT;
            if (reservation.shard() != ownedSlots.shard) return reserved(key);
            reservationTime = reservation.time();
        }
        if (keys.forgotten(reservationTime)) return new Reply.Forgotten();
        return switch (keys.result(key, reservationTime)) {
            case KeyResult.Refused refused -> new Reply.Refused(refused.refusal(), true);
            case null -> Reply.ABSENT;
            case KeyResult posted -> new Reply.Located(posted.position(), true);
        };
    }

    /** The position of a reply's transaction, or 0 if it has none. */
    private static long positionOf(Reply reply) {
        if (reply instanceof Reply.Paid paid) return paid.position();
        if (reply instanceof Reply.Located located) return located.position();
        return reply instanceof Reply.Posted posted ? posted.recorded().position() : 0;
    }

    private void posted(KeyedCommand command, long reservationTime, long position) {
        boolean needsSlot = command.slot != KeyHash.untaggedSlot(command.keyLow) && !ownedSlots.owns(command.slot);
        Digest sent = asSent(command);
        if ((needsSlot && header.follows(RuleVersion.V0_3)) || sent != null) {
            keys.putResult(command, reservationTime, new KeyResult.Tagged(position, command.slot, sent));
        } else {
            keys.putPosted(command, reservationTime, position);
        }
    }

    /**
     * The time of the earliest reservation that has been replaced since the shard was opened. If only a deposed leader did that,
     * the reservation may have got a result after all.
     */
    public long earliestReplaced() {
        return earliestReplaced;
    }

    private void put(KeyHash key, KeyReservation reservation) {
        KeyReservation replaced = keys.reservation(RowKeys.key(key));
        if (replaced != null) earliestReplaced = Math.min(earliestReplaced, replaced.time());
        keys.replace(key, reservation);
        moves.reserved(key, reservation);
    }
}
