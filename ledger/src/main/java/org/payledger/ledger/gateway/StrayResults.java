package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Ties a forced shard's own results to their keys on other shards, so that those do not pay again. A deposed leader's last entries
 * may claim and execute keys whose slots the lost replicas went on to give away. And a <b>rival</b>, which is another survivor that was forced
 * before this one, may have lacked some results, whose claims were then renewed.
 */
final class StrayResults {
    private final Calls calls;
    private final int shard;
    private final long windowMicros;
    private final LostTime lostTime;
    /** A shard with no password is at cluster version 4, where no owner can take a claim. */
    private boolean canAdopt;

    StrayResults(Calls calls, int shard, long windowMicros) {
        this.calls = calls;
        this.shard = shard;
        this.windowMicros = windowMicros;
        lostTime = new LostTime(calls, shard);
    }

    /** No shard may be in doubt. */
    CompletableFuture<Boolean> adopt() {
        return calls.doubts(shard).thenAccept(state -> canAdopt = state.password() != null)
                .thenCompose(_ -> lostTime.exists())
                .thenCompose(
                        applies -> applies ? ofSentSlots().thenCompose(_ -> afterRivals()) : completedFuture(true));
    }

    private CompletableFuture<Boolean> ofSentSlots() {
        // Widening a doubt of no slots leaves just those that the shard has sent.
        SlotMap none = allOf(shard + 1);
        return lostTime.widen(new Doubt(shard, Integer.MAX_VALUE, Long.MAX_VALUE, none, null)).thenCompose(
                sent -> !canAdopt || sent.slots().equals(none) ? completedFuture(true) : adoptAll(sent, true));
    }

    /** A rival has left fences on the other shards that this one lacks. A result that it lost may be of a claim from a window before. */
    private CompletableFuture<Boolean> afterRivals() {
        return Futures.all(IntStream.range(0, calls.shards()).boxed().toList(), this::fencesOn).thenCompose(fences -> {
            OptionalLong parted = fences.stream().flatMap(List::stream)
                    .filter(doubt -> !fences.get(shard).contains(doubt) || looksLikeAnyOther(doubt))
                    .mapToLong(Doubt::after).min();
            return parted.isEmpty()
                    ? completedFuture(true)
                    : adoptAll(new Doubt(shard, Integer.MAX_VALUE, Math.max(0, parted.getAsLong() - windowMicros),
                            allOf(shard), null), false);
        });
    }

    /** At cluster version 4, two survivors that know of no committed time put up the same fence. */
    private static boolean looksLikeAnyOther(Doubt doubt) {
        return doubt.id() == null && doubt.after() == 0;
    }

    /** Those that this shard's forced quorums have put up. */
    private CompletableFuture<List<Doubt>> fencesOn(int other) {
        return calls.read(other, new Query.GetRegister(Mended.FENCES_REGISTER))
                .thenApply(reply -> Mended.fences(((Reply.Value) reply).register()).stream()
                        .filter(doubt -> doubt.shard() == shard && doubt.forcedQuorums() > 0).toList());
    }

    private SlotMap allOf(int owner) {
        return new SlotMap(0, shard + 2, List.of(new SlotMap.Range(0, owner)));
    }

    /** @param evenUnclaimed whether a key's owner may never have had its claim */
    private CompletableFuture<Boolean> adoptAll(Doubt covered, boolean evenUnclaimed) {
        long until = calls.clock();
        return Futures.loop(new byte[0],
                cursor -> calls.read(shard, new Query.ImpliedClaims(covered, until, cursor)).thenCompose(reply -> {
                    Reply.Parcels page = (Reply.Parcels) reply;
                    return Futures.all(page.parcels(), parcel -> adopt((Parcel.OfClaim) parcel, evenUnclaimed))
                            .thenApply(_ -> Optional.of(page.cursor()).filter(next -> next.length > 0));
                }));
    }

    private CompletableFuture<Reply> adopt(Parcel.OfClaim own, boolean evenUnclaimed) {
        return calls.atOwner(own.key().slot(), owner -> claimOn(owner, own.key())).thenCompose(reply -> {
            if (!(reply instanceof Reply.Claimed claim))
                return evenUnclaimed ? replace(own, 0) : completedFuture(reply);
            if (claim.time() == own.claim().time()) return completedFuture(Reply.OK);
            return calls.read(claim.shard(), new Query.FindKey(own.key(), claim.time())).thenCompose(
                    result -> result instanceof Reply.Absent ? replace(own, claim.time()) : completedFuture(result));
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
