package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.accounts.AccountView;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.gateway.accounts.BalanceReads;
import org.payledger.ledger.gateway.accounts.Creation;
import org.payledger.ledger.gateway.accounts.Invitations;
import org.payledger.ledger.gateway.accounts.Payable;
import org.payledger.ledger.gateway.accounts.Payables;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.accounts.SharedSweeps;
import org.payledger.ledger.gateway.accounts.SubAccount;
import org.payledger.ledger.gateway.accounts.SubAccountReads;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.LostIds;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.history.Listings;
import org.payledger.ledger.gateway.history.PaymentList;
import org.payledger.ledger.gateway.history.PaymentPages;
import org.payledger.ledger.gateway.history.Range;
import org.payledger.ledger.gateway.history.Searches;
import org.payledger.ledger.gateway.history.Snapshot;
import org.payledger.ledger.gateway.history.Snapshots;
import org.payledger.ledger.gateway.history.Statement;
import org.payledger.ledger.gateway.history.Statements;
import org.payledger.ledger.gateway.history.Timelines;
import org.payledger.ledger.gateway.history.TrialBalance;
import org.payledger.ledger.gateway.moves.Pause;
import org.payledger.ledger.gateway.moves.SlotMover;
import org.payledger.ledger.gateway.notices.ChargeStore;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.gateway.notices.Notices;
import org.payledger.ledger.gateway.operations.FutureOutcome;
import org.payledger.ledger.gateway.operations.KeyedRequests;
import org.payledger.ledger.gateway.operations.OperatorsWord;
import org.payledger.ledger.gateway.operations.Submitter;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.ChainHead;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * The ledger's operations. A future fails with {@link Unavailable} when the outcome is unknown, and with
 * {@code Invalid} for a bad cursor or time. Callers check the syntax of ids and that currencies exist. A page's
 * {@code limit} is at least 1, and a page that is not the last may be short.
 */
public final class Gateway {
    /** Stands for this release's own cluster version, at which no request has to be looked at. */
    public static final int ALL_SWITCHED_ON = Integer.MAX_VALUE;
    /** The {@link #clusterVersion} at which the rules of release 0.6.0 are on. */
    public static final int VERSION_6 = Calls.VERSION_6;
    /** The same for release 0.7.0. */
    public static final int VERSION_7 = Calls.VERSION_7;
    /** The same for release 0.8.0. */
    public static final int VERSION_8 = Calls.VERSION_8;
    /** The same for release 0.9.0. */
    public static final int VERSION_9 = Calls.VERSION_9;

    private static final int REGISTERS_SHARD = 0;

    final LedgerRules rules;
    public final Calls calls;
    public final SubAccountReads spans;
    public final PrerequisiteFetcher fetcher;
    public final Notices notices;

    private final IntSupplier switchedOn;
    private final Ids ids;
    private final LostIds lostIds;
    private final SharedSweeps sharedSweeps;
    private final BalanceReads reads;
    private final KeyedRequests keyed;
    private final Snapshots snapshots;
    private final Statements statements;
    private final Listings listings;

    /** A gateway of a cluster that is at this release's version. */
    public Gateway(ShardPort port, LedgerRules rules, Supplier<SlotMap> map) {
        this(port, rules, map, () -> ALL_SWITCHED_ON);
    }

    /**
     * @param map may be out of date, at a cost in speed
     * @param switchedOn the cluster's version as far as this node has heard, or {@link #ALL_SWITCHED_ON}
     */
    public Gateway(ShardPort port, LedgerRules rules, Supplier<SlotMap> map, IntSupplier switchedOn) {
        this.switchedOn = switchedOn;
        this.rules = rules;
        ids = new Ids(rules);
        calls = new Calls(port, map);
        spans = new SubAccountReads(calls);
        sharedSweeps = new SharedSweeps(port, calls, spans);
        reads = new BalanceReads(calls, spans, sharedSweeps);
        Invitations invitations = new Invitations(calls, rules.idleMicros());
        fetcher = new PrerequisiteFetcher(calls, spans, invitations, this::clusterVersion);
        lostIds = new LostIds(calls, rules);
        notices = new Notices(calls, fetcher, lostIds, ids);
        keyed = new KeyedRequests(calls, fetcher, invitations, lostIds, notices);
        snapshots = new Snapshots(calls, spans);
        statements = new Statements(calls, spans, snapshots);
        listings = new Listings(calls);
    }

    public LedgerRules rules() {
        return rules;
    }

    public Ids ids() {
        return ids;
    }

    /**
     * Throws {@link Unavailable} if a request uses something that the cluster has not switched on. That is not final,
     * since another node may have heard of the switch first, and taken the same request.
     */
    public <T> void requireSwitchedOn(Class<T> type, T request) {
        if (clusterVersion() != ALL_SWITCHED_ON) requireVersion(Codec.of(type).versionOf(request));
    }

    /** The same for what only its caller knows to need a version. */
    public void requireVersion(int needed) {
        if (needed > clusterVersion()) {
            throw new Unavailable("the request uses a feature of cluster version " + needed
                    + ", which is off until an operator runs `payledger cluster finalize`", false);
        }
    }

    /** The cluster's version as far as this node has heard. */
    public int clusterVersion() {
        return switchedOn.getAsInt();
    }

    /** Whether the cluster has switched on actors and the administrative log. */
    public boolean keepsActors() {
        return clusterVersion() >= Actor.SINCE;
    }

    public int shards() {
        return calls.shards();
    }

    /** Whether the ledger has a shard, even one that is newer than this gateway's map. */
    public CompletableFuture<Boolean> hasShard(int shard) {
        return EveryShard.includes(calls, shard);
    }

    /** The status of every shard, even of those that are newer than this gateway's map. */
    public CompletableFuture<List<ShardStatus>> statuses() {
        return EveryShard.statuses(calls);
    }

    public CompletableFuture<Outcome<AccountDefinition>> createAccount(AccountDefinition definition) {
        return createAccount(definition, null);
    }

    public CompletableFuture<Outcome<AccountDefinition>> createAccount(AccountDefinition definition,
            @Nullable Actor actor) {
        return new Creation(calls, fetcher, definition, actor).start();
    }

    /** Executes an operation at most once for its key. A replay gives the same transaction or refusal. */
    public CompletableFuture<Outcome<Recorded>> submit(String key, Operation operation) {
        return submit(key, operation, PrerequisiteFetcher.ALWAYS);
    }

    /**
     * @param wanted whether the caller still waits; if not, an operation that meets contention is left undecided
     */
    public CompletableFuture<Outcome<Recorded>> submit(String key, Operation operation, BooleanSupplier wanted) {
        FutureOutcome outcome = new FutureOutcome(wanted, Actor.NONE);
        keyed.submit(key, operation, outcome, false);
        return outcome;
    }

    /**
     * The same with no future, for those that serve many callers. A retry joins the attempt that it repeats, so a caller
     * who gives up too soon adds no work. The submitter is never called inline.
     */
    public void submit(String key, Operation operation, Submitter submitter) {
        keyed.submit(key, operation, submitter, true);
    }

    public CompletableFuture<Delivery> notify(TransactionId payment, Fact fact) {
        return notify(payment, Notice.of(fact), PrerequisiteFetcher.ALWAYS);
    }

    public CompletableFuture<Delivery> notify(TransactionId payment, Notice notice, BooleanSupplier wanted) {
        return notices.deliver(payment, notice, wanted);
    }

    public CompletableFuture<Delivery> notifyByKey(String key, Fact fact) {
        return notifyByKey(key, Notice.of(fact), PrerequisiteFetcher.ALWAYS);
    }

    public CompletableFuture<Delivery> notifyByKey(String key, Notice notice, BooleanSupplier wanted) {
        return notices.deliverByKey(key, notice, 0, wanted);
    }

    /** For a notice from the processor's list of events, which puts it before a time. */
    public CompletableFuture<Delivery> notifyByKey(String key, Notice notice, long listedMicros) {
        return notices.deliverByKey(key, notice, listedMicros, PrerequisiteFetcher.ALWAYS);
    }

    /** Whether a key has expired before, so that it names no payment for a notice. */
    public CompletableFuture<Boolean> hasEndedUse(String key) {
        return notices.hasEndedUse(key);
    }

    public ChargeStore charges() {
        return new ChargeStore(calls);
    }

    /** Lists a notice whose payment id does not parse. */
    public CompletableFuture<Delivery> notifyUnknown(String id, Notice notice) {
        return flag(Case.Kind.UNKNOWN_PAYMENT, id, notice.describe()).thenApply(_ -> Delivery.UNKNOWN_PAYMENT);
    }

    /** Lists a matter for an operator, once however often it is flagged. A long subject or detail is cut short. */
    public CompletableFuture<Void> flag(Case.Kind kind, String subject, String detail) {
        return notices.flag(kind, subject, detail).thenRun(() -> {});
    }

    /** Takes a matter that was flagged off the list, unless an operator has closed it. */
    public CompletableFuture<Void> withdraw(Case.Kind kind, String subject, String detail) {
        return notices.withdraw(kind, subject, detail).thenRun(() -> {});
    }

    /** The same for a notice that was listed since its key had no payment. */
    public CompletableFuture<Void> withdrawUnmatched(String key, String detail) {
        return notices.withdrawUnmatched(key, detail).thenRun(() -> {});
    }

    /** An id that was lost in a restore finds the transaction that its key has made since. */
    public CompletableFuture<Optional<Tracked>> find(TransactionId id) {
        return lostIds.find(id);
    }

    /** What came of a key, of whatever kind of operation; empty if nothing has yet. */
    public CompletableFuture<Optional<Outcome<Tracked>>> findByKey(String key) {
        return keyed.find(key);
    }

    /** A transaction and the later ones about it; empty if there is none. */
    public CompletableFuture<Optional<Page<Recorded>>> timeline(TransactionId id, @Nullable String cursor, int limit) {
        return Futures.attempt(() -> new Timelines(calls, lostIds).page(id, cursor, limit));
    }

    public CompletableFuture<Optional<AccountView>> account(String id) {
        return reads.account(id);
    }

    /** What a merchant may spend under its payout terms. It needs cluster version 8. */
    public CompletableFuture<Optional<Payable>> payable(String id) {
        return new Payables(calls, spans).payable(id);
    }

    /** The home's part first. Unlike {@link #account}, this visits each active part by itself. */
    public CompletableFuture<Optional<List<SubAccount>>> subAccounts(String id) {
        return spans.subAccounts(id);
    }

    /** What an account's home holds now, for the audit. */
    public CompletableFuture<Optional<HomeView>> home(String id) {
        return spans.home(id, 0);
    }

    /** What one other shard holds of an account now, for the audit. */
    public CompletableFuture<Reply.Part> part(int shard, String id) {
        return calls.read(shard, new Query.PartOf(id)).thenApply(Reply.Part.class::cast);
    }

    /** Answers what another gateway gave to {@link ShardPort#delegate}. */
    public CompletableFuture<byte[]> sweep(byte[] request) {
        return sharedSweeps.serve(request);
    }

    /** Empty if the account did not exist then. */
    public CompletableFuture<Optional<Balance>> balanceAt(String id, long asOf) {
        return snapshots.past(asOf).thenCompose(time -> spans.balanceAt(id, time));
    }

    public CompletableFuture<Snapshot> snapshot() {
        return snapshots.take();
    }

    /** Moves ledger time forward for good, as an operator must after a stop of over a week. Returns the new time. */
    public CompletableFuture<Long> advanceTime(long micros) {
        return snapshots.advanceTime(micros);
    }

    /** Says that all that a loss took has been sent again. The result is whether any shard was waiting for that. */
    public CompletableFuture<Boolean> endResending() {
        return new OperatorsWord(calls).endResending();
    }

    /** Says that the clocks are right, so that they have measured every stop. The result is whether any shard was waiting for that. */
    public CompletableFuture<Boolean> confirmClocks() {
        return new OperatorsWord(calls).confirmClocks();
    }

    /** After {@link #advanceTime}: the same, unless some shards' clocks are still far ahead. The result is those shards. */
    public CompletableFuture<List<Integer>> confirmClocksUnlessAhead() {
        return new OperatorsWord(calls).confirmClocksUnlessAhead();
    }

    /** Has a shard write a log entry, which takes its time up to its clocks. Returns that time. */
    public CompletableFuture<Long> tick(int shard) {
        return snapshots.tick(shard).thenApply(reply -> ((Reply.Status) reply).status().clock());
    }

    /** Has every shard write a log entry, and returns their statuses after it. */
    public CompletableFuture<List<ShardStatus>> tickAll() {
        return snapshots.tickAll();
    }

    /** Every account's balance. Without a time, the first page takes the present one and the cursor keeps it. */
    public CompletableFuture<Page<Balance>> balances(@Nullable Long asOf, @Nullable String cursor, int limit) {
        return balances(asOf, 0, 1, cursor, limit);
    }

    /** One of {@code partitions} disjoint listings that together hold every account. */
    public CompletableFuture<Page<Balance>> balances(@Nullable Long asOf, int partition, int partitions,
            @Nullable String cursor, int limit) {
        return Futures.attempt(() -> snapshots.balances(asOf, partition, partitions, cursor, limit));
    }

    /** The account's entries after {@code from}, up to and including {@code to} or the present, whichever is first. */
    public CompletableFuture<Optional<Statement>> statement(String id, @Nullable Long from, @Nullable Long to,
            @Nullable String cursor, int limit) {
        return statement(id, new Range(from, to, false), cursor, limit);
    }

    public CompletableFuture<Optional<Statement>> statement(String id, Range range, @Nullable String cursor,
            int limit) {
        return entries(id, range, cursor, limit, false).thenApply(paged -> paged.map(Statements.Paged::statement));
    }

    /** The account's payments, as they are now. */
    public CompletableFuture<Optional<PaymentList>> payments(String id, @Nullable Long from, @Nullable Long to,
            @Nullable String cursor, int limit) {
        return payments(id, new Range(from, to, false), cursor, limit);
    }

    public CompletableFuture<Optional<PaymentList>> payments(String id, Range range, @Nullable String cursor,
            int limit) {
        return entries(id, range, cursor, limit, true).thenCompose(statement -> {
            if (statement.isEmpty()) return completedFuture(Optional.empty());
            Statement found = statement.get().statement();
            return new PaymentPages(calls).track(found.page(), statement.get().cursorAfter())
                    .thenApply(page -> Optional.of(new PaymentList(found.asOf(), page)));
        });
    }

    private CompletableFuture<Optional<Statements.Paged>> entries(String id, Range range, @Nullable String cursor,
            int limit, boolean paymentsOnly) {
        return Futures.attempt(() -> statements.page(id, range, cursor, limit, paymentsOnly));
    }

    /** Finds transactions by their reference, and payments by that or their charge. */
    public Searches searches() {
        return new Searches(calls, snapshots);
    }

    public CompletableFuture<TrialBalance> trialBalance(@Nullable Long from, @Nullable Long to) {
        return Futures.attempt(() -> TrialBalance.take(calls, snapshots, from, to));
    }

    /** A shard's transactions later than {@code from}, in order. The cursor is never null; no data means caught up. */
    public CompletableFuture<Page<Recorded>> feed(int shard, @Nullable Long from, @Nullable String cursor, int limit) {
        return feed(shard, from, cursor, limit, false);
    }

    /** @param withActs whether to show the records of the administrative log too */
    public CompletableFuture<Page<Recorded>> feed(int shard, @Nullable Long from, @Nullable String cursor, int limit,
            boolean withActs) {
        return Futures.attempt(() -> listings.feed(shard, from, cursor, limit, withActs));
    }

    public CompletableFuture<Page<Case.Listed>> cases(boolean open, @Nullable String cursor, int limit) {
        return Futures.attempt(() -> listings.cases(open, cursor, limit, null));
    }

    /** Like {@link #cases}, but a shard that does not answer is named to {@code skipped} and left out of the page. */
    public CompletableFuture<Page<Case.Listed>> reachableCases(boolean open, @Nullable String cursor, int limit,
            IntConsumer skipped) {
        return Futures.attempt(() -> listings.cases(open, cursor, limit, skipped));
    }

    public CompletableFuture<Optional<Case.Listed>> closeCase(String id, String note) {
        return closeCase(id, note, null);
    }

    /** @param act is logged if the case was open */
    public CompletableFuture<Optional<Case.Listed>> closeCase(String id, String note, @Nullable Act act) {
        return listings.close(id, note, keepsActors() ? act : null);
    }

    /** Logs an act that no one command makes, before it is begun. */
    public CompletableFuture<?> log(Act act) {
        return keepsActors() ? calls.write(REGISTERS_SHARD, new Command.Log(act)) : completedFuture(true);
    }

    /** A shard's seal at a position, or its {@linkplain Query.SealAt#LATEST latest}. */
    public CompletableFuture<Optional<ChainHead>> head(int shard, long position) {
        return calls.read(shard, new Query.SealAt(position))
                .thenApply(
                        reply -> reply instanceof Reply.Sealed(ChainHead head) ? Optional.of(head) : Optional.empty());
    }

    public CompletableFuture<Register> register(String name) {
        return register(REGISTERS_SHARD, name);
    }

    /** How often a shard's quorum has been forced, each of which may have taken its registers back. */
    public CompletableFuture<Integer> forcedQuorums(int shard) {
        return calls.read(shard, new Query.Doubts()).thenApply(reply -> ((Reply.Doubting) reply).forcedQuorums());
    }

    /** Each shard has registers of its own, which never move. */
    public CompletableFuture<Register> register(int shard, String name) {
        return calls.read(shard, new Query.GetRegister(name))
                .thenApply(reply -> ((Reply.Value) reply).register());
    }

    /** Empty if the register has moved on. Since frames are resent, it may have done so from this very value. */
    public CompletableFuture<Optional<Register>> compareAndSet(String name, long expectedVersion, byte[] value) {
        return compareAndSet(REGISTERS_SHARD, name, expectedVersion, value);
    }

    public CompletableFuture<Optional<Register>> compareAndSet(int shard, String name, long expectedVersion,
            byte[] value) {
        return compareAndSet(shard, name, expectedVersion, value, List.of());
    }

    /** @param acts are logged if this call changes the register */
    public CompletableFuture<Optional<Register>> compareAndSet(int shard, String name, long expectedVersion,
            byte[] value, List<Act> acts) {
        return calls
                .write(shard,
                        new Command.SetRegister(name, expectedVersion, value,
                                acts.isEmpty() || !keepsActors() ? null : acts))
                .thenApply(reply -> reply instanceof Reply.Value(Register set) ? Optional.of(set) : Optional.empty());
    }

    public CompletableFuture<ShardStatus> status(int shard) {
        return calls.read(shard, new Query.Status()).thenApply(reply -> ((Reply.Status) reply).status());
    }

    /**
     * Gives a shard the slots from {@code from} up to but not including {@code to}. They are not served while their
     * accounts pass over, so move few at a time. After a failure, call it again.
     */
    public CompletableFuture<Pause> moveSlots(int from, int to, int target) {
        return new SlotMover(calls).move(from, to, target);
    }
}
