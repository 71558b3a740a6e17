package org.payledger.ledger.protocol.flat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.codec.Exact;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.Turnover;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Consignment;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.ParkedPage;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.SuccessNotice;
import org.payledger.ledger.protocol.Sums;

/**
 * What a leader checks before it logs a frame of commands, since one that threw when applied would stop every replica
 * for good. It needs no state: the frame must decode, and each value must be in range. It cannot tell whether a value is
 * true, so gateways are still trusted not to lie.
 */
public final class FrameCheck {
    /** The end of the year 9999. */
    private static final long LAST_MICROS = 253_402_300_800_000_000L;
    /** A shard's number takes 16 bits of an id. */
    private static final int SHARDS = 1 << 16;
    /** A target keeps a bit for each page of a move, which has up to a thousand rows. */
    private static final int PAGES = 1 << 24;
    /** A journal's 2^48 amounts of up to 2^63 come to no more, and sums of a few of these cannot overflow. */
    private static final Exact LARGEST_SUM = new Exact(1L << 47, 0);

    private FrameCheck() {}

    /**
     * @return the cluster version that the frame {@linkplain Decoder#needed needs}
     * @throws MalformedException if the frame must not be logged
     */
    public static int commands(byte[] frame) {
        Decoder in = new Decoder(frame);
        time(Frames.open(in));
        KeyedCommand keyed = new KeyedCommand();
        SuccessNotice success = new SuccessNotice();
        while (in.hasMore()) {
            if (keyed.read(in)) {
                keyed(keyed);
            } else if (success.read(in)) {
                shard(success.shard);
                require(success.position > 0 && success.position <= TransactionId.UNREACHED_POSITION, "a position");
            } else {
                command(Frames.COMMANDS.read(in));
            }
        }
        return in.needed();
    }

    private static void keyed(KeyedCommand command) {
        slot(command.slot);
        if (command.reservations) shard(command.shard);
        time(command.reservationTime);
        require(command.early.isEmpty(), "early facts");
        if (command.aided) evidence(command.evidence);
    }

    private static void command(Command command) {
        switch (command) {
            case Command.ReserveKey _,Command.Execute _ -> keyed(KeyedCommand.of(command));
            case Command.Brief brief -> command((Command) brief.command());
            case Command.Deliver deliver -> evidence(deliver.evidence());
            case Command.DeliverAll deliver -> evidence(deliver.evidence());
            case Command.FileCharge file -> require(file.expectedVersion() >= 0
                    && file.notices().size() <= Command.FileCharge.MOST_NOTICES, "a charge's file");
            case Command.DeliverByKey deliver -> {
                time(deliver.reservationTime());
                evidence(deliver.evidence());
            }
            case Command.Create create -> {
                definition(create.definition());
                evidence(create.evidence());
            }
            case Command.Renew renew -> command(renew.reservation());
            case Command.Redirect redirect -> command(redirect.reservation());
            case Command.Park park -> {
                time(park.reservationTime());
                time(park.page().since());
                arrivals(park.page());
            }
            case Command.CheckKey check -> key(check.key());
            case Command.SettleKey settle -> key(settle.key());
            case Command.ForgetParked forget -> key(forget.key());
            case Command.ReviewParked review -> evidence(review.evidence());
            case Command.Dated dated -> command((Command) dated.command());
            case Command.Join join -> shard(join.shard());
            case Command.Invite invite -> shard(invite.shard());
            case Command.Open open -> item(open.opening());
            case Command.Gather gather -> {
                counters(gather.home());
                amount(gather.wanted());
            }
            case Command.GatherSales gather -> counters(gather.home());
            case Command.Ask ask -> {
                shard(ask.shard());
                amount(ask.need().missing());
                counters(ask.need().counters());
                evidence(ask.evidence());
            }
            case Command.Repay repay -> evidence(repay.evidence());
            case Command.Retire retire -> link(retire.link());
            case Command.SettleSubAccount freeze -> part(freeze.part());
            case Command.Remind remind -> {
                if (remind.home() != null) link(remind.home().link());
            }
            case Command.Rejoin rejoin -> part(rejoin.part().part());
            case Command.FlagOverdue flag ->
                flag.positions().forEach(position -> require(position > 0 && position <= flag.upTo(), "a position"));
            case Command.Remember remember -> {
                require(!remember.uses().isEmpty(), "a list of uses");
                remember.uses().forEach(FrameCheck::parcel);
            }
            case Command.EndBackfill end -> require(end.forcedQuorums() >= 0, "a count");
            case Command.StepBackfill step -> require(step.to().position() >= 0, "a position");
            case Command.BeginMove begin -> move(new Move(begin.from(), begin.to(), 0, begin.target(), 0));
            case Command.Bundle bundle -> {
                move(bundle.move());
                require(bundle.cursor().length == 0 || bundle.cursor().length > Character.BYTES, "a cursor");
            }
            case Command.Pack pack -> {
                move(pack.move());
                require(pack.cursor().length != 1, "a cursor");
            }
            case Command.Unpack unpack -> {
                move(unpack.move());
                consignment(unpack.consignment());
                unpack.parcels().forEach(FrameCheck::parcel);
            }
            case Command.Accept accept -> {
                move(accept.move());
                consignment(accept.consignment());
                if (accept.source().doubt() != null) time(accept.source().doubt().after());
            }
            case Command.Expect expect -> move(expect.move());
            case Command.Forced forced -> {
                command(new Command.NoteForcings(forced.forcings()));
                time(forced.recovery().soundMicros());
            }
            case Command.NoteForcings note -> note.forcings().forEach(forcing -> shard(forcing.shard()));
            case Command.Unopen unopen -> time(Math.abs(unopen.created()));
            case Command.Disown disown -> time(disown.settled());
            case Command.ResumeMove resume -> move(resume.move());
            case Command.EndMove end -> move(end.move());
            case Command.RebuildReservations rebuildReservations ->
                rebuildReservations.reservations().forEach(FrameCheck::parcel);
            case Command.Fence fence -> time(fence.doubt().after());
            case Command.ForgetKeys forget -> time(forget.before());
            case Command.Pass pass -> time(pass.since());
            case Command.Restate restate -> key(restate.key());
            case Command.Adopt adopt -> parcel(adopt.reservation());
            case Command.KeepTurnover keep -> turnover(keep.turnover());
            case Command.ReviewRefunds review -> require(review.payment().position() > 0, "a position");
            case Command.IndexOldRecords index -> index.rows().forEach(row -> time(row.time()));
            case Command.Freeze freeze -> turnover(freeze.turnover());
            case Command.Thaw thaw -> thaw.rows().forEach(row -> require(row.key().length > 0, "a row's key"));
            case Command.ThawWatched _,Command.PackUses _,Command.Evict _,Command.Relocate _ -> {
            }
            case Command.Refer refer -> shard(refer.referral().shard());
            case Command.Flag _,Command.Withdraw _,Command.ForgetReferral _,Command.ForgetClaim _,Command.Rest _,Command.PassOverOldRecords _,Command.Tick _,Command.Expire _,Command.ReportElapsedTime _,Command.CloseCase _,Command.CloseAndLog _,Command.Log _,Command.SetRegister _ ->
                {
                }
            case Command.Notify _,Command.NotifyKey _,Command.NotifyUnknown _,Command.Unpark _,Command.Own _ ->
                throw new MalformedException(command.getClass().getSimpleName() + " belongs only in old logs");
        }
    }

    private static void turnover(Turnover turnover) {
        require(turnover.position() > 0, "a position");
        time(turnover.time());
        turnover.rows().forEach(row -> List.of(row.debits(), row.credits()).forEach(FrameCheck::sum));
        if (turnover.pendingFees() != null) turnover.pendingFees().forEach(fees -> amount(fees.net()));
    }

    private static void evidence(List<Evidence> evidence) {
        for (int i = 0; i < evidence.size(); i++) {
            item(evidence.get(i));
        }
    }

    private static void item(Evidence item) {
        switch (item) {
            case Evidence.Opening opening -> shard(opening.shard());
            case Evidence.Yield yielded -> counters(yielded.counters());
            case Evidence.Grant grant -> counters(grant.counters());
            case Evidence.Sold sold -> {
                List.of(sold.sales().delayed(), sold.sales().reservable()).forEach(FrameCheck::amount);
                sold.parts().forEach(part -> counters(part.counters()));
            }
            case Evidence.Solvency solvency -> amount(solvency.inflow());
            case Evidence.Unknown _,Evidence.Bound _,Evidence.Exhausted _,Evidence.Swept _,Evidence.Status _,Evidence.PaidAtOpening _,Evidence.Dated _,Evidence.Amended _ ->
                {
                }
        }
    }

    private static void parcel(Parcel parcel) {
        switch (parcel) {
            case Parcel.OfReservation(KeyHash key, KeyReservation reservation) -> {
                if (key.slot() != KeyHash.UNKNOWN_SLOT) key(key);
                shard(reservation.shard());
                time(reservation.time());
            }
            case Parcel.OfParked parked -> key(parked.key());
            case Parcel.OfNotices notices -> {
                key(notices.key());
                arrivals(notices.page());
            }
            case Parcel.OfBundle bundle -> {
                key(bundle.key());
                require(bundle.part() >= 0, "a part");
                time(bundle.time());
                arrivals(bundle.page());
            }
            case Parcel.OfUse use -> key(new KeyHash(use.slot(), new Digest(use.keyHigh(), 0)));
            case Parcel.OfPackedUses packed ->
                require(packed.key().length >= Parcel.OfPackedUses.LEAST_KEY_BYTES, "a filter's key");
            case Parcel.OfHome home -> {
                sum(home.home().borrowed());
                sum(home.home().repaid());
                home.links().forEach(FrameCheck::link);
            }
            case Parcel.OfResending _,Parcel.OfUntracedKeys _ -> {
            }
            case Parcel.OfPassedReservations passed -> time(passed.before());
            case Parcel.OfImportedHorizon horizon -> time(horizon.time());
            case Parcel.OfGaps gaps ->
                gaps.gaps().forEach(gap -> require(gap.from() >= 0 && gap.from() <= gap.to(), "a gap"));
        }
    }

    private static void arrivals(ParkedPage page) {
        List<Long> arrivals = page.arrivals();
        if (arrivals == null) return;
        require(arrivals.size() == page.notices().size(), "a list of arrivals");
        arrivals.forEach(FrameCheck::time);
    }

    private static void definition(AccountDefinition account) {
        require(account.id().indexOf(':') < 0
                && account.kind().isCreated(), "a new account");
    }

    private static void part(Reply.Part part) {
        shard(part.shard());
        counters(part.counters());
        sums(part.sums());
    }

    private static void link(Link link) {
        shard(link.shard());
        counters(link.counters());
        if (link.frozen() != null) sums(link.frozen().sums());
    }

    private static void sums(Sums sums) {
        List.of(sums.credits(), sums.debits(), sums.reserved(), sums.released(), sums.pending())
                .forEach(FrameCheck::sum);
        amount(sums.undone());
    }

    private static void counters(Counters counters) {
        sum(counters.given());
        sum(counters.received());
    }

    private static void move(Move move) {
        require(move.from() >= 0 && move.from() < move.to() && move.to() <= SlotMap.SLOTS, "a range of slots");
        shard(move.source());
        shard(move.target());
        time(move.started());
    }

    private static void consignment(@Nullable Consignment page) {
        require(page == null || (page.number() >= 0 && page.number() < PAGES), "a page's number");
    }

    private static void key(KeyHash key) {
        slot(key.slot());
    }

    private static void slot(int slot) {
        require(slot >= 0 && slot < SlotMap.SLOTS, "a key's slot");
    }

    private static void shard(int shard) {
        require(shard >= 0 && shard < SHARDS, "a shard's number");
    }

    private static void time(long micros) {
        require(micros >= 0 && micros <= LAST_MICROS, "a time");
    }

    private static void sum(Exact sum) {
        require(sum.signum() >= 0, "a sum");
        amount(sum);
    }

    private static void amount(Exact amount) {
        require(amount.compareTo(LARGEST_SUM) <= 0 && amount.compareTo(LARGEST_SUM.negate()) >= 0, "an amount");
    }

    private static void require(boolean holds, String what) {
        if (!holds) throw new MalformedException(what + " is out of range");
    }
}
