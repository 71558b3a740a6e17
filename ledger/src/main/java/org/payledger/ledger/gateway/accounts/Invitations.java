package org.payledger.ledger.gateway.accounts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Reply;

/**
 * Asks a payee's home for an opening while the key is being reserved, so that a first payment on a shard takes two steps
 * and not four. Guessing wrong costs only time: without an opening, {@link PrerequisiteFetcher} fetches one.
 */
public final class Invitations {
    /** How long a reserved operation waits for an opening that it may not need. */
    private static final long PATIENCE_MILLIS = 25;
    private static final long REDELIVERY_MILLIS = 1000;
    /** Each opening that was needed pays for this many invitations, so they cease where parts are nearly always open. */
    private static final int CREDIT_PER_OPENING = 16;
    private static final int MAX_CREDIT = 4096;
    /** A payee gets no invitations once this many in a row were needless, or one found it open nearly everywhere. */
    private static final int TRUSTED = 5;
    private static final int NEARLY_ALL_PERCENT = 95;

    private final Calls calls;
    private final Scores needless;
    /** The shards that failed to take the last opening sent to them. */
    private final BitSet unreachable = new BitSet();
    private int credit = CREDIT_PER_OPENING;

    public Invitations(Calls calls, long idleMicros) {
        this.calls = calls;
        needless = new Scores(idleMicros);
    }

    /** Notes that some shard had no open part of an account. */
    void wasClosed(String account) {
        credit = Math.min(MAX_CREDIT, credit + CREDIT_PER_OPENING);
        needless.set(account, 0, calls.clock());
    }

    /** Sends an invitation if the shard may well lack a part of the operation's payee. */
    public @Nullable Invitation consider(Operation operation, int shard) {
        String payee = credit == 0 ? null : payee(operation);
        if (payee == null) return null;
        if (needless.get(payee, calls.clock()) >= TRUSTED) {
            needless.set(payee, TRUSTED, calls.clock());
            return null;
        }
        int slot = SlotMap.slotOf(payee);
        // A shard that is down must not be added to more spans, whose reads would then wait for it.
        if (calls.shardOf(slot) == shard || unreachable.get(shard)) return null;
        credit--;
        return new Invitation(payee, shard,
                calls.atOwner(slot, home -> calls.startAdmitted(home, new Command.Invite(payee, shard))));
    }

    private static @Nullable String payee(Operation operation) {
        return switch (operation) {
            case Operation.Payment payment -> payment.merchant();
            case Operation.Sale sale -> sale.splits().getFirst().merchant();
            case Operation.Hold hold -> hold.merchant();
            case Operation.Transfer transfer -> Accounts.isSource(transfer.from()) ? null : transfer.to();
            case Operation.Update _,Operation.SetTerms _,Operation.Legs _,Operation.Capture _,Operation.Release _,Operation.Refund _,Operation.Reversal _ ->
                null;
        };
    }

    private void learn(Reply.Invited invited) {
        String payee = invited.opening().account();
        if (invited.added()) {
            wasClosed(payee);
        } else {
            boolean wide = 100 * (invited.activeLinks() + 1) >= NEARLY_ALL_PERCENT * calls.shards();
            int score = wide ? TRUSTED : Math.min(TRUSTED, needless.get(payee, calls.clock()) + 1);
            needless.set(payee, score, calls.clock());
        }
    }

    /** Only a part's own shard retires it, so a link without a part would stay on the account's reads for ever. */
    private void deliver(Evidence.Opening opening, long since) {
        int shard = opening.shard();
        calls.write(shard, new Command.Dated(since, new Command.Open(opening))).whenComplete((reply, failure) -> {
            if (failure == null) {
                unreachable.clear(shard);
                if (reply instanceof Reply.Outdated) inviteAgain(opening.account(), shard);
            } else {
                unreachable.set(shard);
                calls.after(REDELIVERY_MILLIS, () -> deliver(opening, since));
            }
        });
    }

    private void inviteAgain(String payee, int shard) {
        long since = calls.clock();
        calls.writeHome(payee, new Command.Invite(payee, shard)).whenComplete((reply, failure) -> {
            if (failure != null) calls.after(REDELIVERY_MILLIS, () -> inviteAgain(payee, shard));
            if (reply instanceof Reply.Invited invited) deliver(invited.opening(), since);
        });
    }

    /** One operation's invitation. */
    public final class Invitation {
        private final String payee;
        private final int shard;
        /** Never fails. Anything but an opening is ignored, so that refusals are found in their usual order. */
        private final CompletableFuture<Reply> answer;
        private final long since = calls.clock();
        private boolean delivered;

        private Invitation(String payee, int shard, CompletableFuture<Reply> sent) {
            this.payee = payee;
            this.shard = shard;
            answer = sent.handle((reply, failure) -> {
                if (reply instanceof Reply.Invited invited) learn(invited);
                return failure == null ? reply : Reply.LATER;
            });
        }

        /** Sends the operation to the shard that its reservation names, with the opening if that comes in time or is missed. */
        public CompletableFuture<Reply> accompany(int executor,
                Function<List<Evidence>, CompletableFuture<Reply>> send) {
            if (executor != shard) return send.apply(List.of());
            CompletableFuture<Reply> soon = answer.copy();
            if (!soon.isDone()) calls.after(PATIENCE_MILLIS, () -> soon.complete(Reply.LATER));
            return soon.thenCompose(early -> early instanceof Reply.Invited invited
                    ? carry(invited, send)
                    : send.apply(List.of()).thenCompose(reply -> carryIfMissed(reply, send)));
        }

        /** Called when the operation has ended, in whatever way. */
        public void close() {
            answer.thenAccept(reply -> {
                if (reply instanceof Reply.Invited invited && invited.added() && !delivered) {
                    deliver(invited.opening(), since);
                }
            });
        }

        private CompletableFuture<Reply> carryIfMissed(Reply reply,
                Function<List<Evidence>, CompletableFuture<Reply>> send) {
            if (!(reply instanceof Reply.Unopened unopened && unopened.accounts().contains(payee))) {
                return completedFuture(reply);
            }
            return answer.thenCompose(
                    late -> late instanceof Reply.Invited invited ? carry(invited, send) : completedFuture(reply));
        }

        private CompletableFuture<Reply> carry(Reply.Invited invited,
                Function<List<Evidence>, CompletableFuture<Reply>> send) {
            return send.apply(List.of(new Evidence.Dated(since), invited.opening())).thenApply(reply -> {
                delivered = !(reply instanceof Reply.Outdated);
                return reply;
            });
        }
    }
}
