package org.payledger.ledger.shard.moves;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Consignment;
import org.payledger.ledger.protocol.Handover;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Parked;
import org.payledger.ledger.protocol.ParkedPage;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.UntracedKeys;
import org.payledger.ledger.shard.accounts.AccountBook;
import org.payledger.ledger.shard.accounts.Postings;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.keys.KeyUses;
import org.payledger.ledger.shard.keys.PassedReservations;
import org.payledger.ledger.shard.payments.Bundles;
import org.payledger.ledger.shard.payments.EarlyNotices;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.Registers;
import org.payledger.ledger.shard.state.ResendingGate;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.time.FalseTime;
import org.payledger.ledger.shard.time.InheritedGaps;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** A target's side of {@linkplain Moves moving slots}. */
public final class Arrivals {
    public final Intakes intakes;
    private final Rows<Rows.Present> arrived;
    private final Header header;
    private final OwnedSlots ownedSlots;
    private final MovingHomes moving;
    private final FalseTime falseTime;
    private final KeyBook keys;
    private final KeyUses uses;
    private final EarlyNotices early;
    private final Bundles bundles;
    private final MoveRecovery recovery;
    private final MoveLog log;
    private final MilestoneBook milestones;
    private final InheritedGaps inherited;
    private final PassedReservations passed;
    private final ResendingGate resending;
    private final Registers registers;

    public Arrivals(Store store, Header header, OwnedSlots ownedSlots, AccountBook book, Postings postings,
            KeyBook keys, KeyUses uses, EarlyNotices early, Bundles bundles, MoveRecovery recovery, MoveLog log,
            PassedReservations passed) {
        this.header = header;
        this.ownedSlots = ownedSlots;
        this.keys = keys;
        this.uses = uses;
        this.early = early;
        this.bundles = bundles;
        this.recovery = recovery;
        this.log = log;
        this.passed = passed;
        milestones = recovery.milestones();
        intakes = new Intakes(store, ownedSlots, keys, bundles, recovery, milestones);
        inherited = new InheritedGaps(store, header);
        arrived = new Rows<>(store, Table.REGISTERS, Rows.Present.class);
        falseTime = postings.withholding.falseTime;
        moving = new MovingHomes(header, ownedSlots, book, postings);
        registers = new Registers(store);
        resending = new ResendingGate(store, header);
    }

    /**
     * Acts as a move's target, unless it is complete. Slots may not come back while the move that took them away is
     * unfinished, or a repeated step of that move would give them away again.
     */
    public Reply receiving(Move move, Supplier<Reply> action) {
        if (arrived.get(RowKeys.arrived(move)) != null || log.hadReceived(move) || log.hasReached(move)) {
            return Reply.OK;
        }
        Move leaving = ownedSlots.leaving();
        if (leaving != null && leaving.overlaps(move)) return Reply.LATER;
        return recovery.barsFrame() ? recovery.refusal() : action.get();
    }

    public Reply expect(Command.Expect command) {
        return header.follows(RuleVersion.V0_6) ? intakes.expect(command.move(), command.upTo()) : Reply.LATER;
    }

    /** Whether a page's source has itself forgotten all that this shard has, so that no reservation is lost here. */
    private boolean hasForgottenAsMuch(Command.Unpack page) {
        return header.follows(RuleVersion.V0_9) && page.parcels().stream()
                .anyMatch(parcel -> parcel instanceof Parcel.OfImportedHorizon(long time) && time >= keys.horizon());
    }

    public Reply unpack(Command.Unpack command) {
        Move move = command.move();
        if (!header.follows(RuleVersion.V0_6)) log.note(move, Stage.RECEIVING);
        else if (!admit(command)) return Reply.OUTDATED;
        for (Parcel parcel : command.parcels()) {
            switch (parcel) {
                case Parcel.OfReservation(KeyHash key, KeyReservation reservation) -> keys.adopt(key, reservation);
                case Parcel.OfParked(KeyHash key, Parked parked) -> early.unpack(key, parked);
                case Parcel.OfNotices(KeyHash key, ParkedPage page) -> early.unpack(key, page);
                case Parcel.OfBundle bundle -> bundles.take(bundle);
                case Parcel.OfUse use -> uses.add(use.slot(), use.keyHigh(), use.period());
                case Parcel.OfPackedUses filter -> uses.take(filter);
                case Parcel.OfHome home -> moving.promote(home, move.source());
                case Parcel.OfGaps gaps -> {
                    inherited.take(gaps.gaps());
                    falseTime.allowFor(Objects.requireNonNullElse(gaps.leaps(), List.of()), gaps.pendingLeap());
                    if (!hasForgottenAsMuch(command)) passed.note(move, keys.horizon());
                }
                case Parcel.OfImportedHorizon(long time) -> header.ageing.forgetBefore(time);
                case Parcel.OfPassedReservations(long before) -> passed.note(move, before);
                case Parcel.OfResending _ -> resending.inherit();
                case Parcel.OfUntracedKeys _ ->
                    registers.set(UntracedKeys.set(registers.get(UntracedKeys.REGISTER), true));
            }
        }
        return Reply.OK;
    }

    /** Reservations alone bind the source to nothing. The target remembers the handover from the first page that follows it. */
    private boolean admit(Command.Unpack command) {
        Move move = command.move();
        Consignment page = command.consignment();
        if (page == null || !intakes.count(move, page)) return false;
        Long handover = page.handover();
        if (handover != null) milestones.remember(new Handover(move, handover));
        if (command.parcels().stream().anyMatch(Parcel.OfHome.class::isInstance)) log.note(move, Stage.RECEIVING);
        return true;
    }

    public Reply accept(Command.Accept command) {
        Move move = command.move();
        // A restore sets the counts back, so they cannot be compared with a fence's. The password does that job.
        boolean sourceWasForced = !header.follows(RuleVersion.V0_5)
                && recovery.hasBeenForcedSince(move.source(), command.source().forcedQuorums());
        if (command.forcedQuorums() != recovery.forcedQuorums() || sourceWasForced) return Reply.LATER;
        if (header.follows(RuleVersion.V0_6)) {
            Consignment last = command.consignment();
            if (last == null || !intakes.holdsAllBefore(move, last)) return Reply.OUTDATED;
            intakes.end(move);
            milestones.arrive();
        }
        log.note(move, Stage.RECEIVED);
        ownedSlots.reassign(move);
        recovery.received(move, command.source());
        return Reply.OK;
    }

    public Reply own(Move move) {
        arrived.put(RowKeys.arrived(move), new Rows.Present());
        ownedSlots.reassign(move);
        return Reply.OK;
    }
}
