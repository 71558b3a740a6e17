package org.payledger.ledger.shard;

import java.util.List;
import java.util.function.Supplier;
import org.payledger.codec.Decoder;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Referral;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.SuccessNotice;
import org.payledger.ledger.protocol.Traits;
import org.payledger.ledger.protocol.UncheckedStop;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.protocol.flat.KeyedCommand;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;

/** Hands each command to the component that applies it. */
final class Commands {
    private static final Reply DATE_UNCONFIRMED = new Reply.DateUnconfirmed();

    private final Components state;
    private final KeyedCommand keyedCommand = new KeyedCommand();
    private final SuccessNotice success = new SuccessNotice();

    Commands(Components state) {
        this.state = state;
    }

    /** A command reads the transactions that it names before it changes anything, so one that lacks any can simply come again. */
    Reply applyNext(Decoder in) {
        long before = state.journal.lastPosition();
        try {
            Reply reply = applyInPlace(in);
            // A mending can give an old transaction a new reservation. Only a leader reads the record of a replay otherwise.
            if (reply instanceof Reply.Located(long position, _) && position <= state.catalogue.floor())
                state.journal.head(position);
            return reply;
        } catch (Evicted evicted) {
            Checks.invariant(state.journal.lastPosition() == before, "no command is left half done", evicted);
            state.journal.executed();
            return state.catalogue.replyTo(evicted);
        }
    }

    private Reply applyInPlace(Decoder in) {
        if (keyedCommand.read(in)) return apply(keyedCommand);
        if (success.read(in)) return awaitsDate() ? DATE_UNCONFIRMED : state.payments.notify(success);
        return apply(Frames.COMMANDS.read(in));
    }

    private boolean awaitsDate() {
        return state.holds.stops.barsWrites(state.jumps.lagMicros());
    }

    private Reply apply(KeyedCommand command) {
        if (awaitsDate()) return DATE_UNCONFIRMED;
        return command.aided && !admit(command.evidence) ? state.fences.refusal() : state.keyed.apply(command);
    }

    private boolean admit(List<Evidence> evidence) {
        if (state.fences.isOutdated(evidence)) return false;
        state.spans.admit(evidence);
        return true;
    }

    /** A slot in doubt may turn out to be another shard's, which would never hear of what was opened or given here. */
    private Reply asUndoubtedHome(String account, Supplier<Reply> command) {
        boolean waits = (state.header.follows(RuleVersion.V0_4) && state.lost.inDoubt()) || state.lost.holdsBack();
        return waits ? state.lost.doubts() : state.mending.asHome(account, command);
    }

    private Reply create(Command.Create command) {
        state.journal.executing(KeyHash.NO_PREFIX, Actor.numberOf(command.actor()));
        Reply reply = state.operations.create(command.definition(), command.evidence());
        state.journal.executed();
        return reply;
    }

    /** A command that comes again gets the same reply, and must not log its acts again. */
    private Reply setRegister(Command.SetRegister command) {
        List<Act> acts = command.acts();
        boolean logs = acts != null && state.lost.getRegister(command.name()) instanceof Reply.Value(Register before)
                && before.version() == command.expectedVersion();
        Reply reply = state.lost.setRegister(command);
        if (acts != null && logs && reply instanceof Reply.Value) acts.forEach(this::log);
        return reply;
    }

    private void log(Act act) {
        state.journal.log(act, state.jumps.lagMicros());
    }

    private Reply apply(Command command) {
        if (state.backfillWait.holdsBack(command)) return state.backfillWait.refusal();
        if (awaitsDate() && Traits.waitsForDate(command)) return DATE_UNCONFIRMED;
        return switch (command) {
            case Command.ReserveKey _,Command.Execute _ -> apply(KeyedCommand.of(command));
            case Command.Brief brief -> apply((Command) brief.command());
            case Command.Renew renew -> state.keyed.renew(renew);
            case Command.Redirect redirect -> state.keyed.redirect(redirect);
            case Command.Deliver(TransactionId payment, Notice notice, List<Evidence> evidence) ->
                admit(evidence) ? state.payments.notify(payment, notice, evidence) : state.fences.refusal();
            case Command.DeliverAll(TransactionId payment, List<Notice> notices, List<Evidence> evidence) ->
                admit(evidence) ? state.payments.groups.notify(payment, notices, evidence) : state.fences.refusal();
            case Command.DeliverByKey deliver ->
                admit(deliver.evidence()) ? state.keyedNotices.deliver(deliver) : state.fences.refusal();
            case Command.CheckKey check ->
                state.keyedNotices.settle(new Command.SettleKey(check.key(), List.of(), List.of()));
            case Command.SettleKey settle -> state.keyedNotices.settle(settle);
            case Command.ReviewParked review ->
                admit(review.evidence()) ? state.early.review(review) : state.fences.refusal();
            case Command.Park park -> state.early.receive(park);
            case Command.ForgetParked forget -> state.early.forget(forget);
            case Command.Notify(TransactionId payment, Fact fact, List<Evidence> evidence) ->
                apply(new Command.Deliver(payment, Notice.of(fact), evidence));
            case Command.NotifyKey(String key, long reservationTime, Fact fact, List<Evidence> evidence) ->
                apply(new Command.DeliverByKey(key, reservationTime, Notice.of(fact), 0, evidence));
            case Command.Create create ->
                admit(create.evidence())
                        ? asUndoubtedHome(create.definition().id(), () -> create(create))
                        : state.fences.refusal();
            case Command.NotifyUnknown(String id, Fact fact) ->
                state.cases.flag(new Command.Flag(Case.Kind.UNKNOWN_PAYMENT, id, Notice.of(fact).describe()));
            case Command.Flag flag -> state.cases.flag(flag);
            case Command.Withdraw withdraw -> state.cases.unflag(withdraw);
            case Command.Refer(Referral referral) -> state.cases.accept(referral);
            case Command.ForgetReferral(Referral referral) -> state.cases.forget(referral);
            case Command.ForgetClaim forget -> state.payments.claims.forget(forget.claim());
            case Command.Unpark(KeyHash key, List<Fact> facts, boolean unmatched) -> {
                state.oldParked.unpark(RowKeys.key(key), facts, unmatched);
                yield Reply.OK;
            }
            case Command.Join(String account, int shard) ->
                asUndoubtedHome(account, () -> state.spans.join(account, shard));
            case Command.Invite(String id, int shard) -> asUndoubtedHome(id, () -> state.spans.invite(id, shard));
            case Command.Open(Evidence.Opening opening) -> {
                state.spans.admit(List.of(opening));
                yield Reply.OK;
            }
            case Command.Gather gather -> state.spans.gather(gather);
            case Command.GatherSales gather -> state.spans.gather(gather);
            case Command.Dated dated ->
                state.fences.isOutdated(dated) ? state.fences.refusal() : apply((Command) dated.command());
            case Command.Ask ask -> state.fences.isOutdated(ask.evidence(), ask.need().account())
                    ? state.fences.refusal()
                    : asUndoubtedHome(ask.need().account(), () -> state.spans.ask(ask));
            case Command.Repay repay -> state.fences.isOutdated(repay.evidence(), repay.account())
                    ? state.fences.refusal()
                    : state.mending.asHome(repay.account(), () -> state.spans.repay(repay));
            case Command.Retire(String account, Link link) -> state.spans.retire(account, link);
            case Command.SettleSubAccount(String id, Reply.Part part) ->
                state.mending.asHome(id, () -> state.spans.freeze(id, part));
            case Command.Rest(String account, long epoch) -> state.spans.rest(account, epoch);
            case Command.Disown(String id, long settled) -> state.moves.disown(id, settled);
            case Command.Remind remind -> state.mending.remind(remind);
            case Command.Unopen unopen -> state.ownedSlots.asHome(unopen.account(), () -> state.mending.unopen(unopen));
            case Command.Rejoin(String id, Reply.Standing part) ->
                state.mending.asHome(id, () -> state.mending.rejoin(id, part));
            case Command.Expire(String account) -> state.holds.expire(account);
            case Command.ReportElapsedTime word -> state.holds.witness(word);
            case Command.Tick _ -> {
                state.holds.expireDue();
                state.early.tick();
                state.bundler.tick();
                state.overdue.flagSlowCharges();
                state.book.save();
                yield new Reply.Status(state.status(awaitsDate()));
            }
            case Command.ForgetKeys(long before) -> state.horizons.forgetBefore(before);
            case Command.IndexOldRecords index -> state.oldRecords.index(index);
            case Command.PassOverOldRecords _ -> state.oldRecords.passOver();
            case Command.ReviewRefunds(TransactionId payment) -> state.payments.reviewOldRefunds(payment);
            case Command.KeepTurnover keep -> state.turnovers.keep(keep);
            case Command.Freeze freeze -> state.eviction.freeze(freeze);
            case Command.ThawWatched _ -> state.eviction.thawWatched();
            case Command.PackUses _ -> state.packer.step();
            case Command.Evict evict -> state.eviction.evict(evict);
            case Command.Relocate(Volume volume) -> state.eviction.relocate(volume);
            case Command.Thaw thaw -> state.eviction.thaw(thaw);
            case Command.FlagOverdue flag -> state.overdue.flag(flag);
            case Command.Remember remember -> state.moves.remember(remember.uses());
            case Command.StepBackfill step -> state.backfill.step(step);
            case Command.EndBackfill end -> state.backfillWait.end(end);
            case Command.CloseCase(Digest digest, String note) -> state.cases.close(digest, note);
            case Command.CloseAndLog(Act act, Command.CloseCase close) -> {
                if (state.cases.isOpen(close.digest())) log(act);
                yield apply(close);
            }
            case Command.Log(Act act) -> {
                log(act);
                yield Reply.OK;
            }
            case Command.SetRegister set when set.name().equals(UncheckedStop.REGISTER) -> state.holds.stops.set(set);
            case Command.SetRegister set ->
                state.charges.isInIndex(set.name()) ? state.charges.setIndexRow(set) : setRegister(set);
            case Command.FileCharge file -> state.charges.file(file);
            case Command.RebuildReservations rebuildReservations -> state.lost.rebuildReservations(rebuildReservations,
                    (key, reservation) -> state.moves.rebuildReservations(rebuildReservations.doubt(), key,
                            reservation));
            case Command.Fence(Doubt doubt) -> {
                state.backfill.allowFor(doubt);
                yield state.fences.putUp(doubt);
            }
            case Command.Forced forced -> state.lost.record(forced);
            case Command.NoteForcings note -> state.lost.note(note);
            case Command.Pass pass -> state.fences.pass(pass);
            case Command.Restate restate -> state.keyed.restate(restate);
            case Command.Adopt adopt -> state.keyed.adopt(adopt);
            case Command.ResumeMove resume -> state.moves.resume(resume);
            case Command.BeginMove begin ->
                state.lost.inDoubt() || state.lost.holdsBack() ? state.lost.doubts() : state.moves.begin(begin);
            case Command.Bundle(Move move, byte[] cursor) ->
                state.moves.sending(move, () -> state.moves.bundle(move, cursor));
            case Command.Pack(Move move, byte[] cursor) ->
                state.moves.sending(move, () -> state.moves.pack(move, cursor));
            case Command.Expect expect -> state.arrivals.receiving(expect.move(), () -> state.arrivals.expect(expect));
            case Command.Unpack unpack -> state.arrivals.receiving(unpack.move(), () -> state.arrivals.unpack(unpack));
            case Command.Accept accept -> state.arrivals.receiving(accept.move(), () -> state.arrivals.accept(accept));
            case Command.Own(Move move) -> state.arrivals.receiving(move, () -> state.arrivals.own(move));
            case Command.EndMove(Move move) -> state.moves.sending(move, () -> state.moves.end(move));
        };
    }
}
