package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Tracked;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Ties a forced shard's own results to their keys on other shards, so that those do not pay again. A deposed leader's last entries
 * may claim and execute keys whose slots the lost replicas went on to give away. And while one of its {@link Rivals} served, any
 * result may have been missing, so that its claim was renewed or lost. After a failure that walk goes on from where it was.
 */
final class StrayResults {
    private final Calls calls;
    private final int shard;
    private final LedgerRules rules;
    private final LostTime lostTime;
    /** The cursor of each walk that has begun. */
    private final Map<Doubt, byte[]> cursors = new HashMap<>();
    /** A shard with no password is at cluster version 4, where no owner can take a claim. */
    private boolean canAdopt;

    StrayResults(Calls calls, int shard, LedgerRules rules) {
        this.calls = calls;
        this.shard = shard;
        this.rules = rules;
        lostTime = new LostTime(calls, shard);
    }

    /** No shard may be in doubt. */
    CompletableFuture<Boolean> adopt() {
        return calls.doubts(shard).thenAccept(state -> canAdopt = state.password() != null)
                .thenCompose(_ -> lostTime.exists())
                .thenCompose(applies -> applies ? ofSentSlots().thenCompose(_ -> ofAllSlots()) : completedFuture(true));
    }

    void startAgain() {
        cursors.clear();
    }

    private CompletableFuture<Boolean> ofSentSlots() {
        // Widening a doubt of no slots leaves just those that the shard has sent.
        SlotMap none = allOf(shard + 1);
        return lostTime.widen(new Doubt(shard, Doubt.OWN_RESULTS, Long.MAX_VALUE, none, null)).thenCompose(
                sent -> !canAdopt || sent.slots().equals(none) ? completedFuture(true) : adoptAll(sent));
    }

    private CompletableFuture<Boolean> ofAllSlots() {
        return new Rivals(calls, shard).areRuledOut().thenCompose(ruledOut -> ruledOut
                ? completedFuture(true)
                : adoptAll(new Doubt(shard, Doubt.OWN_RESULTS, 0, allOf(shard), null)));
    }

    private SlotMap allOf(int owner) {
        return new SlotMap(0, shard + 2, List.of(new SlotMap.Range(0, owner)));
    }

    private CompletableFuture<Boolean> adoptAll(Doubt covered) {
        long until = calls.clock();
        return Futures.loop(cursors.getOrDefault(covered, new byte[0]),
                cursor -> calls.read(shard, new Query.ImpliedClaims(covered, until, cursor)).thenCompose(reply -> {
                    cursors.put(covered, cursor);
                    Reply.Parcels page = (Reply.Parcels) reply;
                    return Futures.all(page.parcels(), parcel -> adopt((Parcel.OfClaim) parcel))
                            .thenApply(_ -> Optional.of(page.cursor()).filter(next -> next.length > 0));
                }));
    }

    /** A key that may have expired is left free, or to its next use. */
    private CompletableFuture<Reply> adopt(Parcel.OfClaim own) {
        long endOfLife = own.claim().time() + rules.keyLifeMicros();
        return calls.atOwner(own.key().slot(), owner -> claimOn(owner, own.key())).thenCompose(reply -> {
            if (!(reply instanceof Reply.Claimed claim))
                return calls.clock() > endOfLife ? completedFuture(reply) : replace(own, 0);
            if (claim.time() == own.claim().time() || claim.time() > endOfLife) return completedFuture(Reply.OK);
            return calls.read(claim.shard(), new Query.FindKey(own.key(), claim.time())).thenCompose(
                    result -> switch (result) {
                        case Reply.Absent _ -> replace(own, claim.time());
                        case Reply.Found(Tracked other) -> listIfPaidTwice(own, other.recorded());
                        default -> completedFuture(result);
                    });
        });
    }

    /** Both may have been acknowledged, so neither can be taken back unasked. */
    private CompletableFuture<Reply> listIfPaidTwice(Parcel.OfClaim own, Recorded other) {
        return calls.read(shard, new Query.FindKey(own.key(), own.claim().time())).thenCompose(reply -> {
            if (!(reply instanceof Reply.Found(Tracked first)) || first.recorded().id().equals(other.id())
                    || own.claim().time() - other.time() > rules.retentionMicros())
                return completedFuture(reply);
            Ids ids = new Ids(rules);
            return calls.write(shard, new Command.Flag(Anomaly.Kind.CONTRADICTION, ids.format(first.recorded()),
                    "a forced quorum brought it back after its key had paid again, as " + ids.format(other)
                            + "; reverse or refund one of them"));
        });
    }

    /** The first query shows that the shard answers for the slot, but misses a claim that was rebuilt under an unknown one. */
    private CompletableFuture<Reply> claimOn(int owner, KeyHash key) {
        return calls.read(owner, new Query.ClaimOf(key.prefix())).thenCompose(reply -> switch (reply) {
            case Reply.KeyClaim(KeyHash found, Claim claim) when found.equals(key) ->
                completedFuture(new Reply.Claimed(claim.shard(), claim.time(), false));
            case Reply.KeyClaim _,Reply.Absent _ -> calls.read(owner, new Query.FindKey(key, 0, new Query.Anyway()));
            default -> completedFuture(reply);
        });
    }

    /** Former owners keep the replaced claim, and in a move the later of two wins. So the result needs a later one. */
    private CompletableFuture<Reply> replace(Parcel.OfClaim own, long replaced) {
        if (!canAdopt) return Reclaimer.awaitFinalizing(calls, shard);
        return calls.write(shard, new Command.Restate(own.key(), own.claim().time())).thenCompose(restated -> {
            if (!(restated instanceof Reply.Claimed later)) return completedFuture(restated);
            Command adopt = new Command.Adopt(
                    new Parcel.OfClaim(own.key(), new Claim(own.claim().fingerprint(), shard, later.time())), replaced);
            return calls.atOwner(own.key().slot(), owner -> calls.write(owner, adopt));
        }).thenApply(reply -> {
            if (reply instanceof Reply.Later) throw Unavailable.whileMending(shard);
            return reply;
        });
    }
}
