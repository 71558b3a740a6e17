package org.payledger.ledger.shard;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.ledger.protocol.FrameCheck;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.KeyedCommand;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Referral;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.SuccessNotice;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.accounts.Account;
import org.payledger.ledger.shard.accounts.AccountBook;
import org.payledger.ledger.shard.accounts.AccountReads;
import org.payledger.ledger.shard.accounts.AccountRecovery;
import org.payledger.ledger.shard.accounts.History;
import org.payledger.ledger.shard.accounts.Holds;
import org.payledger.ledger.shard.accounts.Postings;
import org.payledger.ledger.shard.accounts.Recount;
import org.payledger.ledger.shard.accounts.ReplacedRows;
import org.payledger.ledger.shard.accounts.SubAccounts;
import org.payledger.ledger.shard.accounts.Turnovers;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.keys.BackfillWait;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.keys.KeyUses;
import org.payledger.ledger.shard.keys.PassedClaims;
import org.payledger.ledger.shard.keys.Resends;
import org.payledger.ledger.shard.moves.MoveLog;
import org.payledger.ledger.shard.moves.Moves;
import org.payledger.ledger.shard.orders.KeyedNotices;
import org.payledger.ledger.shard.orders.KeyedOrders;
import org.payledger.ledger.shard.orders.Orders;
import org.payledger.ledger.shard.payments.Backfill;
import org.payledger.ledger.shard.payments.ChargeRows;
import org.payledger.ledger.shard.payments.EarlyNotices;
import org.payledger.ledger.shard.payments.KeyReuse;
import org.payledger.ledger.shard.payments.OldParkedFacts;
import org.payledger.ledger.shard.payments.OldPayments;
import org.payledger.ledger.shard.payments.OverduePayments;
import org.payledger.ledger.shard.payments.ParkedNotices;
import org.payledger.ledger.shard.payments.Payments;
import org.payledger.ledger.shard.recovery.Fences;
import org.payledger.ledger.shard.recovery.ForcedTimes;
import org.payledger.ledger.shard.recovery.ImpliedClaims;
import org.payledger.ledger.shard.recovery.LostClaims;
import org.payledger.ledger.shard.recovery.RivalResults;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.Effort;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.GuardedStore;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.HotStore;
import org.payledger.ledger.shard.state.Overlay;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.Registers;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.shard.time.ClockJumps;
import org.payledger.ledger.shard.time.Cuts;
import org.payledger.ledger.shard.time.Horizons;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;

/**
 * One replica of one shard. For each log entry, call {@link #begin}, {@link #apply} for each of its frames, then
 * {@link #end}. Between entries, and only there, the store is consistent and {@link #read} may be called. If any of
 * the first three throws, the replica must stop, so a frame must pass {@link FrameCheck} before it is logged.
 */
public final class Shard {
    private static final byte[] NO_REPLY = new byte[0];

    private final GuardedStore store;
    private final Function<StoreReader, Shard> opener;
    private final Prefetcher prefetcher;
    private final long keyLifeMicros;
    private final Header header;
    final OwnedSlots ownedSlots;
    final Journal journal;
    private final Recount recount;
    private final Turnovers turnovers;
    final AccountBook book;
    private final Postings postings;
    private final SubAccounts spans;
    private final AccountRecovery mending;
    final KeyBook keys;
    private final Horizons horizons;
    private final ClockJumps jumps;
    private final Holds holds;
    private final Cases cases;
    private final Payments payments;
    private final ChargeRows charges;
    private final OverduePayments overdue;
    private final OldParkedFacts oldParked;
    private final EarlyNotices early;
    private final KeyedNotices keyedNotices;
    private final Orders orders;
    final MoveLog moveLog;
    private final Moves moves;
    private final Fences fences;
    private final LostClaims lost;
    private final ImpliedClaims implied;
    private final KeyedOrders keyed;
    private final AccountReads accounts;
    private final Catalogue catalogue;
    private final Eviction eviction;
    private final Backfill backfill;
    private final BackfillWait backfillWait;
    private final KeyedCommand keyedCommand = new KeyedCommand();
    private final SuccessNotice success = new SuccessNotice();
    private final Replies replies;
    private final ReplyHash replyHash = new ReplyHash();
    private final Resends resends = new Resends();
    private final Cuts cuts = new Cuts();

    /** @param genesis the slot map that the ledger was made with, also for a shard that is added later */
    public Shard(int number, LedgerRules rules, SlotMap genesis, Store rows) {
        this(number, rules, genesis, new HotStore(rows));
        postings.debts.recall();
        holds.recall();
    }

    /** A copy fetches nothing ahead, so it need not recall what it would take for that. */
    private Shard(int number, LedgerRules rules, SlotMap genesis, HotStore rows) {
        store = new GuardedStore(rows);
        catalogue = rows.catalogue;
        opener = view -> new Shard(number, rules, genesis, new HotStore(new Overlay(view)));
        header = new Header(store, rules);
        keyLifeMicros = rules.keyLifeMicros();
        ownedSlots = new OwnedSlots(number, genesis, store, header);
        journal = new Journal(number, store, rows, header);
        recount = new Recount(rows, header);
        book = new AccountBook(store, header, ownedSlots);
        turnovers = new Turnovers(store, journal, book);
        jumps = new ClockJumps(header, number < genesis.shards());
        cases = new Cases(number, genesis, store, rules, header);
        holds = new Holds(store, header, book, journal, jumps, cases);
        History history = new History(store, journal);
        postings = new Postings(store, header, ownedSlots, book, journal, history, holds);
        spans = new SubAccounts(rules, header, ownedSlots, book, postings, holds);
        mending = new AccountRecovery(header, ownedSlots, book, postings, spans);
        keys = new KeyBook(store, rules, header, ownedSlots);
        horizons = new Horizons(header, ownedSlots, number < genesis.shards());
        fences = new Fences(store, header, keys);
        lost = new LostClaims(store, header, ownedSlots, fences, new Registers(store));
        implied = new ImpliedClaims(ownedSlots, journal, keys, fences);
        overdue = new OverduePayments(store, rules, header, journal, cases);
        payments = new Payments(store, header, journal, postings, cases, overdue,
                new OldPayments(header, journal, postings, cases, overdue), holds.notices);
        charges = new ChargeRows(store, header, journal, payments);
        oldParked = new OldParkedFacts(store, header, cases);
        KeyUses uses = new KeyUses(store, rules, header);
        backfill = new Backfill(store, header, journal, keys, uses, payments);
        backfillWait = new BackfillWait(store, header, lost, number >= genesis.shards());
        KeyReuse reuse = new KeyReuse(store, rules, header, jumps, keys, uses);
        early = new EarlyNotices(rules, header, ownedSlots, journal, keys, new ParkedNotices(store, header, oldParked),
                oldParked, payments, cases, lost, reuse);
        orders = new Orders(header, book, journal, postings, holds, payments, ownedSlots, lost);
        moveLog = new MoveLog(store, header, ownedSlots);
        PassedClaims passed = new PassedClaims(store, rules, header, uses);
        moves = new Moves(store, header, ownedSlots, book, postings, keys, uses, early, lost, moveLog, passed);
        keyed = new KeyedOrders(header, ownedSlots, journal, keys, orders, early, moves, lost, passed);
        keyedNotices = new KeyedNotices(header, journal, keyed, payments, early, cases, oldParked, reuse);
        accounts = new AccountReads(ownedSlots, book, history, holds, lost);
        eviction = new Eviction(store, rows, rules, header, journal, turnovers, holds, overdue,
                () -> lost.isSound() && backfill.recordsLeft() == null);
        replies = new Replies(header, journal, payments, holds);
        prefetcher = new Prefetcher(this, rows, store, header, ownedSlots, journal, moves, postings.debts, holds,
                overdue, reuse);
    }

    public Prefetcher prefetcher() {
        return prefetcher;
    }

    /** Limits the memory in which it remembers its latest payments. That changes nothing but how often it reads the store. */
    public void limitCache(long bytes) {
        journal.limitCache(bytes);
    }

    /** Has the balances counted elsewhere. Until then a snapshot's count holds up the shard's own thread. */
    public void countWith(Recount.Counter counter) {
        recount.countWith(counter);
    }

    /** Makes copies of this shard, on any thread, from views of its store. They write nothing to it, and count nothing. */
    Function<StoreReader, Shard> copies() {
        return opener.andThen(copy -> {
            copy.countWith(_ -> new CompletableFuture<>());
            return copy;
        });
    }

    /** Starts a log entry of this release, on a shard whose quorum was never forced. */
    public void begin(long leaderClockMicros, Stopwatch stopwatch) {
        begin(RuleVersion.LATEST, leaderClockMicros, stopwatch, 0);
    }

    /**
     * Starts a log entry. The clock moves forward even if the leader's has gone back.
     *
     * @param stopwatch null in an entry of release 0.1.0
     * @param forcedQuorums how often the quorum had been forced when the entry was proposed
     */
    public void begin(RuleVersion version, long leaderClockMicros, @Nullable Stopwatch stopwatch, int forcedQuorums) {
        backfill.enter(version);
        backfillWait.enter(version, backfill.hasBegun());
        horizons.enter(version);
        boolean reachesVersion6 = version.atLeast(RuleVersion.V0_6) && !header.follows(RuleVersion.V0_6);
        header.enter(version);
        if (reachesVersion6) turnovers.noteUpgrade();
        lost.milestones.beginEntry(leaderClockMicros, stopwatch);
        int forcedBefore = lost.forcedQuorums();
        boolean justForced = forcedQuorums > forcedBefore;
        if (header.follows(RuleVersion.V0_3)) lost.noteForcedQuorums(forcedQuorums, leaderClockMicros, reachesVersion6);
        fences.beginEntry();
        long time = jumps.timeOfEntry(leaderClockMicros, stopwatch);
        leaveFor(time);
        holds.enter(stopwatch, time);
        header.ageing.enter(stopwatch, header.clock, time);
        arriveAt(time);
        if (justForced) fences.fenceEveryClaim();
        if (justForced && header.follows(RuleVersion.V0_6)) ForcedTimes.note(store, forcedBefore, forcedQuorums, time);
    }

    /** Before {@link #begin}: says how far the clocks have jumped beyond the entry's date, while the nodes doubt that. */
    public void doubtClocks(long micros) {
        jumps.doubt(micros);
    }

    /**
     * Before {@link #begin}: says what a stopwatch would read that the leader could not carry on. That is too unsure to
     * expire anything by, but no hold is taken to be younger.
     */
    public void noteLapsed(@Nullable Stopwatch reading) {
        holds.noteLapsed(header.ageing.seenUntil(reading));
    }

    /** Applies a frame of commands. Returns the frame of replies, or no bytes if nobody waits for it here. */
    public byte[] apply(byte[] frame, boolean reply) {
        return apply(new Decoder(frame), reply, Resends.NO_ID);
    }

    /** Applies a frame that may be delivered again under the same id, and must then get the same answers. */
    public byte[] apply(Decoder in, boolean reply, long deliveryId) {
        resends.begin(deliveryId);
        fences.beginFrame();
        long stamp = Frames.open(in);
        if (stamp >= header.clock) {
            leaveFor(stamp + 1);
            holds.follow(stamp + 1);
            header.ageing.follow(header.clock, stamp + 1);
            arriveAt(stamp + 1);
        }
        if (reply) replies.start();
        while (in.hasMore()) {
            Reply answer = resends.next(replyHash.add(applyNext(in), store));
            if (reply && !replies.isFull()) replies.addToCommand(answer);
            book.saveIfFull();
        }
        return reply ? replies.finish() : NO_REPLY;
    }

    public void end() {
        for (Account debtor : book.debtors()) {
            if (ownedSlots.owns(debtor.slot())) postings.repay(debtor);
        }
        book.save();
        journal.endRun();
        header.save();
    }

    /** Answers a frame of queries, or at least its first. If it throws, as for a malformed one, nothing has changed. */
    public byte[] read(byte[] frame) {
        Decoder in = new Decoder(frame);
        Frames.open(in);
        replies.start();
        try {
            Effort effort = Effort.forFrame(store);
            while (in.hasMore() && replies.out().size() < Frames.FULL_READ_BYTES && !effort.isSpent()) {
                answerNext(in);
                book.forget();
            }
            return replies.finish();
        } finally {
            book.forget();
        }
    }

    public long clock() {
        return header.clock;
    }

    /**
     * A hash of the journal and of all rows that have been written. Between entries it is the same on every replica with
     * the same {@link #clock}. Once they differ, they do so for ever.
     */
    public long digest() {
        return header.digest();
    }

    /** A hash of the replies to commands since the last call, the same on every replica. If it throws, the state is still whole. */
    public long takeReplyHash() {
        return replyHash.take();
    }

    /** The slots that it owns, and where it last knew the others to be. */
    public SlotMap slots() {
        return ownedSlots.map();
    }

    /** How many forced quorums the entries so far have told of. */
    public int forcedQuorums() {
        return lost.forcedQuorums();
    }

    /** The forced quorums that it has heard of, its own among them. */
    public List<Forcing> forcings() {
        return lost.milestones.forcings();
    }

    /** What the shard answers to an order to force a quorum. */
    public Milestones milestones() {
        return moves.milestones();
    }

    /** The answer of a copy that was opened where its milestones were {@code committed}. See {@link Milestones#asCopy}. */
    public Milestones milestonesAsCopy(Milestones committed, Milestones unupgraded, List<Long> orders) {
        return milestones().asCopy(committed, unupgraded, orders, keyed.earliestReplaced());
    }

    /** Whether slots have been handed over or have arrived since the last call. A replica that lacks that cannot be forced. */
    public boolean takeMilestone() {
        return lost.milestones.takePassed();
    }

    /** Whether every loss that the shard knows of has been mended. */
    public boolean isSound() {
        return lost.isSound();
    }

    /** Lets a frame of commands that are only being rehearsed pass the fences. */
    void passOn(Encoder frame) {
        Long password = fences.password();
        if (password != null) Frames.COMMANDS.write(frame, new Command.Pass(password, 0));
    }

    /** How far ledger time is behind the leader's date, if that is too far for it to follow by itself; otherwise 0. */
    public long lagMicros() {
        return jumps.lagMicros();
    }

    public boolean mayHaveOpenHolds() {
        return holds.mayBeOpen();
    }

    /** The rules for the next log entry: the cluster's, unless this shard has applied later ones. */
    public RuleVersion rulesFor(RuleVersion agreed) {
        return header.follows(agreed) ? header.ruleVersion : agreed;
    }

    /** Whether its last entry had rules by which no request may be answered. The next one ends that. */
    public boolean isAtUnservedVersion() {
        return header.clock > 0 && !header.follows(RuleVersion.OLDEST_SERVED);
    }

    public ShardStatus status() {
        return new ShardStatus(header.clock, journal.lastPosition(), header.totals.list(), header.openCases(),
                header.parkedKeys, ownedSlots.shardsKnown(), backfill.recordsLeft(), header.statedVersion());
    }

    /**
     * Runs an action, on this replica only, at the last moment when its store holds nothing later than a time. Such
     * states of all shards together are a consistent ledger. It replaces an earlier request for the same time. Of too
     * many requests, the latest time's is dropped.
     *
     * @return false if that moment has passed
     */
    public boolean cutAt(long timeMicros, Runnable action) {
        return cuts.add(header, timeMicros, action);
    }

    /**
     * Hands over the notes of the account rows that were written, up to a journal position at which a log entry ended. The
     * first call starts them.
     *
     * @param spare where the next notes are to be written, or null to stop taking them
     * @param spaceBytes how many may gather until the next call, before they are dropped
     */
    public ReplacedRows.Notes takeReplacedRows(long position, @Nullable Encoder spare, int spaceBytes) {
        var notes = book.replaced.take(position, journal.lastPosition(), spare == null ? new Encoder(0) : spare,
                spaceBytes);
        if (spare == null) book.replaced.stop();
        return notes;
    }

    private void leaveFor(long time) {
        // Saving here too keeps the stored totals, and so each seal, the same on replicas that make no cut.
        book.save();
        journal.endRun();
        cuts.runBefore(header, time);
    }

    private void arriveAt(long time) {
        header.clock = time;
        book.replaced.endPage(journal.lastPosition());
        store.advance(time, Math.max(0, keys.horizon()), keyLifeMicros);
        journal.sealIfDue();
    }

    /** A command reads the transactions that it names before it changes anything, so one that lacks any can simply come again. */
    private Reply applyNext(Decoder in) {
        long before = journal.lastPosition();
        try {
            Reply reply = applyInPlace(in);
            // A mending can give an old transaction a new claim. Only a leader reads the record of a replay otherwise.
            if (reply instanceof Reply.Located(long position, _) && position <= catalogue.floor())
                journal.head(position);
            return reply;
        } catch (Evicted evicted) {
            Checks.invariant(journal.lastPosition() == before, "no command is left half done", evicted);
            journal.executing(KeyHash.NO_PREFIX);
            return catalogue.replyTo(evicted);
        }
    }

    private Reply applyInPlace(Decoder in) {
        if (keyedCommand.read(in)) return apply(keyedCommand);
        return success.read(in) ? payments.notify(success) : apply(Frames.COMMANDS.read(in));
    }

    private Reply apply(KeyedCommand command) {
        return command.aided && !admit(command.evidence) ? fences.refusal() : keyed.apply(command);
    }

    private boolean admit(List<Evidence> evidence) {
        if (fences.isOutdated(evidence)) return false;
        spans.admit(evidence);
        return true;
    }

    /** A slot in doubt may turn out to be another shard's, which would never hear of what was opened or given here. */
    private Reply asUndoubtedHome(String account, Supplier<Reply> command) {
        boolean waits = (header.follows(RuleVersion.V0_4) && lost.inDoubt()) || lost.holdsBack();
        return waits ? lost.doubts() : mending.asHome(account, command);
    }

    private Reply apply(Command command) {
        if (backfillWait.holdsBack(command)) return backfillWait.refusal();
        return switch (command) {
            case Command.ClaimKey _,Command.Execute _ -> apply(KeyedCommand.of(command));
            case Command.Renew renew -> keyed.renew(renew);
            case Command.Redirect redirect -> keyed.redirect(redirect);
            case Command.Deliver(TransactionId payment, Notice notice, List<Evidence> evidence) ->
                admit(evidence) ? payments.notify(payment, notice, evidence) : fences.refusal();
            case Command.DeliverByKey deliver ->
                admit(deliver.evidence()) ? keyedNotices.deliver(deliver) : fences.refusal();
            case Command.CheckKey check -> keyedNotices.check(check);
            case Command.ReviewParked review ->
                admit(review.evidence()) ? early.review(review) : fences.refusal();
            case Command.Park park -> early.receive(park);
            case Command.ForgetParked forget -> early.forget(forget);
            case Command.Notify(TransactionId payment, Fact fact, List<Evidence> evidence) ->
                apply(new Command.Deliver(payment, Notice.of(fact), evidence));
            case Command.NotifyKey(String key, long claimTime, Fact fact, List<Evidence> evidence) ->
                apply(new Command.DeliverByKey(key, claimTime, Notice.of(fact), 0, evidence));
            case Command.Create(AccountDefinition definition, List<Evidence> evidence) ->
                admit(evidence)
                        ? asUndoubtedHome(definition.id(), () -> orders.create(definition, evidence))
                        : fences.refusal();
            case Command.NotifyUnknown(String id, Fact fact) ->
                cases.flag(new Command.Flag(Case.Kind.UNKNOWN_PAYMENT, id, Notice.of(fact).describe()));
            case Command.Flag flag -> cases.flag(flag);
            case Command.Withdraw withdraw -> cases.unflag(withdraw);
            case Command.Refer(Referral referral) -> cases.accept(referral);
            case Command.ForgetReferral(Referral referral) -> cases.forget(referral);
            case Command.Unpark(KeyHash key, List<Fact> facts, boolean unmatched) -> {
                oldParked.unpark(RowKeys.key(key), facts, unmatched);
                yield Reply.OK;
            }
            case Command.Join(String account, int shard) -> asUndoubtedHome(account, () -> spans.join(account, shard));
            case Command.Invite(String id, int shard) -> asUndoubtedHome(id, () -> spans.invite(id, shard));
            case Command.Open(Evidence.Opening opening) -> {
                spans.admit(List.of(opening));
                yield Reply.OK;
            }
            case Command.Gather gather -> spans.gather(gather);
            case Command.Dated dated ->
                fences.isOutdated(dated.since()) ? fences.refusal() : apply((Command) dated.command());
            case Command.Ask ask -> fences.isOutdated(ask.evidence())
                    ? fences.refusal()
                    : asUndoubtedHome(ask.need().account(), () -> spans.ask(ask));
            case Command.Repay repay -> fences.isOutdated(repay.evidence())
                    ? fences.refusal()
                    : mending.asHome(repay.account(), () -> spans.repay(repay));
            case Command.Retire(String account, Link link) -> spans.retire(account, link);
            case Command.SettleSubAccount(String id, Reply.Part part) ->
                mending.asHome(id, () -> spans.freeze(id, part));
            case Command.Rest(String account, long epoch) -> spans.rest(account, epoch);
            case Command.Disown(String id, long settled) -> moves.disown(id, settled);
            case Command.Remind remind -> mending.remind(remind);
            case Command.Unopen unopen -> ownedSlots.asHome(unopen.account(), () -> mending.unopen(unopen));
            case Command.Rejoin(String id, Reply.Standing part) -> mending.asHome(id, () -> mending.rejoin(id, part));
            case Command.Expire(String account) -> holds.expire(account);
            case Command.ReportElapsedTime word -> holds.witness(word);
            case Command.Tick _ -> {
                holds.expireDue();
                early.tick();
                overdue.flagSlowCharges();
                book.save();
                yield new Reply.Status(status());
            }
            case Command.ForgetKeys(long before) -> horizons.forgetBefore(before);
            case Command.KeepTurnover keep -> turnovers.keep(keep);
            case Command.Freeze freeze -> eviction.freeze(freeze);
            case Command.ThawWatched _ -> eviction.thawWatched();
            case Command.Evict evict -> eviction.evict(evict);
            case Command.Relocate(Volume volume) -> eviction.relocate(volume);
            case Command.Thaw thaw -> eviction.thaw(thaw);
            case Command.FlagOverdue flag -> overdue.flag(flag);
            case Command.Remember remember -> moves.remember(remember.uses());
            case Command.StepBackfill step -> backfill.step(step);
            case Command.EndBackfill end -> backfillWait.end(end);
            case Command.CloseCase(Digest digest, String note) -> cases.close(digest, note);
            case Command.SetRegister set ->
                charges.isInIndex(set.name()) ? charges.setIndexRow(set) : lost.setRegister(set);
            case Command.FileCharge file -> charges.file(file);
            case Command.Reclaim reclaim -> lost.reclaim(reclaim,
                    (key, claim) -> moves.reclaim(reclaim.doubt(), key, claim));
            case Command.Fence(Doubt doubt) -> {
                backfill.allowFor(doubt);
                yield fences.putUp(doubt);
            }
            case Command.Forced forced -> lost.record(forced);
            case Command.NoteForcings note ->
                fences.barsFrame() ? fences.refusal() : lost.milestones.note(note.forcings());
            case Command.Pass pass -> fences.pass(pass);
            case Command.Restate restate -> keyed.restate(restate);
            case Command.Adopt adopt -> keyed.adopt(adopt);
            case Command.ResumeMove resume -> moves.resume(resume);
            case Command.BeginMove begin -> lost.inDoubt() || lost.holdsBack() ? lost.doubts() : moves.begin(begin);
            case Command.Pack(Move move, byte[] cursor) -> moves.sending(move, () -> moves.pack(move, cursor));
            case Command.Expect expect -> moves.receiving(expect.move(), () -> moves.expect(expect));
            case Command.Unpack unpack -> moves.receiving(unpack.move(), () -> moves.unpack(unpack));
            case Command.Accept accept -> moves.receiving(accept.move(), () -> moves.accept(accept));
            case Command.Own(Move move) -> moves.receiving(move, () -> moves.own(move));
            case Command.EndMove(Move move) -> moves.sending(move, () -> moves.end(move));
        };
    }

    /** A query that meets a wrong row must not fail the others in its frame. What the store throws fails them all. */
    private void answerNext(Decoder in) {
        int start = in.position();
        int written = replies.out().size();
        try {
            if (lost.isSound() && accounts.outlineWhole(in, replies.out())) return;
            Query query = Frames.QUERIES.read(in);
            if (store.guarded && query.bulky()) throw new GuardedStore.WouldWait(true);
            reply(query);
        } catch (Evicted evicted) {
            replies.out().truncate(written);
            replies.addToQuery(catalogue.replyTo(evicted));
        } catch (MalformedException | NullPointerException | IndexOutOfBoundsException | ClassCastException e) {
            in.rewind(start);
            // This throws again if it is the frame that is wrong.
            String kind = Frames.QUERIES.read(in).getClass().getSimpleName();
            replies.out().truncate(written);
            replies.addToQuery(new Reply.Failed(kind + " failed on shard " + ownedSlots.shard + ": " + e.getClass()));
        }
    }

    private void reply(Query query) {
        if (query instanceof Query.Aided aided) eviction.aid(aided, this::reply);
        else
            replies.addToQuery(query.asOf() > header.clock ? new Reply.Behind() : answer(query));
    }

    private Reply answer(Query query) {
        return switch (query) {
            case Query.HomeOf(String id, long asOf, var anyway) when asOf == 0 ->
                anyway != null ? moves.lastHome(id) : ownedSlots.asHome(id, () -> accounts.home(id, 0));
            case Query.HomeOf(String id, long asOf, _) ->
                lost.asSoundHome(SlotMap.slotOf(id), () -> accounts.home(id, asOf));
            case Query.PartOf(String id) -> spans.part(id);
            case Query.OutlineOf(String id) -> lost.asSoundHome(SlotMap.slotOf(id), () -> accounts.outline(id));
            case Query.SharesOf(List<String> ids) -> spans.shares(ids);
            case Query.Find(TransactionId id) ->
                journal.has(id) ? new Reply.Located(id.position(), true) : Reply.ABSENT;
            case Query.FindSmall find -> payments.findSmall(find);
            case Query.FindKey find -> keyed.lookUp(find);
            case Query.ClaimOf(long keyPrefix) -> keyed.claimOf(keyPrefix);
            case Query.BalanceAt balance -> accounts.balanceAt(balance);
            case Query.Homes homes -> lost.asSoundHome(homes.slot(), () -> accounts.homes(homes));
            case Query.Entries entries -> accounts.entries(entries);
            case Query.EarlierEntries entries -> accounts.earlierEntries(entries);
            case Query.Records(long position, long time, int limit) -> journal.after(position, time, limit);
            case Query.Indexed indexed -> indexed.by() == SearchBy.CHARGE && !turnovers.hasIndexedOldCharges()
                    ? Reply.LATER
                    : journal.index.find(indexed, journal);
            case Query.Summing summing -> turnovers.sum(summing);
            case Query.Evictable evictable -> eviction.next(evictable);
            case Query.Aided _ -> throw new IllegalStateException("only its inner query is answered");
            case Query.Timeline timeline -> journal.timeline(timeline);
            case Query.Recount asked -> recount.answer(asked);
            case Query.Status _ -> new Reply.Status(status());
            case Query.Cases list -> cases.list(list);
            case Query.GetRegister(String name) ->
                charges.isInIndex(name) ? new Reply.Value(charges.indexRow(name)) : lost.getRegister(name);
            case Query.ChargeIndex(String charge) ->
                new Reply.Filed(charges.indexRow(Register.CHARGES + charge), lost.wasEverForced());
            case Query.ChargeFile file -> charges.read(file, lost.wasEverForced());
            case Query.Debtors(byte[] cursor) -> postings.debts.page(cursor, book);
            case Query.IdleParts(byte[] cursor) -> spans.idleParts(cursor);
            case Query.ParkedKeys(byte[] cursor) -> early.due(cursor);
            case Query.ParkedNotices parked -> early.read(parked);
            case Query.Referrals _ -> cases.referrals();
            case Query.Horizon _ -> horizons.answer();
            case Query.Overdue _ -> overdue.find();
            case Query.Backfill _ -> backfillWait.after(backfill.page());
            case Query.Claims(Move move, byte[] cursor) -> moves.claims(move, cursor);
            case Query.FormerHomes(Move move, byte[] cursor) -> moves.formerHomes(move, cursor);
            case Query.Packed(Move move, byte[] cursor) -> moves.during(move, () -> moves.packed(move, cursor));
            case Query.NextToDiscard(Move move) -> moves.intakes.nextToDiscard(move);
            case Query.Leaving _ -> moves.unattended();
            case Query.Moves _ -> moveLog.history();
            case Query.MilestonesOf _ -> new Reply.Testimony(milestones());
            case Query.Doubts _ -> lost.doubts();
            case Query.ImpliedClaims search -> implied.page(search);
            case Query.RivalResults search -> RivalResults.page(keys, keyLifeMicros, search);
            case Query.RivalRows search -> RivalResults.accounts(book, search);
            case Query.Ties(int other, byte[] cursor) -> mending.ties(other, cursor);
        };
    }
}
