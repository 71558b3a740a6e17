package org.payledger.ledger.gateway.operations;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.ledger.gateway.accounts.Invitations;
import org.payledger.ledger.gateway.accounts.Invitations.Invitation;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.calls.Applicant;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.LostIds;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.notices.Notices;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fingerprints;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.flat.CommandWriter;
import org.payledger.ledger.protocol.flat.ReplyReader;

/**
 * Whatever goes by idempotency key: first to the key's shard, then to the shard that its reservation names. A
 * {@link Submission} takes those two steps with no futures, and hands any other reply to the methods that have them.
 *
 * <p>If both are one shard, it takes both steps in one log entry. A leader that is cut off may log that entry alone, and a forced
 * quorum apply it much later. That is safe only if every other attempt at the key named the same shard. So while the
 * cluster grows, no operation goes with its reservation, and a shard that could take both steps afterwards is named already.
 */
public final class KeyedRequests {
    private static final int PLACES = 1 << 16;
    private static final int MAX_REDIRECTS = 12;

    private final Calls calls;
    private final PrerequisiteFetcher fetcher;
    private final Invitations invitations;
    private final LostIds lostIds;
    private final Notices notices;
    private final UnreviewedReservations unreviewed;
    private final MessageDigest sha256 = Hashes.sha256();
    private final Encoder scratch = new Encoder(256);
    /** Where a retry finds its first attempt, by key. If another has taken its place, they meet on the key's shard. */
    private @Nullable Submission[] underWay = {};

    public KeyedRequests(Calls calls, PrerequisiteFetcher fetcher, Invitations invitations, LostIds lostIds,
            Notices notices) {
        this.lostIds = lostIds;
        this.calls = calls;
        this.fetcher = fetcher;
        this.invitations = invitations;
        this.notices = notices;
        unreviewed = new UnreviewedReservations(calls);
    }

    /** @param joins whether to share the fate of the same request, if that is under way here */
    public void submit(String text, Operation operation, Submitter submitter, boolean joins) {
        KeyHash key = KeyHash.of(sha256, text);
        Frames.OPERATIONS.write(scratch, operation);
        Submission submission = new Submission(key, scratch.take(), submitter);
        if (joins) {
            if (underWay.length == 0) underWay = new Submission[PLACES];
            Submission first = underWay[submission.place()];
            if (first != null && first.repeatedBy(submission)) {
                submission.retries = first.retries;
                first.retries = submission;
                return;
            }
            underWay[submission.place()] = submission;
        }
        submission.apply(operation);
    }

    /** One operation on its way. The young collector copies all that is in flight, so it is only this and its bytes. */
    private final class Submission implements Applicant, Calls.Receiver, Receipt {
        private final int slot;
        private final long keyHigh;
        private final long keyLow;
        private final byte[] encoded;
        private final Submitter submitter;
        private final boolean isBrief;
        /** A chain of the retries that have joined it, the latest first. */
        private @Nullable Submission retries;
        private @Nullable Invitation invitation;
        private Ticket ticket = Ticket.FREE;
        private int executor;
        /** The shard whose reply is awaited. */
        private int shard;
        private boolean reserved;
        /** The gateway's clock when it asked for the reservation. */
        private long since;
        /** That of the reservation, and then that of the payment. */
        private long time;
        private long position;

        Submission(KeyHash key, byte[] encoded, Submitter submitter) {
            slot = key.slot();
            keyHigh = key.digest().high();
            keyLow = key.digest().low();
            this.encoded = encoded;
            this.submitter = submitter;
            isBrief = submitter instanceof Submitter.Brief;
        }

        int place() {
            return (int) keyHigh & (PLACES - 1);
        }

        boolean repeatedBy(Submission other) {
            return keyHigh == other.keyHigh && keyLow == other.keyLow && Arrays.equals(encoded, other.encoded)
                    && isBrief == other.isBrief;
        }

        /** Reserves the key only once both shards have room, so that the second step is never refused. */
        void apply(Operation operation) {
            aim(operation);
            Ticket given = submitter.isAdmitted() ? Ticket.FREE : calls.admit(shard, executor, encoded.length, this);
            if (given == null) return;
            ticket = given;
            sendReservation(operation);
        }

        @Override
        public long identity() {
            return keyLow;
        }

        @Override
        public void begin(Ticket given) {
            ticket = given;
            reserve(operation());
        }

        void reserve(Operation operation) {
            aim(operation);
            sendReservation(operation);
        }

        private void aim(Operation operation) {
            shard = calls.shardOf(slot);
            executor = executor(operation, shard);
        }

        private void sendReservation(Operation operation) {
            Digest fingerprint = Fingerprints.of(sha256, operation, encoded);
            reserved = false;
            since = calls.clock();
            boolean withOperation = executor == shard;
            Calls.Outbox outbox = calls.outbox(shard,
                    submitter.isAdmitted() ? ShardPort.Access.FINISH : ShardPort.Access.START);
            CommandWriter.reserve(frameOf(outbox), slot, keyHigh, keyLow, fingerprint.high(), fingerprint.low(),
                    executor,
                    encoded, 0, withOperation ? encoded.length : 0, withOperation ? submitter.actor() : Actor.NONE);
            outbox.await(this);
            invitation = invitations.consider(operation, executor);
        }

        private Encoder frameOf(Calls.Outbox outbox) {
            Encoder frame = outbox.frame();
            if (isBrief) CommandWriter.brief(frame);
            return frame;
        }

        private <C extends Command & Command.Keyed> Command asSent(C command) {
            return isBrief ? new Command.Brief(command) : command;
        }

        @Override
        public void receive(ReplyReader.Kind kind, ReplyReader reply) {
            if (kind == ReplyReader.Kind.PAID) {
                position = reply.position();
                time = reply.time();
                close();
                submitter.paid(this);
                if (retries != null) replay(new Outcome.Applied<>(recorded(), true));
            } else if (kind == ReplyReader.Kind.RESERVED && !reserved && invitation == null
                    && !calls.isOutdated(reply.shard(), since)) {
                reserved = true;
                submitter.keyReserved();
                time = reply.time();
                shard = reply.shard();
                Calls.Outbox outbox = calls.outbox(shard, ShardPort.Access.FINISH);
                CommandWriter.execute(frameOf(outbox), slot, keyHigh, keyLow, time, encoded, 0, encoded.length,
                        List.of(), submitter.actor());
                outbox.await(this);
            } else {
                completedFuture(reply.reply()).thenCompose(reserved ? this::afterExecute : this::afterReservation)
                        .whenComplete(this::conclude);
            }
        }

        private void conclude(Reply last, @Nullable Throwable failure) {
            if (last instanceof Reply.Omitted(int bytes, boolean replayed)) {
                close();
                for (Submission each = this; each != null; each = each.retries)
                    ((Submitter.Brief) each.submitter).omitted(bytes, replayed || !equals(each));
                return;
            }
            (failure == null ? completedFuture(last) : CompletableFuture.<Reply>failedFuture(failure))
                    .thenApply(Outcomes::of).thenApply(this::unlessContradicted).thenCompose(this::unlessAmended)
                    .whenComplete(this::end);
        }

        @Override
        public void fail(Throwable failure) {
            ticket.giveBack(false);
            close();
            for (Submission each = this; each != null; each = each.retries) {
                each.submitter.failed(failure);
            }
        }

        @Override
        public TransactionId id() {
            return TransactionId.of(shard, position, time, KeyHash.prefix(slot, keyHigh));
        }

        @Override
        public long time() {
            return time;
        }

        @Override
        public Operation.Payment payment() {
            return (Operation.Payment) operation();
        }

        private void end(Outcome<Recorded> outcome, @Nullable Throwable failure) {
            if (failure != null) {
                if (Unavailable.isOutdated(failure) || Unavailable.isOutdatedReservation(failure)) reserveAgain();
                else
                    fail(failure);
                return;
            }
            close();
            submitter.decided(outcome);
            replay(switch (outcome) {
                case Outcome.Applied<Recorded> applied -> new Outcome.Applied<>(applied.value(), true);
                case Outcome.Refused<Recorded> refused -> new Outcome.Refused<>(refused.refusal(),
                        refused.replayed() || refused.refusal().reason() != Refusal.Reason.IDEMPOTENCY_KEY_REUSED);
            });
        }

        /** A forced quorum may have lost the reservation that this attempt was given. */
        private void reserveAgain() {
            if (invitation != null) invitation.close();
            reserve(operation());
        }

        /** A caller that names the amount which its key has moved is never given another. */
        private Outcome<Recorded> unlessContradicted(Outcome<Recorded> outcome) {
            return outcome instanceof Outcome.Applied<Recorded> applied && applied.replayed()
                    && !operation().isAnsweredBy(applied.value())
                            ? new Outcome.Refused<>(Refusal.MOVED_ANOTHER_AMOUNT, false)
                            : outcome;
        }

        /**
         * A reservation that was rebuilt from a result of cluster version 4 is bound to the operation as it was executed, which names the
         * replacement of a lost id.
         */
        private CompletableFuture<Outcome<Recorded>> unlessAmended(Outcome<Recorded> outcome) {
            boolean isReused = outcome instanceof Outcome.Refused<Recorded> refused
                    && refused.refusal().reason() == Refusal.Reason.IDEMPOTENCY_KEY_REUSED;
            TransactionId subject = isReused ? operation().subject() : null;
            // An id that the ledger never issued is never lost, and has a digest in place of its key's prefix.
            if (subject == null || subject.keyPrefix() == KeyHash.NO_PREFIX
                    || subject.position() == TransactionId.UNREACHED_POSITION) {
                return completedFuture(outcome);
            }
            return lostIds.replacement(subject).exceptionallyCompose(
                    failure -> failure instanceof Unavailable unavailable && unavailable.namesLostId()
                            ? completedFuture(subject)
                            : failedFuture(failure))
                    .thenCompose(replacement -> {
                        if (replacement.equals(subject)) return completedFuture(outcome);
                        Operation amended = operation().about(replacement);
                        FutureOutcome again = new FutureOutcome(this::isWanted, submitter.actor());
                        new Submission(key(), Frames.OPERATIONS.encode(amended), again).reserve(amended);
                        return again;
                    });
        }

        private void replay(Outcome<Recorded> replayed) {
            for (Submission retry = retries; retry != null; retry = retry.retries) {
                retry.submitter.decided(replayed);
            }
        }

        private void close() {
            ticket.giveBack(true);
            if (underWay.length > 0 && equals(underWay[place()])) underWay[place()] = null;
            if (invitation != null) invitation.close();
        }

        private boolean isWanted() {
            return (retries == null ? this : retries).submitter.isWaiting();
        }

        private Operation operation() {
            return Frames.OPERATIONS.decode(encoded);
        }

        private CompletableFuture<Reply> afterReservation(Reply first) {
            return calls.follow(shard, first, this::reserveAgainAt, 0)
                    .thenCompose(reply -> switch (reply) {
                        case Reply.Reserved reservation ->
                            execute(reservation, operation(), invitation)
                                    .thenCompose(executed -> renewIfNeeded(reservation, executed));
                        // The key's overdue notices take several entries to list.
                        case Reply.Later _ -> reserveAgainAt(shard).thenCompose(this::afterReservation);
                        default -> completedFuture(reply);
                    });
        }

        private CompletableFuture<Reply> reserveAgainAt(int owner) {
            executor = executor(operation(), owner);
            return calls.startAdmitted(owner, asSent(reservationAt(executor, executor == owner)))
                    .thenApply(reply -> Outcomes.inFull(reply, owner, key(), operation()));
        }

        private CompletableFuture<Reply> afterExecute(Reply first) {
            if (first instanceof Reply.Doubting) throw Unavailable.whileMending(shard);
            Reply.Reserved reservation = new Reply.Reserved(shard, time, false);
            return fetcher.finish(since, completedFuture(first), sender(reservation, operation()), this::isWanted)
                    .thenCompose(executed -> renewIfNeeded(reservation, executed));
        }

        private CompletableFuture<Reply> renewIfNeeded(Reply.Reserved reservation, Reply executed) {
            if (executed instanceof Reply.Lost) return executeOnReplacement(reservation);
            if (executed instanceof Reply.Elsewhere) return followHome(reservation, executed, 0);
            if (!(executed instanceof Reply.Lapsed)) return completedFuture(executed);
            Command renew = new Command.Renew(reservationAt(reservation.shard(), false), reservation.time());
            return unreviewed.check(reservation)
                    .thenCompose(_ -> calls.atOwner(key().slot(), owner -> calls.relay(owner, since, renew)))
                    .thenCompose(
                            next -> next instanceof Reply.Reserved renewed
                                    ? execute(renewed, operation(), null)
                                            .thenCompose(again -> again instanceof Reply.Lost
                                                    ? executeOnReplacement(renewed)
                                                    : followHome(renewed, again, 0))
                                    : completedFuture(next));
        }

        /** An update runs on its account's home, so its key is reserved anew for each shard that the home may have moved to. */
        private CompletableFuture<Reply> followHome(Reply.Reserved reservation, Reply executed, int hops) {
            if (!(executed instanceof Reply.Elsewhere(int home))) return completedFuture(executed);
            if (hops == MAX_REDIRECTS) throw new Unavailable("the account is moving between shards", false);
            Command redirect = new Command.Redirect(reservationAt(home, false), reservation.time());
            return calls.pause(hops)
                    .thenCompose(_ -> calls.atOwner(key().slot(), owner -> calls.relay(owner, since, redirect)))
                    .thenCompose(next -> next instanceof Reply.Reserved redirected
                            ? execute(redirected, operation(), null)
                                    .thenCompose(again -> followHome(redirected, again, hops + 1))
                            : completedFuture(next));
        }

        /** The key stays bound to the operation as it was sent, so that every retry of it is a replay. */
        private CompletableFuture<Reply> executeOnReplacement(Reply.Reserved reservation) {
            return lostIds.replacement(Objects.requireNonNull(operation().subject())).thenCompose(subject -> {
                Operation amended = operation().about(subject);
                if (subject.shard() == reservation.shard() || subject.position() == TransactionId.UNREACHED_POSITION) {
                    return execute(reservation, amended, null);
                }
                Command redirect = new Command.Redirect(reservationAt(subject.shard(), false), reservation.time());
                return calls.atOwner(key().slot(), owner -> calls.relay(owner, since, redirect))
                        .thenCompose(next -> next instanceof Reply.Reserved redirected
                                ? notices.handOver(reservation.shard(), key(), redirected)
                                        .thenCompose(_ -> execute(redirected, amended, null))
                                : completedFuture(next));
            });
        }

        private CompletableFuture<Reply> execute(Reply.Reserved reservation, Operation what,
                @Nullable Invitation invited) {
            if (reservation.parked()) {
                Reply.Reserved handedOver = new Reply.Reserved(reservation.shard(), reservation.time(), false);
                return notices.handOver(key(), reservation).thenCompose(_ -> execute(handedOver, what, invited));
            }
            Function<List<Evidence>, CompletableFuture<Reply>> send = sender(reservation, what);
            return fetcher.finish(since,
                    invited == null ? send.apply(List.of()) : invited.accompany(reservation.shard(), send),
                    send,
                    this::isWanted);
        }

        private Function<List<Evidence>, CompletableFuture<Reply>> sender(Reply.Reserved reservation, Operation what) {
            return evidence -> calls.isOutdated(reservation.shard(), since)
                    ? failedFuture(Unavailable.ofOutdatedReservation())
                    : calls.write(reservation.shard(),
                            asSent(new Command.Execute(key(), reservation.time(), what, List.of(),
                                    withAmendment(what, evidence), Actor.of(submitter.actor()))))
                            .thenApply(reply -> {
                                if (reply instanceof Reply.Doubting)
                                    throw Unavailable.whileMending(reservation.shard());
                                return Outcomes.inFull(reply, reservation.shard(), key(), what);
                            });
        }

        private List<Evidence> withAmendment(Operation what, List<Evidence> evidence) {
            if (what.subject() == null || what.equals(operation())) return evidence;
            return Stream
                    .concat(evidence.stream(),
                            Stream.of(new Evidence.Amended(Fingerprints.of(sha256, operation(), encoded))))
                    .toList();
        }

        private KeyHash key() {
            return new KeyHash(slot, new Digest(keyHigh, keyLow));
        }

        private Command.ReserveKey reservationAt(int named, boolean withOperation) {
            return new Command.ReserveKey(key(), Fingerprints.of(sha256, operation(), encoded), named,
                    withOperation ? operation() : null, withOperation ? Actor.of(submitter.actor()) : null);
        }
    }

    public CompletableFuture<Optional<Outcome<Tracked>>> find(String text) {
        KeyHash key = KeyHash.of(sha256, text);
        return calls.atOwner(key.slot(), shard -> calls.read(shard, new Query.FindKey(key, 0)))
                .thenCompose(reply -> switch (reply) {
                    case Reply.Reserved reservation ->
                        calls.read(reservation.shard(), new Query.FindKey(key, reservation.time()));
                    case Reply.Forgotten _ -> throw Unavailable.expiring();
                    default -> completedFuture(reply);
                })
                .thenApply(reply -> switch (reply) {
                    case Reply.Found(Tracked tracked) -> Optional.of(new Outcome.Applied<>(tracked, true));
                    case Reply.Refused refused -> Optional.of(new Outcome.Refused<>(refused.refusal(), true));
                    default -> Optional.empty();
                });
    }

    /** Any shard could execute an operation that has a payer. The payer's home is the one that needs no other's help. A card
     * payment with no customer spends nobody's rights, so it runs on its key's shard, in one step.
    */
    private int executor(Operation operation, int keysShard) {
        String payer = payerOf(operation);
        if (payer == null) {
            TransactionId subject = operation.subject();
            return subject != null && lostIds.isReachable(subject) ? subject.shard() : keysShard;
        }
        return calls.shardOf(SlotMap.slotOf(payer));
    }

    /** The account on whose home an operation is best run, if it has one. */
    public static @Nullable String payerOf(Operation operation) {
        return switch (operation) {
            case Operation.Payment payment -> payment.customer();
            case Operation.Transfer transfer -> Accounts.isSource(transfer.from()) ? transfer.to() : transfer.from();
            case Operation.Legs(List<Leg> legs, _) -> legs.stream().filter(leg -> !Accounts.isSource(leg.account()))
                    .min(Comparator.comparingLong(Leg::amount)).orElse(legs.getFirst()).account();
            case Operation.Update update -> update.account();
            case Operation.SetTerms set -> set.account();
            case Operation.Sale sale -> sale.customer();
            case Operation.Hold hold -> hold.customer().isEmpty() ? null : hold.customer();
            case Operation.Capture _,Operation.Release _,Operation.Refund _,Operation.Reversal _ -> null;
        };
    }
}
