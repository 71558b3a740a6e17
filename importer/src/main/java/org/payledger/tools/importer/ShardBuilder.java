package org.payledger.tools.importer;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Fingerprints;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.ImportedShard;
import org.payledger.ledger.shard.accounts.ImportedAccounts;
import org.payledger.ledger.store.Store;
import org.payledger.server.api.Bodies;
import org.payledger.server.http.Problem;
import org.payledger.tools.importer.OldRecord.Body;

/**
 * One shard's work on a batch of records: {@link #lookUp}, {@link #apply} and {@link #remember}. Every shard ends a step before any
 * begins the next. Each goes through the whole batch in order, and takes its own part of each record.
 */
final class ShardBuilder {
    /** The label by which the difference between two ledgers' entries names its record. */
    static final String DIFFERENCE_LABEL = "import_difference";
    private static final Notice SUCCEEDED = Notice.of(Fact.SUCCEEDED);

    final int number;
    final ImportedShard shard;
    final ImportIndex index;
    private final SlotMap slots;
    private final int firstSlot;
    private final MessageDigest sha256 = Hashes.sha256();
    private final Set<String> overdrafts = new HashSet<>();
    /** The parts that this shard has opened in the batch, of which their homes have yet to hear. */
    private final List<Evidence.Opening> opened = new ArrayList<>();

    ShardBuilder(int number, LedgerRules rules, SlotMap slots, Store rows, Store indexRows) {
        this.number = number;
        this.slots = slots;
        firstSlot = slots.ranges().get(number).from();
        shard = new ImportedShard(number, rules, slots, rows, overdrafts::add);
        index = new ImportIndex(indexRows);
    }

    /** Finds the repeats and the subjects among the ids that it keeps, and describes the accounts that are at home here. */
    void lookUp(Batch batch) {
        Map<Digest, OldRecord> earlier = new HashMap<>();
        Map<String, AccountDefinition> defined = new HashMap<>();
        for (OldRecord record : batch.records) {
            if (record.subject != null && keeps(record.subject))
                findSubject(record, record.subject, earlier.get(record.subject.hash()));
            if (keeps(record.id)) findRepeat(record, earlier);
            if (record.body instanceof Body.Account(AccountDefinition account) && homeOf(account.id()) == number)
                defined.putIfAbsent(account.id(), account);
            for (OldRecord.Party party : record.parties) {
                if (party.home == number) describe(party, defined);
            }
        }
    }

    /**
     * Reserves its keys and runs its records, each at its time.
     *
     * @param records the batch's, without repeats
     * @return how many accounts it has created
     */
    long apply(List<OldRecord> records, Set<String> builtIns) {
        long created = 0;
        opened.clear();
        try {
            shard.foresee(records.getLast().time);
            shard.moveTo(records.getFirst().time);
            // A read of the past does not find an account from before its home was made.
            builtIns.forEach(shard.accounts::provide);
            for (OldRecord record : records) {
                boolean reservations = record.key != null && slots.shardOf(record.key.slot()) == number;
                if (record.shard != number && !reservations) continue;
                TransactionId subject = record.about == null ? null : record.about.join();
                // The shard that could not run the subject reports an earlier line.
                if (record.about != null && subject == null) break;
                shard.moveTo(record.time);
                if (record.shard == number) created += run(record, subject) ? 1 : 0;
                else
                    reserve(record, fingerprintOf((Body.Request) record.body, subject));
                if (record.shard == number && record.awaited != null) record.awaited.complete(record.made);
            }
        } finally {
            for (OldRecord record : records) {
                if (record.shard == number && record.awaited != null) record.awaited.complete(null);
            }
        }
        return created;
    }

    /** Indexes the ids that it keeps, and lists the parts that other shards have opened of its accounts. */
    void remember(List<OldRecord> records, List<ShardBuilder> all) {
        shard.moveTo(records.getLast().time);
        for (OldRecord record : records) {
            if (keeps(record.id)) index.add(record);
        }
        for (ShardBuilder other : all) {
            for (Evidence.Opening opening : other.opened) {
                if (homeOf(opening.account()) != number) continue;
                Reply joined = shard.apply(new Command.Join(opening.account(), opening.shard()));
                Checks.invariant(joined.equals(new Reply.Provided(opening)),
                        "a home agrees with the part that was opened", joined);
            }
        }
    }

    /** Writes to the stores all that is only in this object. */
    void save() {
        shard.save();
        overdrafts.forEach(index::listOverdrawn);
        overdrafts.clear();
        index.tend();
    }

    /** Notes that an account's part here is not overdrawn. */
    void unlist(String account) {
        overdrafts.remove(account);
        index.unlistOverdrawn(account);
    }

    private boolean keeps(OldRecord.Id id) {
        return ImportIndex.keeperOf(id, slots.shards()) == number;
    }

    private int homeOf(String account) {
        return slots.shardOf(SlotMap.slotOf(account));
    }

    private void findRepeat(OldRecord record, Map<Digest, OldRecord> earlier) {
        ImportIndex.Known known = index.find(record.id);
        OldRecord first = known == null ? earlier.putIfAbsent(record.id.hash(), record) : null;
        if (first != null) known = new ImportIndex.Known(first.contents.high(), null);
        record.isRepeat = known != null;
        if (known != null && known.contents() != record.contents.high())
            throw record.bad("the id " + Problem.quote(record.id.text())
                    + " belongs to an earlier record with another body or key");
    }

    private void findSubject(OldRecord record, OldRecord.Id subject, @Nullable OldRecord inBatch) {
        ImportIndex.Known known = inBatch == null ? index.find(subject) : null;
        if (inBatch != null && inBatch.body instanceof Body.Request && inBatch.subject == null) {
            if (inBatch.awaited == null) inBatch.awaited = new CompletableFuture<>();
            record.about = inBatch.awaited;
            record.shard = inBatch.shard;
        } else if (known != null && known.made() != null) {
            record.about = CompletableFuture.completedFuture(known.made());
            record.shard = known.made().shard();
        } else {
            throw record.bad("no earlier payment, transfer or transaction has the id " + Problem.quote(subject.text()));
        }
    }

    private void describe(OldRecord.Party party, Map<String, AccountDefinition> defined) {
        ImportedAccounts.Part home = shard.accounts.part(party.account);
        AccountDefinition fresh = home == null ? defined.get(party.account) : null;
        if (home != null) {
            party.kind = home.kind();
            party.currency = home.currency();
        } else if (fresh != null) {
            party.kind = fresh.kind();
            party.currency = fresh.currency();
        }
    }

    /** Returns whether it has created an account. */
    private boolean run(OldRecord record, @Nullable TransactionId subject) {
        long before = shard.lastPosition();
        switch (record.body) {
            case Body.Account(AccountDefinition definition) -> {
                return !expect(record, send(record, new Command.Create(definition, List.of())), Reply.Created.class)
                        .replayed();
            }
            case Body.Answered(Refusal refusal) -> {
                reserve(record, record.contents);
                if (refusal != null) shard.refuse(Objects.requireNonNull(record.key), refusal);
            }
            case Body.Notification(Notice notice) -> {
                Reply reply = send(record, new Command.Deliver(Objects.requireNonNull(subject), notice, List.of()));
                if (reply instanceof Reply.Absent) throw record.bad("a notification must name a payment");
                // The ledger has listed a contradiction as an exception, as it would have done at the time.
                if (!(reply instanceof Reply.Contradicted)) expect(record, reply, Reply.Ok.class);
            }
            case Body.Request request -> {
                Operation operation = subject == null ? request.operation() : request.operation().about(subject);
                TransactionId made = execute(record, record.key != null ? record.key : ownKey(record.id.hash()),
                        fingerprintOf(request, subject), operation);
                record.made = made;
                if (request.awaits() != null) shard.awaits(made, request.awaits());
                if (operation instanceof Operation.Payment
                        || (operation instanceof Operation.Sale sale && sale.processor() == null))
                    expect(record, send(record, new Command.Deliver(made, SUCCEEDED, List.of())), Reply.Ok.class);
            }
        }
        if (record.entries != null)
            postDifference(record, record.entries,
                    shard.lastPosition() == before ? List.of() : shard.entriesAt(shard.lastPosition()));
        return false;
    }

    private Digest fingerprintOf(Body.Request request, @Nullable TransactionId subject) {
        return subject == null
                ? Objects.requireNonNull(request.fingerprint())
                : Fingerprints.of(sha256, request.operation().about(subject));
    }

    private void reserve(OldRecord record, Digest fingerprint) {
        Reply reply = shard
                .apply(new Command.ReserveKey(Objects.requireNonNull(record.key), fingerprint, record.shard, null));
        if (expect(record, reply, Reply.Reserved.class).time() != record.time) throw usedTwice(record);
    }

    /** Another shard reserves a key that is not this one's, at the same time. */
    private TransactionId execute(OldRecord record, KeyHash key, Digest fingerprint, Operation operation) {
        boolean reservations = slots.shardOf(key.slot()) == number;
        Reply reply = reservations ? shard.apply(new Command.ReserveKey(key, fingerprint, number, operation)) : null;
        if (reply instanceof Reply.Reserved reserved && reserved.time() != record.time) throw usedTwice(record);
        if (reply == null || reply instanceof Reply.Reserved)
            reply = send(record, new Command.Execute(key, record.time, operation, List.of(), List.of()));
        return switch (reply) {
            case Reply.Paid paid -> TransactionId.of(number, paid.position(), record.time, key.prefix());
            case Reply.Posted(Recorded recorded, boolean replayed) when !replayed -> recorded.id();
            case Reply.Posted _,Reply.Located _ -> throw usedTwice(record);
            case Reply.Refused(_, boolean replayed) when replayed -> throw usedTwice(record);
            default -> throw unexpected(record, reply);
        };
    }

    /** Applies a command, after opening the parts that it needs. */
    private Reply send(OldRecord record, Command command) {
        Reply reply = shard.apply(command);
        if (!(reply instanceof Reply.Unopened unopened)) return reply;
        for (String account : unopened.accounts().stream().distinct().toList()) {
            Evidence.Opening opening = openingOf(record, account);
            shard.apply(new Command.Open(opening));
            opened.add(opening);
        }
        return shard.apply(command);
    }

    /** No part retires during an import, so each is in its first era and epoch. */
    private Evidence.Opening openingOf(OldRecord record, String account) {
        AccountDefinition builtIn = Accounts.builtIn(account);
        if (builtIn != null) return new Evidence.Opening(account, number, builtIn.kind(), builtIn.currency(), 0, 1);
        for (OldRecord.Party party : record.parties) {
            if (party.account.equals(account) && party.kind != null)
                return new Evidence.Opening(account, number, party.kind, party.currency, 0, 1);
        }
        throw record.bad(Bodies.describe(new Refusal(Refusal.Reason.ACCOUNT_NOT_FOUND, account)));
    }

    /** Makes the balances those of the old ledger, whose formula for a refund or a dispute may be another. */
    private void postDifference(OldRecord record, List<OldRecord.Amount> old, List<Entry> posted) {
        Map<String, Leg> left = new TreeMap<>();
        for (OldRecord.Amount entry : old)
            left.put(entry.account(),
                    new Leg(entry.account(), openingOf(record, entry.account()).currency(), entry.amount()));
        for (Entry entry : posted) {
            left.merge(entry.account(), new Leg(entry.account(), entry.currency(), -entry.amount()),
                    (theirs, ours) -> new Leg(ours.account(), ours.currency(), theirs.amount() + ours.amount()));
        }
        left.values().removeIf(leg -> leg.amount() == 0);
        if (left.isEmpty()) return;
        for (Leg leg : left.values()) {
            if (Accounts.isInternal(leg.account()))
                throw record.bad("'entries' may not differ from this ledger's in " + leg.account() + ", and differ by "
                        + leg.amount());
        }
        Operation operation;
        try {
            operation = new Operation.Legs(List.copyOf(left.values()),
                    new Metadata(List.of(new Metadata.Label(DIFFERENCE_LABEL, record.id.text()))));
        } catch (IllegalArgumentException e) {
            throw record.bad("the difference between 'entries' and this ledger's cannot be posted: " + e.getMessage());
        }
        Digest hash = record.id.hash();
        execute(record, ownKey(new Digest(~hash.high(), hash.low())), Fingerprints.of(sha256, operation), operation);
    }

    /** The audit needs a key for every transaction. This one is on this shard, and no caller can send it. */
    private KeyHash ownKey(Digest hash) {
        int slot = firstSlot + KeyHash.untaggedSlot(hash) % (slots.endOfRange(firstSlot) - firstSlot);
        return new KeyHash(slot, new Digest(hash.high(), (hash.low() & -SlotMap.SLOTS) | slot));
    }

    private static <T extends Reply> T expect(OldRecord record, Reply reply, Class<T> kind) {
        if (!kind.isInstance(reply)) throw unexpected(record, reply);
        return kind.cast(reply);
    }

    private static BadLine unexpected(OldRecord record, Reply reply) {
        if (!(reply instanceof Reply.Refused(Refusal refusal, _)))
            return record.bad("the ledger cannot apply it, and replied " + reply);
        return refusal.reason() == Refusal.Reason.IDEMPOTENCY_KEY_REUSED
                ? usedTwice(record)
                : record.bad(Bodies.describe(refusal));
    }

    private static BadLine usedTwice(OldRecord record) {
        return record
                .bad("an earlier record has the same key, which is still kept. Leave the key out of the earlier one");
    }
}
