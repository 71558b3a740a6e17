package org.payledger.ledger.gateway.janitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Soundness;
import org.payledger.ledger.gateway.legacy.Backfiller;
import org.payledger.ledger.gateway.legacy.OldRecordsWalk;
import org.payledger.ledger.gateway.moves.SlotMover;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.ledger.gateway.recovery.LossRecovery;
import org.payledger.ledger.gateway.recovery.OldLossReview;
import org.payledger.ledger.gateway.recovery.ReservationRebuilder;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * One shard's background work. Its leader calls {@link #run} about once a second, on the gateway's thread. Nothing goes
 * wrong if several run at once, or none for a while; a chore that fails is simply done on a later run.
 */
public final class Janitor {
    /**
     * A sweep that goes a page further on each run, and never overlaps itself. A long one speeds up as it goes: 150 pages
     * take as many runs, and 5,000 about 600.
     */
    public static final class Chore {
        private static final int PAGES_PER_STEP_UP = 150;
        private static final int MAX_PAGES_PER_RUN = 50;

        final Function<byte[], CompletableFuture<byte[]>> step;
        final int leastPages;
        byte[] cursor = new byte[0];
        int pages;
        boolean running;

        public Chore(Function<byte[], CompletableFuture<byte[]>> step) {
            this(1, step);
        }

        Chore(int leastPages, Function<byte[], CompletableFuture<byte[]>> step) {
            this.leastPages = leastPages;
            this.step = step;
        }

        public void run() {
            if (running) return;
            running = true;
            Futures.loop(Math.min(MAX_PAGES_PER_RUN, leastPages + pages / PAGES_PER_STEP_UP),
                    left -> step.apply(cursor).thenApply(next -> {
                        cursor = next;
                        pages = next.length == 0 ? 0 : pages + 1;
                        return pages == 0 || left == 1 ? Optional.empty() : Optional.of(left - 1);
                    })).whenComplete((_, _) -> running = false);
        }
    }

    private static final int DEBT_PAGES_PER_RUN = 5;
    private static final int CLAIM_PAGES_PER_RUN = 20;
    private static final int BACKFILL_PAGES_PER_RUN = 5;
    /** Enough to keep up with the busiest shard. */
    private static final int SUMMED_PAGES_PER_RUN = 40;

    private final Gateway gateway;
    private final Calls calls;
    private final int shard;
    private final List<Chore> chores;
    private final ReservationRebuilder rebuilder;
    private final Summer summer;
    private final SettledNotices settled;
    private @Nullable LossRecovery mender;
    private @Nullable OldLossReview review;
    private boolean hasVersion6;
    private boolean hasRecordsToIndex;
    private int forcedQuorums;
    private long soundMicros;

    public Janitor(Gateway gateway, int shard) {
        this(gateway, shard, ChargeAdapter.UNKNOWN);
    }

    public Janitor(Gateway gateway, int shard, ChargeAdapter charges) {
        this.gateway = gateway;
        calls = gateway.calls;
        this.shard = shard;
        rebuilder = new ReservationRebuilder(gateway, shard, charges);
        settled = new SettledNotices(gateway, shard);
        StrayLinks strayLinks = new StrayLinks(calls, shard, gateway.rules().idleMicros());
        SharedHorizon horizon = new SharedHorizon(gateway);
        summer = new Summer(calls, shard);
        chores = List.of(new Chore(
                cursor -> calls.write(shard, new Command.Tick()).thenAccept(this::saw)
                        .thenApply(_ -> cursor)),
                new Chore(SUMMED_PAGES_PER_RUN, _ -> summer.step().thenApply(more -> new byte[more ? 1 : 0])),
                new Chore(BACKFILL_PAGES_PER_RUN, _ -> hasRecordsToIndex
                        ? new OldRecordsWalk(gateway, shard, charges).step().thenApply(more -> new byte[more ? 1 : 0])
                        : completedFuture(new byte[0])),
                new Chore(DEBT_PAGES_PER_RUN, cursor -> eachName(new Query.Debtors(cursor), this::repay)),
                new Chore(cursor -> eachName(new Query.IdleParts(cursor), this::retire)),
                new Chore(cursor -> eachName(new Query.ParkedKeys(cursor), key -> gateway.notices.review(shard, key))),
                new Chore(CLAIM_PAGES_PER_RUN, new ClaimSweep(gateway, shard, charges)::step),
                new Chore(cursor -> carryReferrals().thenApply(_ -> cursor)),
                new Chore(cursor -> settled.run().thenApply(_ -> cursor)),
                new Chore(cursor -> strayLinks.run().thenApply(_ -> cursor)),
                new Chore(cursor -> flagOverdue().thenApply(_ -> cursor)),
                new Chore(BACKFILL_PAGES_PER_RUN,
                        _ -> new Backfiller(gateway, shard, charges).step().thenApply(more -> new byte[more ? 1 : 0])),
                new Chore(cursor -> shard == 0 ? horizon.runIfDue().thenApply(_ -> cursor) : completedFuture(cursor)),
                new Chore(cursor -> finishMove().thenApply(_ -> cursor)),
                new Chore(cursor -> rebuilder.run(forcedQuorums, soundMicros).thenApply(_ -> cursor)),
                new Chore(cursor -> mender == null ? completedFuture(cursor) : mender.run().thenApply(_ -> cursor)),
                new Chore(cursor -> hasVersion6 && review != null
                        ? review.run().thenApply(_ -> cursor)
                        : completedFuture(cursor)));
    }

    /** Has every shard forget its expired keys now, as shard 0's janitor does from time to time. */
    public static CompletableFuture<?> forgetKeys(Gateway gateway) {
        return new SharedHorizon(gateway).run();
    }

    /** Whether a shard has mended all that its forced quorums lost. */
    public static CompletableFuture<Boolean> hasMended(Gateway gateway, int shard) {
        return Soundness.hasMended(gateway.calls, shard);
    }

    /** Those of the first so many shards that have not. See {@link Soundness#unmended}. */
    public static CompletableFuture<List<Integer>> unmended(Gateway gateway, int shards, boolean skipsSilent) {
        return Soundness.unmended(gateway.calls, shards, skipsSilent);
    }

    /** Says how often the shard's quorum has been forced. Later runs mend its keys and accounts after each time. */
    public void noteForcedQuorums(int count) {
        if (mender == null || count != forcedQuorums) {
            mender = new LossRecovery(gateway, shard, count);
            review = new OldLossReview(gateway, shard);
            summer.lookAgain();
        }
        forcedQuorums = count;
    }

    /** Says up to what time the shard's log is known to have been committed, with no loss left to mend. */
    public void noteSoundUntil(long micros) {
        soundMicros = micros;
    }

    /** Says that a mending is due. Slots from a shard that has yet to be mended bring one without any forced quorum. */
    public void noteUnsound() {
        rebuilder.lookAgain();
        if (mender != null) mender.lookAgain();
    }

    public void run() {
        chores.forEach(Chore::run);
    }

    private void saw(Reply tick) {
        if (tick instanceof Reply.Status(var status) && status.version() != null
                && status.version() >= Calls.VERSION_6) {
            hasVersion6 = true;
            hasRecordsToIndex = status.hasRecordsToIndex() != null;
            summer.saw(status.lastPosition());
            settled.saw(status);
        }
    }

    /** One account's unreachable shard must not hold the sweep back from the others. */
    private <T> CompletableFuture<byte[]> eachName(Query query, Function<String, CompletableFuture<T>> action) {
        return calls.read(shard, query).thenCompose(reply -> {
            Reply.Names names = (Reply.Names) reply;
            return Futures.all(names.names(), action).handle((_, _) -> names.cursor());
        });
    }

    private CompletableFuture<Reply> repay(String account) {
        return gateway.fetcher.run(evidence -> calls.writeHome(account, new Command.Repay(account, evidence)));
    }

    private CompletableFuture<Reply> retire(String account) {
        long since = calls.clock();
        return gateway.spans.home(account, 0)
                .thenCompose(
                        home -> home.orElseThrow().links().stream().filter(link -> link.shard() == shard).findFirst()
                                .map(link -> calls.write(shard,
                                        new Command.Dated(since, new Command.Retire(account, link))))
                                .orElseGet(() -> completedFuture(Reply.ABSENT)))
                .thenCompose(retired -> retired instanceof Reply.Part part
                        ? calls.writeHome(account,
                                new Command.Dated(since, new Command.SettleSubAccount(account, part)))
                                .thenCompose(frozen -> frozen instanceof Reply.Ok
                                        ? calls.write(shard,
                                                new Command.Dated(since, new Command.Rest(account, part.epoch())))
                                        : completedFuture(frozen))
                        : completedFuture(retired));
    }

    private CompletableFuture<Boolean> carryReferrals() {
        return Futures.loop(true, _ -> calls.read(shard, new Query.Referrals())
                .thenCompose(reply -> ((Reply.Referred) reply).referrals().isEmpty()
                        ? completedFuture(Optional.empty())
                        : gateway.notices.refer(reply).thenApply(_ -> Optional.of(true))));
    }

    /** Goes on until it has caught up, or is within a page of that. */
    private CompletableFuture<Boolean> flagOverdue() {
        return Futures.loop(0L, before -> calls.read(shard, new Query.Overdue())
                .thenCompose(reply -> reply instanceof Reply.Overdue(List<Long> positions, long upTo)
                        ? calls.write(shard, new Command.FlagOverdue(positions, upTo))
                                .thenApply(
                                        _ -> upTo - before >= Query.Overdue.PAGE ? Optional.of(upTo) : Optional.empty())
                        : completedFuture(Optional.empty())));
    }

    /** Slots are not served between the two halves of a move, so one whose driver has died must be finished. */
    private CompletableFuture<Boolean> finishMove() {
        return calls.read(shard, new Query.Leaving()).thenCompose(reply -> reply instanceof Reply.Moving(Move move)
                ? new SlotMover(calls).finish(move)
                : completedFuture(true));
    }
}
