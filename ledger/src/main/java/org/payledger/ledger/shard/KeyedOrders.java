package org.payledger.ledger.shard;

import java.util.List;
import java.util.Objects;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;

/** The two steps of a keyed request, and the look-up of what came of one. */
final class KeyedOrders {
    private final Header header;
    private final Territory territory;
    private final Journal journal;
    private final Keys keys;
    private final Orders orders;
    private final EarlyNotices early;
    private final Moves moves;
    private final LostClaims lost;

    KeyedOrders(Header header, Territory territory, Journal journal, Keys keys, Orders orders, EarlyNotices early,
            Moves moves, LostClaims lost) {
        this.header = header;
        this.territory = territory;
        this.journal = journal;
        this.keys = keys;
        this.orders = orders;
        this.early = early;
        this.moves = moves;
        this.lost = lost;
    }

    Reply claim(Command.ClaimKey command) {
        KeyHash key = command.key();
        if (!territory.owns(key.slot())) return territory.moved(key.slot());
        byte[] row = RowKeys.key(key);
        Claim claim = keys.claim(row);
        if (claim == null) {
            if (lost.inDoubt()) return lost.doubts();
            claim = new Claim(command.fingerprint(), command.shard(), header.clock);
            put(key, row, claim);
        } else if (!claim.fingerprint().equals(command.fingerprint())) {
            return Reply.Refused.of(Refusal.Reason.IDEMPOTENCY_KEY_REUSED);
        }
        Order order = command.order();
        if (order != null && claim.shard() == territory.shard) {
            Reply reply = execute(new Command.Execute(key, claim.time(), order, List.of(), List.of()));
            if (reply instanceof Reply.Posted || reply instanceof Reply.Refused) return reply;
        }
        return new Reply.Claimed(claim.shard(), claim.time(), early.hasAny(key));
    }

    /** Only the key's shard knows how long it will keep the key, and so whether a late execution is safe. */
    Reply renew(Command.Renew command) {
        KeyHash key = command.claim().key();
        byte[] row = RowKeys.key(key);
        Claim lapsed = territory.owns(key.slot()) ? keys.claim(row) : null;
        if (lapsed == null || lapsed.time() != command.lapsedTime()) return claim(command.claim());
        if (lost.inDoubt()) return lost.doubts();
        if (!keys.reallyPastWindow(lapsed.time())) {
            put(key, row, new Claim(lapsed.fingerprint(), lapsed.shard(), header.clock));
            return claim(command.claim());
        }
        // Later than the lapsed claim, so that it wins if both are copied in a move.
        Claim refused = new Claim(lapsed.fingerprint(), territory.shard, lapsed.time() + 1);
        Reply.Refused expired = Reply.Refused.of(Refusal.Reason.IDEMPOTENCY_KEY_EXPIRED);
        put(key, row, refused);
        keys.results.put(RowKeys.result(refused.time(), key.digest()), new KeyResult.Refused(expired.refusal()));
        return expired;
    }

    /** The shard that the claim names can never execute its order, since the order's subject is not there. */
    Reply redirect(Command.Redirect command) {
        Command.ClaimKey next = command.claim();
        byte[] row = RowKeys.key(next.key());
        Claim old = territory.owns(next.key().slot()) ? keys.claim(row) : null;
        if (old != null && old.time() == command.oldTime()) {
            if (lost.inDoubt()) return lost.doubts();
            put(next.key(), row, new Claim(old.fingerprint(), next.shard(), header.clock));
        }
        return claim(next);
    }

    Reply claimOf(long prefix) {
        int slot = KeyHash.slotOf(prefix);
        if (!territory.owns(slot)) return territory.moved(slot);
        for (Rows.Row<Claim> row : keys.claims.page(RowKeys.key(KeyHash.firstWith(prefix)),
                key -> RowKeys.keyOf(key).prefix() == prefix, 1).rows()) {
            if (!keys.forgotten(row.value().time())) return new Reply.KeyClaim(RowKeys.keyOf(row.key()), row.value());
        }
        return Reply.ABSENT;
    }

    Reply execute(Command.Execute command) {
        if (keys.forgotten(command.claimTime())) return new Reply.Forgotten();
        byte[] resultRow = RowKeys.result(command.claimTime(), command.key().digest());
        KeyResult first = keys.results.get(resultRow);
        if (first instanceof KeyResult.Refused(Refusal refusal)) return new Reply.Refused(refusal, true);
        if (first != null) return new Reply.Posted(journal.read(first.position()), true);
        if (keys.pastWindow(command.claimTime()) && header.ageing.timed()) return new Reply.Lapsed();
        if (lost.isFenced(command.key(), command.claimTime())) return new Reply.Lapsed();
        journal.executing(command.key());
        Reply reply = keys.pastWindow(command.claimTime())
                ? Reply.Refused.of(Refusal.Reason.IDEMPOTENCY_KEY_EXPIRED)
                : early.around(command, disputed -> orders.execute(command, disputed));
        journal.executing(null);
        if (reply instanceof Reply.Posted(Recorded recorded, _)) {
            keys.results.put(resultRow, posted(command.key(), recorded.position()));
        } else if (reply instanceof Reply.Refused(Refusal refusal, _)) {
            TransactionId subject = command.order().subject();
            if (subject != null && journal.hasLost(subject)) return new Reply.Lost();
            keys.results.put(resultRow, new KeyResult.Refused(refusal));
        }
        return reply;
    }

    /** The reply that sends a gateway to step 2 of a key that is known to be claimed here. */
    Reply claimed(KeyHash key) {
        Claim claim = Objects.requireNonNull(keys.claim(RowKeys.key(key)));
        return new Reply.Claimed(claim.shard(), claim.time(), false);
    }

    /** With claim time 0, this is the key's shard, and the reply may name the shard to ask next. */
    Reply find(KeyHash key, long knownClaimTime) {
        byte[] row = RowKeys.key(key);
        long claimTime = knownClaimTime;
        if (claimTime == 0) {
            if (!territory.owns(key.slot())) return territory.moved(key.slot());
            Claim claim = keys.claim(row);
            if (claim == null) return lost.inDoubt() ? lost.doubts() : Reply.ABSENT;
            if (claim.shard() != territory.shard) return claimed(key);
            claimTime = claim.time();
        }
        if (keys.forgotten(claimTime)) return new Reply.Forgotten();
        return switch (keys.result(key, claimTime)) {
            case KeyResult.Refused refused -> new Reply.Refused(refused.refusal(), true);
            case null -> Reply.ABSENT;
            case KeyResult posted -> new Reply.Found(journal.track(journal.read(posted.position())));
        };
    }

    private KeyResult posted(KeyHash key, long position) {
        boolean needsSlot = key.slot() != KeyHash.untaggedSlot(key.digest()) && !territory.owns(key.slot());
        return needsSlot && header.follows(RuleVersion.V0_3)
                ? new KeyResult.Tagged(position, key.slot())
                : new KeyResult.Posted(position);
    }

    private void put(KeyHash key, byte[] row, Claim claim) {
        keys.claims.put(row, claim);
        moves.claimed(key, claim);
    }
}
