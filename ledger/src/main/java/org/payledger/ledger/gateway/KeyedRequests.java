package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.security.MessageDigest;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Invitations.Invitation;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fingerprints;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Tracked;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Aid;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Whatever goes by idempotency key: first to the key's shard, then to the shard that its claim names. */
final class KeyedRequests {
    private final Calls calls;
    private final Errands errands;
    private final Invitations invitations;
    private final LostIds lostIds;
    private final Notices notices;
    private final MessageDigest sha256 = Hashes.sha256();

    KeyedRequests(Calls calls, Errands errands, Invitations invitations, LostIds lostIds, Notices notices) {
        this.lostIds = lostIds;
        this.calls = calls;
        this.errands = errands;
        this.invitations = invitations;
        this.notices = notices;
    }

    CompletableFuture<Outcome<Recorded>> submit(String text, Order order, BooleanSupplier wanted) {
        KeyHash key = KeyHash.of(sha256, text);
        Digest fingerprint = Fingerprints.of(sha256, order);
        int executor = executor(key, order);
        CompletableFuture<Reply> claimed = calls.atOwner(key.slot(),
                shard -> {
                    Command claim = new Command.ClaimKey(key, fingerprint, executor, shard == executor ? order : null);
                    return calls.start(shard, claim).thenApply(reply -> inFull(reply, shard, key, order));
                });
        Invitation invitation = invitations.consider(order, executor);
        CompletableFuture<Reply> ended = claimed.thenCompose(reply -> reply instanceof Reply.Claimed claim
                ? executeOrRenew(key, fingerprint, claim, order, invitation, wanted)
                : completedFuture(reply));
        if (invitation != null) ended.whenComplete((_, _) -> invitation.close());
        return ended.thenApply(reply -> switch (reply) {
            case Reply.Posted(Recorded recorded, boolean replayed) -> new Outcome.Applied<>(recorded, replayed);
            case Reply.Refused(Refusal refusal, boolean replayed) -> new Outcome.Refused<>(refusal, replayed);
            case Reply.Lost _ -> throw Unavailable.ofLostId();
            case Reply.Lapsed _ -> throw new Unavailable("the ledger's clock is jumping", false);
            case Reply.Leapt _ -> throw new Unavailable("the clocks have jumped past the hold's expiry time", false);
            default -> throw expiring();
        });
    }

    CompletableFuture<Optional<Outcome<Tracked>>> find(String text) {
        KeyHash key = KeyHash.of(sha256, text);
        return calls.atOwner(key.slot(), shard -> calls.read(shard, new Query.FindKey(key, 0)))
                .thenCompose(reply -> reply instanceof Reply.Claimed claim
                        ? calls.read(claim.shard(), new Query.FindKey(key, claim.time()))
                        : completedFuture(reply))
                .thenApply(reply -> switch (reply) {
                    case Reply.Found(Tracked tracked) -> Optional.of(new Outcome.Applied<>(tracked, true));
                    case Reply.Refused refused -> Optional.of(new Outcome.Refused<>(refused.refusal(), true));
                    default -> Optional.empty();
                });
    }

    private CompletableFuture<Reply> executeOrRenew(KeyHash key, Digest fingerprint, Reply.Claimed claim, Order order,
            @Nullable Invitation invitation, BooleanSupplier wanted) {
        return execute(key, claim, order, invitation, wanted).thenCompose(reply -> {
            if (reply instanceof Reply.Lost) return executeOnReplacement(key, fingerprint, claim, order, wanted);
            if (!(reply instanceof Reply.Lapsed)) return completedFuture(reply);
            Command renew = new Command.Renew(new Command.ClaimKey(key, fingerprint, claim.shard(), null),
                    claim.time());
            return calls.atOwner(key.slot(), shard -> calls.write(shard, renew)).thenCompose(
                    next -> next instanceof Reply.Claimed renewed
                            ? execute(key, renewed, order, null, wanted)
                            : completedFuture(next));
        });
    }

    /** The key stays bound to the order as it was sent, so that every retry of it is a replay. */
    private CompletableFuture<Reply> executeOnReplacement(KeyHash key, Digest fingerprint, Reply.Claimed claim,
            Order order, BooleanSupplier wanted) {
        return lostIds.replacement(Objects.requireNonNull(order.subject())).thenCompose(subject -> {
            Order amended = order.about(subject);
            if (subject.shard() == claim.shard() || subject.position() == TransactionId.UNREACHED_POSITION) {
                return execute(key, claim, amended, null, wanted);
            }
            Command redirect = new Command.Redirect(new Command.ClaimKey(key, fingerprint, subject.shard(), null),
                    claim.time());
            return calls.atOwner(key.slot(), shard -> calls.write(shard, redirect))
                    .thenCompose(next -> next instanceof Reply.Claimed redirected
                            ? notices.handOver(claim.shard(), key, redirected)
                                    .thenCompose(_ -> execute(key, redirected, amended, null, wanted))
                            : completedFuture(next));
        });
    }

    private CompletableFuture<Reply> execute(KeyHash key, Reply.Claimed claim, Order order,
            @Nullable Invitation invitation, BooleanSupplier wanted) {
        if (claim.parked()) {
            Reply.Claimed handedOver = new Reply.Claimed(claim.shard(), claim.time(), false);
            return notices.handOver(key, claim).thenCompose(_ -> execute(key, handedOver, order, invitation, wanted));
        }
        Function<List<Aid>, CompletableFuture<Reply>> send = aids -> calls.write(claim.shard(),
                new Command.Execute(key, claim.time(), order, List.of(), aids))
                .thenApply(reply -> inFull(reply, claim.shard(), key, order));
        return errands
                .finish(invitation == null ? send.apply(List.of()) : invitation.accompany(claim.shard(), send), send,
                        wanted);
    }

    private static Reply inFull(Reply reply, int shard, KeyHash key, Order order) {
        return reply instanceof Reply.Paid paid
                ? new Reply.Posted(paid.recorded(shard, key, (Order.Payment) order), false)
                : reply;
    }

    /** Any shard would be correct. The payer's home is the one that needs no other's help. */
    private int executor(KeyHash key, Order order) {
        return switch (order) {
            case Order.Payment payment -> homeOf(payment.customer());
            case Order.Transfer transfer ->
                homeOf(Accounts.isFunding(transfer.from()) ? transfer.to() : transfer.from());
            case Order.Legs(List<Leg> legs, _) -> homeOf(legs.stream().filter(leg -> !Accounts.isFunding(leg.account()))
                    .min(Comparator.comparingLong(Leg::amount)).orElse(legs.getFirst()).account());
            case Order.Hold hold -> homeOf(hold.customer());
            case Order.Capture _,Order.Release _,Order.Refund _,Order.Reversal _ -> {
                TransactionId subject = Objects.requireNonNull(order.subject());
                yield lostIds.isReachable(subject) ? subject.shard() : calls.shardOf(key.slot());
            }
        };
    }

    private int homeOf(String account) {
        return calls.shardOf(SlotMap.slotOf(account));
    }

    static Unavailable expiring() {
        return new Unavailable("the key is at the end of its retention", false);
    }
}
