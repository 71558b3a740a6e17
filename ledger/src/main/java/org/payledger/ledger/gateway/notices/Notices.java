package org.payledger.ledger.gateway.notices;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.LostIds;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.ParkedPage;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Referral;
import org.payledger.ledger.protocol.Reply;

/**
 * Carries a processor's notices, and the matters that they raise, to the shard that decides about them. Whatever passes
 * from shard to shard is copied before it is forgotten, so a gateway may die at any step.
 */
public final class Notices {
    private static final int MAX_SUBJECT_CHARACTERS = 255;
    private static final int MAX_DETAIL_CHARACTERS = 2000;

    private final Calls calls;
    private final PrerequisiteFetcher fetcher;
    private final LostIds lostIds;
    private final Ids ids;
    private final MessageDigest sha256 = Hashes.sha256();

    public Notices(Calls calls, PrerequisiteFetcher fetcher, LostIds lostIds, Ids ids) {
        this.calls = calls;
        this.fetcher = fetcher;
        this.lostIds = lostIds;
        this.ids = ids;
    }

    public CompletableFuture<Delivery> deliver(TransactionId payment, Notice notice, BooleanSupplier wanted) {
        return deliver(payment, List.of(notice), wanted);
    }

    /** Several notices need cluster version 9, and are applied in one commit. The result is the worst that any of them got. */
    public CompletableFuture<Delivery> deliver(TransactionId payment, List<Notice> notices, BooleanSupplier wanted) {
        Sending sending = new Sending(payment, notices, wanted);
        return lostIds.isReachable(payment)
                ? calls.start(payment.shard(), sending.command(payment, List.of()), sending)
                : sending.goOn(completedFuture(new Reply.Lost()));
    }

    public CompletableFuture<Delivery> deliverByKey(String key, Notice notice, long listed, BooleanSupplier wanted) {
        return deliverByKey(key, List.of(notice), listed, wanted);
    }

    /** Several notices are applied, or left to wait, as one. */
    public CompletableFuture<Delivery> deliverByKey(String key, List<Notice> notices, long listed,
            BooleanSupplier wanted) {
        return sendByKey(key, notices, listed, wanted, null).thenCompose(this::refer).thenApply(Notices::delivery);
    }

    /**
     * A reservation may be renewed or redirected while a notice is on its way, and a payment made under the new one would not
     * take that notice. So one that was left to wait under a reservation asks the key's owner again.
     *
     * @param parkedUnder the reservation under which the notice already waits
     */
    private CompletableFuture<Reply> sendByKey(String key, List<Notice> notices, long listed, BooleanSupplier wanted,
            Reply.@Nullable Reserved parkedUnder) {
        Command toOwner = Command.DeliverByKey.of(key, 0, notices, listed, List.of());
        return afterSearch(KeyHash.of(sha256, key), shard -> calls.start(shard, toOwner))
                .thenCompose(reply -> {
                    if (!(reply instanceof Reply.Reserved reservation)) return completedFuture(reply);
                    if (reservation.equals(parkedUnder)) return completedFuture(new Reply.Kept());
                    Function<List<Evidence>, Command> command = evidence -> Command.DeliverByKey.of(key,
                            reservation.time(), notices, listed, evidence);
                    return fetcher
                            .finish(calls.clock(),
                                    calls.writeWhenAdmitted(reservation.shard(), command.apply(List.of())),
                                    evidence -> calls.write(reservation.shard(), command.apply(evidence)), wanted)
                            .thenCompose(outcome -> outcome instanceof Reply.Kept
                                    ? sendByKey(key, notices, listed, wanted, reservation)
                                    : completedFuture(outcome));
                });
    }

    public CompletableFuture<Boolean> hasEndedUse(String text) {
        KeyHash key = KeyHash.of(sha256, text);
        return afterSearch(key, shard -> calls.write(shard, new Command.CheckKey(key)))
                .thenApply(reply -> delivery(reply) == Delivery.UNKNOWN_PAYMENT);
    }

    /** Calls a key's owner, and again once that has been told what the lists of old uses say, if it needs to know. */
    private CompletableFuture<Reply> afterSearch(KeyHash key, IntFunction<CompletableFuture<Reply>> call) {
        return calls.atOwner(key.slot(), call).thenCompose(reply -> switch (reply) {
            case Reply.MayBeUsed doubt -> settle(key, doubt.questions()).thenCompose(_ -> afterSearch(key, call));
            // The key's overdue notices take several entries to list.
            case Reply.Later _ -> afterSearch(key, call);
            default -> completedFuture(reply);
        });
    }

    private CompletableFuture<Reply> settle(KeyHash key, List<Query.ListedUse> questions) {
        return Futures.all(questions, question -> calls.read(question.shard(), question)).thenCompose(replies -> {
            List<Query.ListedUse> listed = new ArrayList<>();
            List<Query.ListedUse> unlisted = new ArrayList<>();
            for (int i = 0; i < questions.size(); i++)
                (replies.get(i) instanceof Reply.Absent ? unlisted : listed).add(questions.get(i));
            return calls.atOwner(key.slot(), shard -> calls.write(shard, new Command.SettleKey(key, listed, unlisted)));
        });
    }

    public CompletableFuture<Reply> flag(Case.Kind kind, String subject, String detail) {
        Command.Flag flag = flagOf(kind, subject, detail);
        return calls.start(calls.shardOf(SlotMap.slotOf(flag.subject())), flag).thenCompose(this::refer);
    }

    /** From cluster version 8, the reply is {@link Reply.Kept} if an operator has closed the matter. */
    public CompletableFuture<Reply> withdraw(Case.Kind kind, String subject, String detail) {
        Command.Flag flag = flagOf(kind, subject, detail);
        return calls.atOwner(SlotMap.slotOf(flag.subject()),
                shard -> calls.write(shard, new Command.Withdraw(flag, null)));
    }

    public CompletableFuture<Reply> withdrawUnmatched(String key, String detail) {
        int slot = KeyHash.of(sha256, key).slot();
        Command withdraw = new Command.Withdraw(flagOf(Case.Kind.UNMATCHED, key, detail), slot);
        return calls.atOwner(slot, shard -> calls.write(shard, withdraw));
    }

    /** Lists the matters that a reply refers to other shards. Any other reply passes through. */
    public CompletableFuture<Reply> refer(Reply reply) {
        if (!(reply instanceof Reply.Referred(int from, List<Referral> referrals))) return completedFuture(reply);
        return Futures.all(referrals, referral -> calls.write(referral.shard(), new Command.Refer(referral))
                .thenCompose(_ -> calls.write(from, new Command.ForgetReferral(referral))))
                .thenApply(_ -> Reply.ABSENT);
    }

    /** Before a reserved key is executed: moves its notices from its owner to the shard that executes it. */
    public CompletableFuture<Boolean> handOver(KeyHash key, Reply.Reserved reservation) {
        return handOver(key, reservation, offset -> calls.atOwner(key.slot(),
                shard -> calls.read(shard, new Query.ParkedNotices(key, true, offset))));
    }

    /** Moves a key's notices from a shard that holds them to the one that executes it. */
    public CompletableFuture<Boolean> handOver(int holder, KeyHash key, Reply.Reserved reservation) {
        return handOver(key, reservation, from(holder, key));
    }

    /** Has a shard apply or list a key's notices, or passes them on to the shard that should. */
    public CompletableFuture<Boolean> review(int shard, String text) {
        KeyHash key = KeyHash.of(sha256, text);
        return Futures.loop(true, _ -> review(shard, text, null)
                .thenCompose(reply -> reply instanceof Reply.Unsure
                        ? reviewByReservation(shard, key, text)
                        : completedFuture(reply))
                .thenCompose(reply -> switch (reply) {
                    case Reply.More _ -> completedFuture(true);
                    case Reply.Reserved reservation -> handOver(shard, key, reservation).thenApply(_ -> false);
                    case Reply.Moved _ -> new Transfer(key, from(shard, key),
                            page -> calls.atOwner(key.slot(), owner -> calls.write(owner, new Command.Park(page, 0))))
                            .run().thenApply(_ -> false);
                    default -> completedFuture(false);
                }).thenApply(more -> more ? Optional.of(true) : Optional.empty()));
    }

    private CompletableFuture<Reply> reviewByReservation(int shard, KeyHash key, String text) {
        return calls.atOwner(key.slot(), owner -> calls.read(owner, new Query.ReservationOf(key.prefix())))
                .thenCompose(reply -> {
                    if (!(reply instanceof Reply.FoundReservation(KeyHash found, KeyReservation reservation)
                            && found.equals(key))) {
                        return review(shard, text, 0L);
                    }
                    return reservation.shard() == shard
                            ? review(shard, text, reservation.time())
                            : completedFuture(new Reply.Reserved(reservation.shard(), reservation.time(), true));
                });
    }

    private CompletableFuture<Reply> review(int shard, String key, @Nullable Long reservationTime) {
        return fetcher.run(evidence -> calls.write(shard, new Command.ReviewParked(key, reservationTime, evidence)));
    }

    private IntFunction<CompletableFuture<Reply>> from(int holder, KeyHash key) {
        return offset -> calls.read(holder, new Query.ParkedNotices(key, false, offset));
    }

    /** The slot may be on the very shard that executes the key, which then has the notices already. */
    private CompletableFuture<Boolean> handOver(KeyHash key, Reply.Reserved reservation,
            IntFunction<CompletableFuture<Reply>> read) {
        return new Transfer(key,
                offset -> read.apply(offset).thenApply(
                        reply -> reply instanceof Reply.Notices page && page.shard() == reservation.shard()
                                ? Reply.ABSENT
                                : reply),
                page -> calls.write(reservation.shard(), new Command.Park(page, reservation.time()))).run();
    }

    private static Command.Flag flagOf(Case.Kind kind, String subject, String detail) {
        return new Command.Flag(kind, shorten(subject, MAX_SUBJECT_CHARACTERS), shorten(detail, MAX_DETAIL_CHARACTERS));
    }

    private static String shorten(String text, int characters) {
        return text.codePointCount(0, text.length()) <= characters
                ? text
                : text.substring(0, text.offsetByCodePoints(0, characters));
    }

    private static Delivery delivery(Reply reply) {
        return switch (reply) {
            case Reply.Ok _ -> Delivery.APPLIED;
            case Reply.Contradicted _ -> Delivery.CONTRADICTED;
            case Reply.Kept _ -> Delivery.PARKED;
            case Reply.Absent _ -> Delivery.UNKNOWN_PAYMENT;
            case Reply.Backfilling _ -> throw Unavailable.whileBackfilling();
            case Reply.PlannedBeforeUpgrade _ -> throw Unavailable.plannedBeforeUpgrade();
            default -> throw Unavailable.expiring();
        };
    }

    /** Notices on their way to a payment that they name by id. */
    private final class Sending extends Calls.Result<Delivery> {
        private final TransactionId payment;
        private final List<Notice> notices;
        private final BooleanSupplier wanted;
        private final long since = calls.clock();

        Sending(TransactionId payment, List<Notice> notices, BooleanSupplier wanted) {
            this.payment = payment;
            this.notices = notices;
            this.wanted = wanted;
        }

        @Override
        public boolean isUsual(Reply reply) {
            return reply instanceof Reply.Ok;
        }

        @Override
        public Delivery of(Reply usual) {
            return Delivery.APPLIED;
        }

        @Override
        public CompletableFuture<Delivery> goOn(CompletableFuture<Reply> first) {
            return fetcher.finish(since, first, to(payment), wanted)
                    .thenCompose(reply -> reply instanceof Reply.Lost
                            ? toSuccessor()
                            : completedFuture(reply))
                    .thenApply(Notices::delivery);
        }

        /** If the lost payment has none, each notice is listed under the id that the processor knows. */
        private CompletableFuture<Reply> toSuccessor() {
            return lostIds.successor(payment).thenCompose(found -> found.isPresent()
                    ? fetcher.run(to(found.get()), wanted)
                    : Futures.all(notices, notice -> flag(Case.Kind.UNKNOWN_PAYMENT, ids.format(Ids.PAYMENT, payment),
                            notice.describe())).thenApply(List::getFirst));
        }

        Command command(TransactionId id, List<Evidence> evidence) {
            return notices.size() == 1
                    ? new Command.Deliver(id, notices.getFirst(), evidence)
                    : new Command.DeliverAll(id, notices, evidence);
        }

        private Function<List<Evidence>, CompletableFuture<Reply>> to(TransactionId id) {
            return evidence -> {
                Command command = command(id, evidence);
                return evidence.isEmpty() ? calls.startAdmitted(id.shard(), command) : calls.write(id.shard(), command);
            };
        }
    }

    /** Copies one key's notices page by page, and then lets their holder forget them. */
    private final class Transfer {
        private final KeyHash key;
        private final IntFunction<CompletableFuture<Reply>> read;
        private final Function<ParkedPage, CompletableFuture<Reply>> write;
        private Reply.@Nullable Notices first;

        Transfer(KeyHash key, IntFunction<CompletableFuture<Reply>> read,
                Function<ParkedPage, CompletableFuture<Reply>> write) {
            this.key = key;
            this.read = read;
            this.write = write;
        }

        CompletableFuture<Boolean> run() {
            return Futures.loop(0, offset -> read.apply(offset).thenCompose(reply -> copy(offset, reply)));
        }

        private CompletableFuture<Optional<Integer>> copy(int offset, Reply reply) {
            if (!(reply instanceof Reply.Notices page)) return completedFuture(Optional.empty());
            if (first == null) first = page;
            if (page.shard() != first.shard() || page.touched() != first.touched()) {
                throw new Unavailable("the key's notifications are moving between shards", false);
            }
            return write.apply(page.page()).thenApply(_ -> {
                if (page.more()) return Optional.of(offset + page.page().notices().size());
                // Only tidying: if this is lost, the janitor copies the notices again.
                calls.write(page.shard(), new Command.ForgetParked(key, page.touched()));
                return Optional.empty();
            });
        }
    }
}
