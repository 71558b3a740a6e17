package org.payledger.tools.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.ledger.gateway.operations.KeyedRequests;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fingerprints;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.api.Bodies;
import org.payledger.server.api.Notification;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Problem;
import org.payledger.tools.importer.OldRecord.Amount;
import org.payledger.tools.importer.OldRecord.Body;

/** Reads one block of a file's lines, and does all the work on them that needs no state. */
final class LineParser {
    private static final List<String> KINDS = List.of("payment", "transfer", "notification", "account", "refund",
            "transaction",
            "reversal", "update", "answered");
    private static final Fields.Names FIELDS = new Fields.Names(Stream
            .concat(Stream.of("id", "time", "key", "awaits", "entries", "balance", "end"), KINDS.stream())
            .toArray(String[]::new));
    private static final Fields.Names BALANCE_FIELDS = new Fields.Names("account", "amount");
    private static final long EARLIEST_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH,
            Instant.parse("1972-01-01T00:00:00Z"));
    /** The old system's clock may be a little ahead, and its latest records only just written. */
    private static final long SKEW_MICROS = 5_000_000;
    /** The most that the API's parser reads. */
    private static final long LARGEST_NUMBER = 999_999_999_999_999_999L;
    private static final Codec<AccountDefinition> DEFINITIONS = Codec.of(AccountDefinition.class);
    private static final Codec<Notice> NOTICES = Codec.of(Notice.class);
    private static final Codec<Operation> OPERATIONS = Codec.of(Operation.class);

    private final SlotMap slots;
    private final Ids ids;
    private final long nowMicros;
    private final MessageDigest sha256 = Hashes.sha256();
    private final Encoder contents = new Encoder(256);
    private final List<Batch> batches = new ArrayList<>();

    /** @param nowMicros a time after the block was read */
    LineParser(SlotMap slots, Ids ids, long nowMicros) {
        this.slots = slots;
        this.ids = ids;
        this.nowMicros = nowMicros;
    }

    List<Batch> parse(byte[] block, long firstLine) {
        long line = firstLine;
        for (int from = 0, to; from < block.length; from = to + 1, line++) {
            boolean isBlank = true;
            for (to = from; to < block.length && block[to] != '\n'; to++)
                isBlank &= block[to] == ' ' || block[to] == '\r' || block[to] == '\t';
            if (isBlank) continue;
            if (to - from > Export.LONGEST_LINE_BYTES) throw Export.tooLong(line);
            try {
                add(line, Fields.parse(Arrays.copyOfRange(block, from, to)));
            } catch (Problem e) {
                throw new BadLine(line, String.valueOf(e.getMessage()).replaceFirst("^the body ", "the line "));
            }
        }
        return batches;
    }

    private void add(long line, Fields fields) {
        if (fields.has("hold"))
            throw Problem.invalid("holds are not imported: export its key as 'answered', and place an open one again");
        fields.only(FIELDS);
        boolean isCheck = fields.has("balance") || fields.has("end");
        Batch last = batches.isEmpty() ? null : batches.getLast();
        if (last == null || last.end != null || (!isCheck && !last.balances.isEmpty())) batches.add(new Batch());
        Batch batch = batches.getLast();
        if (!isCheck) {
            batch.records.add(record(line, fields, batch));
        } else if (fields.names().size() > 1) {
            throw Problem.invalid("a line with 'balance' or 'end' may have no other field");
        } else if (fields.has("end")) {
            batch.end = new Batch.End(line,
                    fields.object("end").within("end").only("records").integer("records", 0, LARGEST_NUMBER));
        } else {
            Fields balance = fields.object("balance").within("balance").only(BALANCE_FIELDS);
            batch.balances.add(new Batch.Balance(line, accountId(balance.string("account"), "balance"),
                    balance.integer("amount", -LARGEST_NUMBER, LARGEST_NUMBER)));
        }
    }

    private OldRecord record(long line, Fields fields, Batch batch) {
        String kind = kindOf(fields);
        OldRecord.Id id = idOf(Bodies.id(fields, "id"));
        long time = Bodies.time(fields, "time");
        if (time < EARLIEST_MICROS) throw fields.invalid("time", "is before 1972");
        if (time > nowMicros + SKEW_MICROS)
            throw new BadLine(line, "'time' is in the future, by this machine's clock", time - SKEW_MICROS);
        allow(fields, "key", !kind.equals("account") && !kind.equals("notification"),
                "a request that has an idempotency key");
        allow(fields, "entries", kind.equals("refund") || kind.equals("notification"), "a refund or a notification");
        Fields given = fields.object(kind).within(kind);
        allow(fields, "awaits", kind.equals("payment") && given.has("processor"), "a payment that has a processor");
        String key = fields.has("key") || kind.equals("answered") ? Bodies.key(fields, "key") : null;
        List<Amount> entries = fields.has("entries") ? entries(fields.object("entries").within("entries")) : null;

        contents.writeString(kind);
        contents.writeString(Objects.requireNonNullElse(key, ""));
        Body body = body(kind, fields, given);
        String subject = switch (kind) {
            case "refund", "notification" -> given.string("payment");
            case "reversal" -> given.string("transaction");
            default -> null;
        };
        contents.writeString(Objects.requireNonNullElse(subject, ""));
        contents.writeString(String.valueOf(entries));
        contents.writeString(id.text());

        var record = new OldRecord(line, id, time, body, Digest.of(sha256, contents.take()));
        record.key = key == null ? null : KeyHash.of(sha256, key);
        record.subject = subject == null ? null : idOf(subject);
        record.entries = entries;
        place(record, batch);
        return record;
    }

    private Body body(String kind, Fields fields, Fields given) {
        return switch (kind) {
            case "account" -> account(given);
            case "notification" -> notification(given);
            case "answered" -> answered(given.only("code"));
            default ->
                request(Bodies.operation(kind, given, ids), fields.has("awaits") ? Bodies.id(fields, "awaits") : null);
        };
    }

    private Body account(Fields given) {
        AccountDefinition definition = Bodies.account(given);
        DEFINITIONS.write(contents, definition);
        return new Body.Account(definition);
    }

    private Body notification(Fields given) {
        Notification notification = Bodies.notification(given);
        if (notification.byKey())
            throw given.invalid("payment_key", "is not imported: give the payment's old id as 'payment'");
        NOTICES.write(contents, notification.notice());
        return new Body.Notification(notification.notice());
    }

    private Body answered(Fields given) {
        contents.writeString(given.has("code") ? given.string("code") : "");
        return new Body.Answered(given.has("code") ? Bodies.refusal(given, "code") : null);
    }

    private Body request(Operation operation, @Nullable String awaits) {
        if (operation instanceof Operation.Transfer transfer && transfer.ifShort() == IfShort.MOVE_LESS)
            throw Problem.invalid("'transfer.up_to' is not imported: give the amount that was moved");
        byte[] encoded = OPERATIONS.encode(operation);
        contents.writeBytes(encoded);
        contents.writeString(Objects.requireNonNullElse(awaits, ""));
        return new Body.Request(operation,
                operation.subject() == null ? Fingerprints.of(sha256, operation, encoded) : null,
                awaits);
    }

    /** Chooses the shard as a gateway would, and notes the accounts that it may have to open. */
    private void place(OldRecord record, Batch batch) {
        List<String> named = record.entries == null ? List.of() : record.entries.stream().map(Amount::account).toList();
        switch (record.body) {
            case Body.Account(AccountDefinition definition) -> {
                record.shard = homeOf(definition.id());
                if (definition.openingBalance() > 0) batch.builtIns.add(Accounts.funding(definition.currency()));
            }
            case Body.Request(Operation operation, _, _) when record.subject == null -> {
                String payer = KeyedRequests.payerOf(operation);
                record.shard = payer != null
                        ? homeOf(payer)
                        : slots.shardOf(
                                record.key != null ? record.key.slot() : KeyHash.untaggedSlot(record.id.hash()));
                named = operation.accounts();
                if (operation instanceof Operation.Payment payment) addBuiltIns(batch, payment.currency(), null);
                if (operation instanceof Operation.Sale sale) addBuiltIns(batch, sale.currency(), sale.processor());
            }
            case Body.Answered _ -> record.shard = slots.shardOf(Objects.requireNonNull(record.key).slot());
            case Body.Request _,Body.Notification _ -> {
            }
        }
        if (named.isEmpty()) return;
        record.parties = new ArrayList<>(named.size());
        for (String account : named) {
            if (Accounts.builtIn(account) != null) batch.builtIns.add(account);
            else if (homeOf(account) != record.shard) record.parties.add(new OldRecord.Party(account, homeOf(account)));
        }
    }

    /** A later dispute does not tell its currency. */
    private static void addBuiltIns(Batch batch, String currency, @Nullable String processor) {
        batch.builtIns.add(Accounts.fees(currency));
        batch.builtIns.add(Accounts.disputes(currency));
        if (processor != null) batch.builtIns.add(Accounts.processor(processor, currency));
    }

    private static String kindOf(Fields fields) {
        String found = null;
        for (String kind : KINDS) {
            if (!fields.has(kind)) continue;
            if (found != null) throw fields.invalid(kind, "may not be given with '" + found + "'");
            found = kind;
        }
        if (found == null)
            throw Problem.invalid("the line needs one of " + String.join(", ", KINDS) + ", balance or end");
        return found;
    }

    private static void allow(Fields fields, String name, boolean allowed, String where) {
        if (!allowed && fields.has(name)) throw fields.invalid(name, "is only for " + where);
    }

    private static List<Amount> entries(Fields given) {
        List<String> names = given.names();
        if (names.size() > Operation.Legs.MAX)
            throw Problem.invalid("'entries' may name at most " + Operation.Legs.MAX + " accounts");
        Set<String> seen = new HashSet<>();
        List<Amount> entries = new ArrayList<>();
        for (String name : names) {
            if (!seen.add(name)) throw given.invalid(name, "is repeated");
            entries.add(
                    new Amount(accountId(name, "entries"), given.integer(name, -Checks.MAX_AMOUNT, Checks.MAX_AMOUNT)));
        }
        long sum = entries.stream().mapToLong(Amount::amount).sum();
        if (sum != 0) throw Problem.invalid("'entries' must sum to zero, and sum to " + sum);
        entries.sort(Comparator.comparing(Amount::account));
        return entries;
    }

    private static String accountId(String id, String field) {
        if (Accounts.isOwed(id))
            throw Problem.invalid("'" + field + "' may not name an owed: account. Export a debt as a negative balance");
        if (!Bodies.isAccount(id))
            throw Problem.invalid("'" + field + "' names " + Problem.quote(id) + ", which is no account's id");
        return id;
    }

    private int homeOf(String account) {
        return slots.shardOf(SlotMap.slotOf(account));
    }

    /** No key has a line break, so no caller can send one that has this hash. */
    private OldRecord.Id idOf(String text) {
        sha256.update((byte) '\n');
        return new OldRecord.Id(text, Digest.of(sha256, text.getBytes(UTF_8)));
    }
}
