package org.payledger.ledger.shard.recovery;

import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Milestones.Duty;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.moves.MilestoneBook;
import org.payledger.ledger.shard.moves.MoveRecovery;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.Registers;
import org.payledger.ledger.shard.state.ResendingGate;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * How far a shard has recovered from a forced quorum. That may lose a reservation whose transaction survives on another shard,
 * and the key would then pay again. So the shard is <b>in doubt</b>, and neither makes nor shows a reservation, until it has been
 * given those that the other shards' results imply. It is <b>sound</b> once its accounts have been mended too.
 */
public final class LostReservations implements MoveRecovery {
    private record Stored(int forcedQuorums, @Nullable Doubt doubt) {}

    /** @param oldLossMicros as it was before this duty arose */
    private record Due(Duty duty, @Nullable Long oldLossMicros) {}

    /** The register with the time of the earliest backup that the shard's rows were restored from. */
    private static final String RESTORED = "restored";

    final Fences fences;
    public final MilestoneBook milestones;

    private final Rows<Stored> rows;
    private final Rows<Due> dues;
    private final Registers registers;
    private final ResendingGate resending;
    private final Header header;
    private final OwnedSlots ownedSlots;
    private Stored state;
    private int mended;
    /** What the shard has to mend whenever it is not sound. */
    private Duty due;
    /** Whether the present entry raised the count of forced quorums by one, and has yet to bring the force request's record. */
    private boolean awaitsRecord;

    public LostReservations(Store store, Header header, OwnedSlots ownedSlots, Fences fences, Registers registers) {
        rows = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.header = header;
        this.ownedSlots = ownedSlots;
        this.fences = fences;
        this.registers = registers;
        resending = new ResendingGate(store, header);
        milestones = new MilestoneBook(ownedSlots.shard, store, header);
        dues = new Rows<>(store, Table.REGISTERS, Due.class);
        due = Objects.requireNonNullElse(dues.get(RowKeys.DUTY), new Due(Duty.OLD_MENDING, null)).duty;
        state = read(rows);
        mended = Mended.count(registers.get(Mended.REGISTER));
    }

    /** Prepares a backup's rows for a group that counts its forced quorums from zero. A mending that was due stays so. */
    public static void restartCount(Store store) {
        Rows<Stored> rows = new Rows<>(store, Table.REGISTERS, Stored.class);
        Stored state = read(rows);
        Registers registers = new Registers(store);
        Register mended = registers.get(Mended.REGISTER);
        // A restore by 0.4.0 forgot the count, and with it any mending that was due.
        boolean isDue = mended.version() == 0
                ? state.forcedQuorums > 0 || Fences.wasForced(store)
                : Mended.count(mended) != state.forcedQuorums;
        if (state.forcedQuorums > 0) rows.put(RowKeys.DOUBT, new Stored(0, state.doubt));
        if (isDue || mended.version() > 0) registers.set(Mended.set(mended, isDue ? Mended.DUE : 0));
    }

    /** Whether any shard may have rebuilt reservations from the results in these rows. It puts up a fence there first. */
    public static boolean wereSearchedFor(StoreReader view) {
        return Fences.existIn(view);
    }

    /** Notes in a backup's rows that what followed its time has been lost. */
    public static void noteRestore(Store store, long timeMicros) {
        // This does nothing if the register is set already.
        new Registers(store).set(new Command.SetRegister(RESTORED, 0, Codec.of(Long.class).encode(timeMicros)));
    }

    @Override
    public boolean mayHaveChanged(long asOf) {
        Register restored = registers.get(RESTORED);
        return (restored.version() > 0 && Codec.of(Long.class).decode(restored.value()) < asOf) || inDoubt()
                || fences.wasForcedAfter(asOf);
    }

    private static Stored read(Rows<Stored> rows) {
        return Objects.requireNonNullElse(rows.get(RowKeys.DOUBT), new Stored(0, null));
    }

    @Override
    public boolean inDoubt() {
        return state.doubt != null;
    }

    @Override
    public boolean isSound() {
        return state.doubt == null && mended >= state.forcedQuorums;
    }

    @Override
    public boolean holdsBack() {
        return !isSound() && header.follows(RuleVersion.V0_5);
    }

    @Override
    public Reply asSoundHome(int slot, Supplier<Reply> answer) {
        if (!ownedSlots.owns(slot)) return ownedSlots.moved(slot);
        return isSound() ? answer.get() : doubts();
    }

    @Override
    public boolean mayHaveArrivedSince(String account, long time) {
        return fences.hasChangedAfter(time - 1, account);
    }

    @Override
    public boolean barsFrame() {
        return fences.barsFrame();
    }

    @Override
    public Reply refusal() {
        return fences.refusal();
    }

    @Override
    public @Nullable Long password() {
        return fences.password();
    }

    @Override
    public boolean hasBeenForcedSince(int shard, int forcedQuorums) {
        return fences.hasBeenForcedSince(shard, forcedQuorums);
    }

    @Override
    public MilestoneBook milestones() {
        return milestones;
    }

    /** A restore counts forced quorums from 0 again, but keeps the register of their mending. */
    public boolean wasEverForced() {
        return state.forcedQuorums > 0 || registers.get(Mended.REGISTER).version() > 0;
    }

    public Reply getRegister(String name) {
        return new Reply.Value(
                name.equals(Mended.FENCES_REGISTER) ? Mended.ofFences(fences.doubts()) : registers.get(name));
    }

    public Reply setRegister(Command.SetRegister command) {
        boolean needsPassword = command.name().equals(Mended.SOUND_REGISTER)
                || (command.name().equals(Mended.REGISTER) && header.follows(RuleVersion.V0_6));
        if (needsPassword && fences.barsFrame()) return fences.refusal();
        Reply reply = registers.set(command);
        if (reply instanceof Reply.Value(Register set) && command.name().equals(Mended.REGISTER)) {
            boolean wasSound = isSound();
            mended = Mended.count(set);
            if (wasSound && !isSound()) setDue(new Due(Duty.ACCOUNTS, oldLossMicros()));
        }
        return reply;
    }

    /**
     * The count falls only in the log of a cluster that a release before 0.5.0 restored.
     *
     * @param dateMicros the leader's, which sets this lineage apart from that of a rival with the same count
     * @param reachesVersion6 whether this is the first entry of that version, which names the earlier forced quorums
     */
    public void noteForcedQuorums(int count, long dateMicros, boolean reachesVersion6) {
        if (reachesVersion6 && wasForced()) {
            setDue(new Due(Duty.OLD_MENDING, oldLossMicros()));
            milestones.force();
        }
        awaitsRecord = count == state.forcedQuorums + 1;
        if (count > state.forcedQuorums) {
            setDue(new Due(Duty.OLD_MENDING, oldLossMicros()));
            beginDoubt(count, Hashes.mix(dateMicros) + count);
            milestones.force();
            resending.begin();
        } else if (count < state.forcedQuorums) {
            save(new Stored(count, state.doubt));
        }
        if (header.follows(RuleVersion.V0_6) && mendsWithoutPassword()) beginDoubt(count, milestones.entry());
    }

    /** Release 0.4.0 began such a mending. Its fences would let a paused node by, and its search passed over some reservations. */
    private boolean mendsWithoutPassword() {
        return state.doubt != null
                ? state.doubt.id() == null
                : state.forcedQuorums > 0 && !isSound() && fences.password() == null;
    }

    private void beginDoubt(int count, long salt) {
        Doubt open = state.doubt;
        // Slots that it gave up while in doubt still lack their reservations, which their owner may ask for again.
        SlotMap slots = open != null && header.follows(RuleVersion.V0_4) ? open.slots() : ownedSlots.map();
        fences.changePassword(salt);
        save(new Stored(count,
                new Doubt(ownedSlots.shard, count, open == null ? header.clock : open.after(), slots,
                        fences.password())));
    }

    /** Takes the record of a force request that every shard has answered. A forced quorum that has none is an older release's. */
    public Reply record(Command.Forced forceRequest) {
        if (awaitsRecord && header.follows(RuleVersion.V0_6)) {
            setDue(new Due(
                    forceRequest.recovery().duty() == Duty.OLD_MENDING ? Duty.OLD_MENDING : Duty.KEYS_AND_ACCOUNTS,
                    Objects.requireNonNull(dues.get(RowKeys.DUTY)).oldLossMicros));
            registers.set(Mended.setSound(registers.get(Mended.SOUND_REGISTER), forceRequest.recovery().soundMicros()));
        }
        awaitsRecord = false;
        return milestones.note(forceRequest.forcings());
    }

    /** Hears of other shards' losses. A lost request may come here next, since any shard can execute it. */
    public Reply note(Command.NoteForcings command) {
        if (fences.barsFrame()) return fences.refusal();
        int known = milestones.forcings().size();
        Reply reply = milestones.note(command.forcings());
        if (milestones.forcings().size() > known) resending.begin();
        return reply;
    }

    Duty duty() {
        return isSound() ? Duty.NONE : due;
    }

    @Override
    public boolean searchesFirst() {
        return inDoubt() && due != Duty.OLD_MENDING;
    }

    @Override
    public Milestones.Recovery recovery() {
        boolean hasLost = inDoubt() || duty() == Duty.KEYS_AND_ACCOUNTS || duty() == Duty.OLD_MENDING;
        long sound = hasLost ? Mended.soundMicros(registers.get(Mended.SOUND_REGISTER)) : header.clock;
        return new Milestones.Recovery(duty(), inDoubt(),
                state.doubt == null ? sound : Math.min(sound, state.doubt.after()));
    }

    @Override
    public Milestones.Older olderMilestones() {
        return fences.testimony(oldLossMicros(), state.forcedQuorums, state.doubt);
    }

    /** A restore sets the count back. */
    private boolean wasForced() {
        return state.forcedQuorums > 0 || fences.wasForcedAfter(1);
    }

    /** See {@link Milestones.Older#oldLossMicros}. A mending by 0.4.0 left neither the register nor a fence with an id. */
    private @Nullable Long oldLossMicros() {
        Due last = dues.get(RowKeys.DUTY);
        if (last != null && last.duty != Duty.OLD_MENDING) return last.oldLossMicros;
        if (last == null && !wasForced()) return null;
        Register sound = registers.get(Mended.SOUND_REGISTER);
        Stream<Long> fenced = fences.doubts().stream()
                .filter(doubt -> doubt.shard() == ownedSlots.shard && doubt.id() != null).map(Doubt::after);
        return Stream.concat(fenced, Stream.ofNullable(last == null ? null : last.oldLossMicros))
                .reduce(sound.version() == 0 ? Long.MAX_VALUE : Mended.soundMicros(sound), Math::min);
    }

    private void setDue(Due next) {
        if (!header.follows(RuleVersion.V0_6)) return;
        due = next.duty;
        dues.put(RowKeys.DUTY, next);
    }

    @Override
    public int forcedQuorums() {
        return state.forcedQuorums;
    }

    @Override
    public int shardsKnown() {
        return Math.max(ownedSlots.map().shards(), header.follows(RuleVersion.V0_8) ? milestones.shardsForced() : 0);
    }

    /**
     * Slots that come to a forced shard before it is mended are in doubt too, since it may have served them already. A source
     * that gave them up during an old mending's doubt has sent too few reservations, so the search then goes back as far as its own.
     */
    @Override
    public void received(Move move, Reply.Doubting from) {
        fences.slotsArrived(move, from);
        if (duty() == Duty.KEYS_AND_ACCOUNTS) beginDoubt(state.forcedQuorums, milestones.entry());
        Doubt doubt = state.doubt;
        Doubt source = from.doubt();
        // A source in doubt sends slots only to a shard that may have had them already, and lost them.
        if (doubt == null && (source == null || state.forcedQuorums == 0)) return;
        long after = Math.min(doubt == null ? header.clock : doubt.after(),
                source == null ? header.clock : source.after());
        SlotMap slots = doubt == null
                ? ownedSlots.map()
                : doubt.slots().assign(move.from(), move.to(), ownedSlots.shard);
        save(new Stored(state.forcedQuorums,
                new Doubt(ownedSlots.shard, state.forcedQuorums, after, slots, fences.password())));
    }

    @Override
    public boolean isFenced(int slot, long reservationTime) {
        return (state.doubt != null && header.follows(RuleVersion.V0_4) && state.doubt.covers(slot, reservationTime))
                || fences.stops(slot, reservationTime);
    }

    @Override
    public Reply doubts() {
        return new Reply.Doubting(state.forcedQuorums, state.doubt, fences.password());
    }

    /** @param adopt takes a reservation, and says whether the key now leads to a result */
    public Reply rebuildReservations(Command.RebuildReservations command, BiPredicate<KeyHash, KeyReservation> adopt) {
        if (!command.doubt().equals(state.doubt)) return Reply.ABSENT;
        // A shard that was searched may since have been forced, and have results that it did not show.
        if (command.last() && header.follows(RuleVersion.V0_6) && fences.barsFrame()) return fences.refusal();
        boolean allTaken = true;
        for (Parcel parcel : command.reservations()) {
            if (parcel instanceof Parcel.OfReservation(KeyHash key, KeyReservation reservation))
                allTaken &= adopt.test(key, reservation);
        }
        if (command.last()) {
            if (header.follows(RuleVersion.V0_4)) fences.putUp(command.doubt());
            fences.fenceEveryReservation();
            save(new Stored(state.forcedQuorums, null));
        }
        return allTaken ? Reply.OK : Reply.LATER;
    }

    private void save(Stored next) {
        state = next;
        rows.put(RowKeys.DOUBT, next);
    }
}
