package org.payledger.ledger.shard.payments;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentTotals;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Parked;
import org.payledger.ledger.protocol.ParkedPage;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.WaitingCharge;
import org.payledger.ledger.protocol.flat.KeyedCommand;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.payments.ParkedNotices.Queue;
import org.payledger.ledger.shard.payments.Payments.Baseline;
import org.payledger.ledger.shard.state.Allowance;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.Recovery;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * Notices that name a key with no payment yet. One shard alone decides whether such a notice is applied or listed as
 * unmatched: the key's owner while there is no reservation, and from then on the shard that the reservation names. Any other shard
 * that holds one only passes it on, and forgets it once the copy is durable.
 */
public final class EarlyNotices {
    /** Notices that were parked more recently are most likely about to be taken by their payment. */
    private static final long SETTLE_MICROS = 2_000_000;
    /** A payment applies them all in one step, which must stay short. */
    private static final int MAX_PER_KEY = Payments.MAX_PARTS;
    private static final int PACKED_PER_STEP = 1000;
    private static final int MOST_IN_ORDER = 200;

    @FunctionalInterface
    public interface Execution {
        /** @param disputed whether a dispute waits, so that a payment must also be able to post to {@code disputes:} */
        Reply run(boolean disputed);
    }

    /** What should become of a key's notices now. */
    private sealed interface Verdict {
        record Wait() implements Verdict {}

        record Apply(Recorded payment) implements Verdict {}

        /**
         * @param due takes a notice's number, and holds for the first at least
         * @param mayPay whether the key may yet make a payment
         */
        record Unmatched(IntPredicate due, boolean mayPay) implements Verdict {}

        /** @param where a reservation, the key's owner, or that the owner must be asked */
        record PassOn(Reply where) implements Verdict {}
    }

    /** The notices that have been joined, and whose money has yet to move. */
    private static final class Unposted {
        private @Nullable PaymentTotals since;
        private @Nullable Notice last;

        Baseline adding(Notice notice) {
            return (before, after) -> {
                if (since == null) since = before;
                last = notice;
                return after;
            };
        }
    }

    private final LedgerRules rules;
    private final Header header;
    private final OwnedSlots ownedSlots;
    private final Journal journal;
    private final KeyBook keys;
    private final ParkedNotices parked;
    private final OldParkedFacts old;
    private final Payments payments;
    private final Cases cases;
    private final Recovery recovery;
    private final KeyReuse reuse;
    private final MessageDigest sha256 = Hashes.sha256();

    public EarlyNotices(LedgerRules rules, Header header, OwnedSlots ownedSlots, Journal journal, KeyBook keys,
            ParkedNotices parked, OldParkedFacts old, Payments payments, Cases cases, Recovery recovery,
            KeyReuse reuse) {
        this.rules = rules;
        this.header = header;
        this.ownedSlots = ownedSlots;
        this.journal = journal;
        this.keys = keys;
        this.parked = parked;
        this.old = old;
        this.payments = payments;
        this.cases = cases;
        this.recovery = recovery;
        this.reuse = reuse;
    }

    public boolean hasAny(KeyHash key) {
        return header.follows(RuleVersion.V0_4) && parked.open(key) != null;
    }

    /**
     * What each merchant of a new payment that keeps its fee must have beside its share, for the notices that {@link #around} is
     * about to apply.
     *
     * @param onHold those that have waited on its hold
     */
    public List<Leg> fundsNeeded(PaymentTerms terms, KeyHash key, List<Notice> onHold) {
        Queue queue = header.parkedKeys > 0 ? parked.get(key) : null;
        List<Notice> waiting = new ArrayList<>(onHold);
        if (queue != null) waiting.addAll(parked.all(key, queue));
        if (waiting.stream().noneMatch(Notice::isRefundOrDispute) && (queue == null || !queue.disputed()))
            return List.of();
        return header.follows(RuleVersion.V0_9)
                ? terms.mostBelowZero(waiting)
                : terms.splits().stream().map(split -> new Leg(split.merchant(), terms.currency(), split.fee()))
                        .toList();
    }

    /** Whether any notice could be waiting for an operation. */
    public boolean mayAwait(KeyedCommand command) {
        return header.parkedKeys > 0 || !command.early.isEmpty();
    }

    /** Runs an operation, and applies to the payment that it makes whatever waited for it. */
    public Reply around(KeyedCommand command, Execution operation) {
        KeyHash key = command.key();
        if (!header.follows(RuleVersion.V0_4)) return aroundAsBefore(command, operation);
        Queue queue = parked.open(key);
        long work = queue == null ? 0 : (long) Allowance.PER_NOTICE * parked.count(queue);
        if (header.allowance.putsOff(work)) return Reply.LATER;
        Reply reply = operation.run(queue != null && queue.disputed());
        Recorded payment = queue == null ? null : paymentOf(reply);
        if (queue != null && payment != null) {
            applyAll(key, queue, payment, command.evidence);
            header.allowance.spend(work, work);
        }
        return reply;
    }

    /** If the notices would post too many entries, each is recorded with none, and the last again with the whole difference. */
    private void applyAll(KeyHash key, Queue queue, Recorded payment, List<Evidence> evidence) {
        boolean nets = header.follows(RuleVersion.V0_7) && payment.cause() instanceof Cause.Payment
                && PaymentTerms.of(payment).splits().size() * parked.count(queue) > MAX_PER_KEY;
        Unposted unposted = new Unposted();
        List<Notice> waiting = new ArrayList<>();
        parked.drain(key, queue, page -> waiting.addAll(page.notices()));
        payments.departures.noteAll(payment, waiting);
        // A charge that fails goes through all the parts that came before it.
        if (header.follows(RuleVersion.V0_7) && waiting.size() > MOST_IN_ORDER)
            waiting.sort(Comparator.comparing(notice -> !(notice instanceof Notice.Failed)));
        List<Notice> taken = payments.departures.taken(waiting);
        payments.writer.together(payment, () -> taken.forEach(notice -> requireDone(
                apply(key, queue, payment, notice, evidence, nets ? unposted.adding(notice) : Baseline.BEFORE))));
        PaymentTotals posted = unposted.since;
        if (posted != null && unposted.last != null)
            requireDone(payments.apply(journal.track(payment), unposted.last, evidence, (_, _) -> posted));
    }

    /**
     * Lists the notices that a key's new payment must not take. Earlier rules may have let one wait that is about an ended use.
     *
     * @return {@link Reply#OK}, or why the key cannot be reserved yet
     */
    public Reply clearForReservation(KeyHash key) {
        if (!giveUpIfOverdue(key)) return Reply.LATER;
        Queue queue = header.follows(RuleVersion.V0_6) ? parked.get(key) : null;
        if (queue != null && reuse.awaitsUses()) return new Reply.Backfilling(recovery.forcedQuorums());
        while (queue != null && reuse.hasLatelyEndedUse(key)) {
            if (!affordsPage(queue)) return Reply.LATER;
            queue = giveUpPage(key, queue, new Verdict.Unmatched(_ -> true, false)) ? null : parked.get(key);
        }
        return Reply.OK;
    }

    /** Before a key is reserved or gets another notice: lists those that have had their time, as the sweep may not have yet. Returns false if some must wait for another entry. */
    private boolean giveUpIfOverdue(KeyHash key) {
        Queue queue = header.follows(RuleVersion.V0_5) ? parked.open(key) : null;
        while (queue != null && verdict(key, queue, null) instanceof Verdict.Unmatched unmatched) {
            if (!affordsPage(queue)) return false;
            queue = giveUpPage(key, queue, unmatched) ? null : parked.get(key);
        }
        return true;
    }

    private boolean affordsPage(Queue queue) {
        return header.allowance.take((long) Allowance.PER_NOTICE * Math.min(ParkedNotices.PAGE, parked.count(queue)));
    }

    /**
     * A conditional departure or an authorisation reports nothing, so it is not listed. It waits again for as long as a key lives,
     * since a paused node may still bring a notice from before the one, and a payment may come days after the other. Returns
     * whether no other is left.
     */
    private boolean giveUpPage(KeyHash key, Queue queue, Verdict.Unmatched verdict) {
        List<Notice> kept = new ArrayList<>();
        boolean done = parked.removePage(key, queue, verdict.due(), notice -> {
            Long since = switch (notice) {
                case Notice.Failed(Charge left, _) when left.move() != null && left.move().isConditional() ->
                    left.move().time();
                case Notice.Authorized(Charge charge) -> charge.created();
                default -> null;
            };
            if (since == null) {
                cases.unmatched(key.slot(), queue.key(), notice);
            } else if (verdict.mayPay() && header.ageing.leastSince(since, header.clock) < rules.keyLifeMicros()) {
                kept.add(notice);
            }
            return true;
        });
        if (!kept.isEmpty())
            parked.add(key, new ParkedPage(queue.key(), header.clock, kept), queue.reservationTime());
        return done;
    }

    /** Keeps a notice that has just arrived, on the shard that decides about it. */
    public Reply park(KeyHash key, Command.DeliverByKey command) {
        if (!giveUpIfOverdue(key)) return Reply.LATER;
        Queue queue = parked.open(key);
        if (queue != null && parked.count(queue) >= MAX_PER_KEY && !parked.has(key, command.notice())) {
            return cases.unmatched(key.slot(), command.key(), command.notice());
        }
        parked.add(key, new ParkedPage(command.key(), header.clock, List.of(command.notice())),
                command.reservationTime());
        return new Reply.Kept();
    }

    /** Takes over some of what an earlier release parked. */
    public void tick() {
        if (header.follows(RuleVersion.V0_4) && header.parkedKeys > 0) parked.inherit();
    }

    /** The keys on a page that need {@link #review}. */
    public Reply due(byte[] cursor) {
        if (header.parkedKeys == 0) return new Reply.Names(List.of(), RowKeys.FIRST);
        Rows.Page<Queue> page = parked.keys(cursor, 0, SlotMap.SLOTS);
        List<String> due = new ArrayList<>();
        for (Rows.Row<Queue> row : page.rows()) {
            Queue queue = row.value();
            if (header.clock - queue.since() >= SETTLE_MICROS
                    && !(verdict(ParkedNotices.keyOf(row.key()), queue, null) instanceof Verdict.Wait)) {
                due.add(queue.key());
            }
        }
        return new Reply.Names(due, page.next());
    }

    /** A page of the charges whose adapters' notices wait here. */
    public Reply charges(byte[] cursor) {
        if (parked.bundles.areAt(cursor)) return parked.bundles.charges(cursor);
        Rows.Page<Queue> page = parked.keys(cursor, 0, SlotMap.SLOTS);
        List<WaitingCharge> charges = new ArrayList<>();
        int notices = 0;
        for (Rows.Row<Queue> row : page.rows()) {
            if (notices >= PACKED_PER_STEP) return new Reply.WaitingCharges(charges, row.key());
            KeyHash key = ParkedNotices.keyOf(row.key());
            Queue queue = row.value();
            notices += parked.count(queue);
            Verdict verdict = verdict(key, queue, null);
            boolean isDecided = verdict instanceof Verdict.Apply || verdict instanceof Verdict.PassOn(Reply.Reserved _);
            charges.addAll(
                    WaitingCharge.among(parked.all(key, queue), queue.key(), queue.reservationTime(), !isDecided));
        }
        return new Reply.WaitingCharges(charges, page.next());
    }

    /** Deals with a page of a key's notices, or says where they belong. It replies {@link Reply.More} if some are left. */
    public Reply review(Command.ReviewParked command) {
        KeyHash key = KeyHash.of(sha256, command.key());
        Queue queue = parked.open(key);
        if (queue == null) return Reply.OK;
        return switch (verdict(key, queue, command.reservationTime())) {
            case Verdict.Wait _ -> Reply.OK;
            case Verdict.PassOn(Reply where) -> where;
            case Verdict.Apply(Recorded payment) -> {
                Supplier<Reply> page = () -> applyPage(key, queue, payment, command.evidence());
                if (!header.follows(RuleVersion.V0_9)) yield page.get();
                Reply obstacle = payments.groups.obstacle(payment, parked.page(key, queue, queue.first()).notices(),
                        command.evidence());
                yield obstacle != null ? obstacle : header.allowance.withoutPause(page);
            }
            case Verdict.Unmatched unmatched ->
                affordsPage(queue) && giveUpPage(key, queue, unmatched) ? Reply.OK : new Reply.More(RowKeys.FIRST);
        };
    }

    /** For notices that have reached their payment after it was made. */
    private Reply applyPage(KeyHash key, Queue queue, Recorded payment, List<Evidence> evidence) {
        Reply[] left = {new Reply.More(RowKeys.FIRST)};
        return parked.removePage(key, queue, _ -> true, notice -> {
            Reply reply = payments.departures.screen(payment, notice, true,
                    () -> apply(key, queue, payment, notice, evidence, null));
            if (!Payments.isDone(reply)) left[0] = reply;
            return Payments.isDone(reply);
        }) ? Reply.OK : left[0];
    }

    public Reply read(Query.ParkedNotices query) {
        KeyHash key = query.key();
        if (query.asOwner() && !ownedSlots.owns(key.slot())) return ownedSlots.moved(key.slot());
        Queue queue = parked.get(key);
        if (queue == null) return Reply.ABSENT;
        // A page of a queue that has changed is refused by its reader, so the offset need only be in range.
        int from = Math.clamp((long) queue.first() + query.offset(), queue.first(), queue.next());
        ParkedPage page = parked.page(key, queue, from);
        return new Reply.Notices(ownedSlots.shard, queue.touched(), page, from + page.notices().size() < queue.next());
    }

    /** Takes a copy of notices from another shard: as the one that a reservation names, or with no reservation as the owner. */
    public Reply receive(Command.Park command) {
        KeyHash key = KeyHash.of(sha256, command.page().key());
        if (command.reservationTime() == 0 && !ownedSlots.owns(key.slot())) return ownedSlots.moved(key.slot());
        parked.open(key);
        parked.add(key, command.page(), command.reservationTime());
        return Reply.OK;
    }

    /** Anything that came after the copy was read, even a copy coming back, keeps the notices here. */
    public Reply forget(Command.ForgetParked command) {
        Queue queue = parked.open(command.key());
        if (queue != null && queue.touched() == command.touched()) parked.drain(command.key(), queue, _ -> {});
        return Reply.OK;
    }

    /** Where a move of some slots must end, so that few notices pass over in its pause. A slot that has many moves alone. */
    public int endOfFew(int from, int to) {
        if (header.parkedKeys == 0) return to;
        int notices = 0;
        for (Rows.Row<Queue> row : parked.keys(RowKeys.FIRST, from, to, PACKED_PER_STEP + 1).rows()) {
            notices += parked.count(row.value());
            if (notices > PACKED_PER_STEP) return Math.max(from + 1, ParkedNotices.keyOf(row.key()).slot());
        }
        return to;
    }

    /**
     * Gives up some notices of slots that have left. It may be repeated after the target has stopped taking them, so it
     * leaves whatever has come here since, which is under a reservation.
     *
     * @return the cursor of the rest, or empty
     */
    public byte[] packSome(Move move, byte[] cursor, BiConsumer<byte[], Parcel> packer) {
        if (header.parkedKeys == 0) return RowKeys.FIRST;
        if (parked.inherit()) return ParkedNotices.cursorAt(move.from());
        Rows.Page<Queue> page = header.follows(RuleVersion.V0_7)
                ? parked.keys(cursor, move.from(), move.to(), PACKED_PER_STEP)
                : parked.keys(cursor, move.from(), move.to());
        int notices = 0;
        for (Rows.Row<Queue> row : page.rows()) {
            if (notices >= PACKED_PER_STEP) return row.key();
            if (row.value().reservationTime() != 0) continue;
            notices += row.value().next() - row.value().first();
            pack(ParkedNotices.keyOf(row.key()), row.value(), packer);
        }
        return page.next();
    }

    /** Before version 5: gives up all notices of slots that are leaving, except under the keys that this shard executes. */
    public void pack(Move move, BiConsumer<byte[], Parcel> packer) {
        if (!header.follows(RuleVersion.V0_4)) {
            old.copy(move, packer);
            return;
        }
        boolean more = header.parkedKeys > 0;
        while (more)
            more = parked.inherit();
        byte[] cursor = RowKeys.FIRST;
        do {
            Rows.Page<Queue> page = parked.keys(cursor, move.from(), move.to());
            page.rows().forEach(row -> pack(ParkedNotices.keyOf(row.key()), row.value(), packer));
            cursor = page.next();
        } while (cursor.length > 0);
    }

    public void unpack(KeyHash key, Parked packed) {
        if (header.follows(RuleVersion.V0_4)) {
            unpack(key, ParkedNotices.pageOf(packed));
        } else {
            old.park(RowKeys.key(key), packed);
        }
    }

    public void unpack(KeyHash key, ParkedPage page) {
        parked.open(key);
        parked.add(key, page, 0);
    }

    private Reply aroundAsBefore(KeyedCommand command, Execution operation) {
        byte[] row = RowKeys.key(command.key());
        List<Fact> facts = OldParkedFacts.union(command.early, old.parked(row));
        Reply reply = operation.run(facts.stream().anyMatch(fact -> fact.type().isDispute()));
        Recorded payment = facts.isEmpty() ? null : paymentOf(reply);
        if (payment != null) {
            facts.forEach(
                    fact -> requireDone(payments.apply(journal.track(payment), Notice.of(fact), command.evidence)));
            old.unpark(row, facts, false);
        }
        return reply;
    }

    private Reply apply(KeyHash key, Queue queue, Recorded payment, Notice notice, List<Evidence> evidence,
            @Nullable Baseline early) {
        if (reuse.isSuspect(notice, 0, payment)) {
            cases.unmatched(key.slot(), queue.key(), notice);
            return Reply.OK;
        }
        long before = journal.lastPosition();
        Reply reply = payments.apply(journal.track(payment), notice, evidence, early);
        if (header.follows(RuleVersion.V0_5) && notice instanceof Notice.Failed(Charge charge, _)
                && !charge.id().isEmpty()
                && journal.lastPosition() > before) {
            parked.failures.note(journal.lastPosition(), charge);
        }
        return reply;
    }

    /** A new payment's own credits pay for the notices that came before it. */
    private static void requireDone(Reply applied) {
        Checks.invariant(Payments.isDone(applied), "a new payment can take any notice", applied);
    }

    private @Nullable Recorded paymentOf(Reply reply) {
        if (reply instanceof Reply.Paid paid) return journal.read(paid.position());
        return reply instanceof Reply.Posted(Recorded made, _) && Payments.takesNotices(made) ? made : null;
    }

    private void pack(KeyHash key, Queue queue, BiConsumer<byte[], Parcel> packer) {
        KeyReservation reservation = keys.reservation(RowKeys.key(key));
        if (reservation != null && reservation.shard() == ownedSlots.shard) {
            parked.add(key, new ParkedPage(queue.key(), queue.since(), List.of()), reservation.time());
            return;
        }
        int[] pages = {0};
        parked.drain(key, queue,
                page -> packer.accept(RowKeys.concat(RowKeys.key(key), RowKeys.position(pages[0]++)),
                        new Parcel.OfNotices(key, page)));
    }

    private Verdict verdict(KeyHash key, Queue queue, @Nullable Long confirmed) {
        long reservationTime = Math.max(queue.reservationTime(), confirmed == null ? 0 : confirmed);
        boolean owner = ownedSlots.owns(key.slot());
        if (owner) {
            KeyReservation reservation = keys.reservation(RowKeys.key(key));
            if (reservation == null && recovery.inDoubt()) return new Verdict.Wait();
            if (reservation != null && reservation.shard() != ownedSlots.shard) {
                return new Verdict.PassOn(new Reply.Reserved(reservation.shard(), reservation.time(), true));
            }
            reservationTime = reservation == null ? 0 : reservation.time();
        } else if (reservationTime == 0) {
            return new Verdict.PassOn(ownedSlots.moved(key.slot()));
        }
        KeyResult result = reservationTime == 0 || keys.forgotten(reservationTime)
                ? null
                : keys.result(key, reservationTime);
        if (result == null) {
            if (!owner && confirmed == null) return new Verdict.PassOn(new Reply.Unsure());
            IntPredicate overdue = overdue(key, queue, reservationTime);
            return overdue.test(queue.first()) ? new Verdict.Unmatched(overdue, true) : new Verdict.Wait();
        }
        Recorded made = result instanceof KeyResult.Refused ? null : journal.read(result.position());
        return made != null && Payments.takesNotices(made)
                ? new Verdict.Apply(made)
                : new Verdict.Unmatched(_ -> true, false);
    }

    /** A reservation is the payment's coming, so the notices that it has met wait for as long as it may be executed. */
    private IntPredicate overdue(KeyHash key, Queue queue, long reservationTime) {
        return number -> header.ageing.leastSince(Math.max(parked.arrival(key, queue, number), reservationTime),
                header.clock) > rules.windowMicros();
    }
}
