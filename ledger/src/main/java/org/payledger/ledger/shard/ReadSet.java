package org.payledger.ledger.shard;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Sequel;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.protocol.Aid;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.KeyedCommand;
import org.payledger.ledger.protocol.PaymentOrder;
import org.payledger.ledger.protocol.SuccessNotice;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * Names the rows and records that the common commands of a log entry will read, and tells which are not in
 * memory. It changes nothing, so a row that it misses costs only time.
 */
final class ReadSet {
    private static final Table[] TABLES = {Table.CLAIMS, Table.RESULTS, Table.ACCOUNTS, Table.SPANS, Table.STATES,
            Table.NOTICES};
    private static final Codec<KeyResult> RESULTS = Codec.of(KeyResult.class);
    private static final Codec<Sequel> SEQUELS = Codec.of(Sequel.class);

    /**
     * What a worker must read before an entry can be applied without waiting.
     *
     * @param commands those whose reads could not all be named from memory
     */
    record Missing(List<Row> rows, List<Command> commands) {}

    record Row(Table table, byte[] key) {}

    private final StoreReader store;
    private final Predicate<SuccessNotice> pending;
    private final boolean mayWait;
    private final SuccessNotice success = new SuccessNotice();
    private final Keys[] keys = new Keys[Table.values().length];
    private final Slice found = new Slice();
    private final Keys single = new Keys();
    private final KeyedCommand keyed = new KeyedCommand();
    private final MessageDigest sha256 = Hashes.sha256();
    private byte[] key = new byte[64];
    private String currency = "";
    private @Nullable Missing missing;
    /** Whether the way from one row to the next has led to the disk, since this was last cleared. */
    private boolean blocked;

    /** @param pending tells the notices that read nothing */
    ReadSet(StoreReader store, Predicate<SuccessNotice> pending) {
        this(store, pending, false);
    }

    /** @param mayWait whether it may read from disk, to follow one row to the next */
    private ReadSet(StoreReader store, Predicate<SuccessNotice> pending, boolean mayWait) {
        this.pending = pending;
        this.store = store;
        this.mayWait = mayWait;
        Arrays.setAll(keys, _ -> new Keys());
    }

    /**
     * Names what some frames read, in place of the last ones, and tells the store.
     *
     * @param parked whether any key has notices waiting for it
     * @return null if all of it is in memory
     */
    @Nullable
    Missing prefetch(List<Decoder> frames, Territory.Tenure tenure, boolean parked) {
        missing = null;
        currency = "";
        for (Table table : TABLES) {
            keys(table).clear();
        }
        for (Decoder in : frames) {
            Frames.open(in);
            while (in.hasMore()) {
                if (keyed.read(in)) {
                    add(keyed, tenure, parked);
                } else if (success.read(in)) {
                    if (!pending.test(success)) add(success.command());
                } else {
                    add(Frames.COMMANDS.read(in));
                }
            }
        }
        for (Table table : TABLES) {
            Keys named = keys(table);
            boolean warm = named.count() == 0 || store.prefetch(table, named);
            boolean leadsOn = table == Table.CLAIMS || table == Table.RESULTS;
            for (int i = 0; (leadsOn || !warm) && i < named.count(); i++) {
                if (named.isAbsent(i)) continue;
                blocked = named.isCold(i);
                if (leadsOn && !blocked) follow(table, copy(named, i), named.length(i));
                if (blocked) missing().rows.add(new Row(table, Arrays.copyOf(copy(named, i), named.length(i))));
            }
        }
        return missing;
    }

    /** Reads what is missing from a view. Returns the commands whose reads only applying them can tell. */
    static List<Command> fetch(Missing missing, StoreReader view) {
        ReadSet reads = new ReadSet(view, _ -> false, true);
        missing.rows.forEach(row -> reads.follow(row.table, row.key, row.key.length));
        List<Command> unforeseen = missing.commands.stream().filter(command -> !reads.foresee(command)).toList();
        for (Table table : TABLES) {
            Keys named = reads.keys(table);
            for (int i = 0; i < named.count(); i++) {
                reads.follow(table, reads.copy(named, i), named.length(i));
            }
        }
        return unforeseen;
    }

    /** Reads a row. An idempotency key that is known already leads on to its first answer. */
    private void follow(Table table, byte[] row, int length) {
        if (!store.find(table, row, length, found)) return;
        if (table == Table.CLAIMS) isWarm(positionOf(RowKeys.keyOf(Arrays.copyOf(row, length)), 0), mayWait);
        if (table == Table.RESULTS) isWarm(positionIn(Arrays.copyOf(row, length)), mayWait);
    }

    /** Copies a named key to the start of an array, which it returns. */
    private byte[] copy(Keys named, int index) {
        if (key.length < named.length(index)) key = new byte[named.length(index)];
        System.arraycopy(named.bytes(), named.offset(index), key, 0, named.length(index));
        return key;
    }

    private Missing missing() {
        if (missing == null) missing = new Missing(new ArrayList<>(), new ArrayList<>());
        return missing;
    }

    private void add(Command command) {
        blocked = false;
        if (!foresee(command) || blocked) missing().commands.add(command);
    }

    private void add(KeyedCommand command, Territory.Tenure tenure, boolean parked) {
        if (command.claims || tenure.mayHaveOwned(command.slot, command.claimTime)) {
            keys(Table.CLAIMS).add(RowKeys.key(key, command.slot, command.keyHigh, command.keyLow), 0,
                    RowKeys.KEY_BYTES);
        }
        if (!command.claims) {
            keys(Table.RESULTS).add(RowKeys.result(key, command.claimTime, command.keyHigh, command.keyLow), 0,
                    RowKeys.RESULT_BYTES);
        }
        if (parked) add(Table.NOTICES, ParkedNotices.queueKey(command.key()));
        add(command.aids);
        if (command.pays) {
            add(command.payment);
        } else if (command.other != null) {
            // No claim of this time can have lapsed or have a result, so a rehearsal gets as far as the order.
            add(new Command.Execute(command.key(), Long.MAX_VALUE, command.other, List.of(), command.aids));
        }
    }

    private void add(PaymentOrder payment) {
        addAccount(payment.bytes, payment.customerFrom, payment.customerLength);
        addAccount(payment.bytes, payment.merchantFrom, payment.merchantLength);
        if (payment.currency.equals(currency)) return;
        currency = payment.currency;
        addAccount(Accounts.fees(currency));
    }

    /** Like the other methods of this name, it returns whether it could name everything. */
    private boolean foresee(Order order) {
        switch (order) {
            case Order.Transfer transfer -> List.of(transfer.from(), transfer.to()).forEach(this::addAccount);
            case Order.Hold hold -> List.of(hold.customer(), hold.merchant()).forEach(this::addAccount);
            case Order.Legs legs -> legs.legs().forEach(leg -> addAccount(leg.account()));
            default -> {
                return order.subject() != null && foreseePosting(order.subject().position());
            }
        }
        return true;
    }

    private boolean foresee(Command command) {
        switch (command) {
            case Command.Execute execute -> {
                return foresee(execute.order());
            }
            case Command.Deliver deliver -> {
                add(deliver.aids());
                return foresee(deliver.payment().position(), Payments.onlyConfirms(deliver.notice()));
            }
            case Command.DeliverByKey deliver -> {
                KeyHash hash = KeyHash.of(sha256, deliver.key());
                add(deliver.aids());
                add(Table.NOTICES, ParkedNotices.queueKey(hash));
                return foresee(positionOf(hash, deliver.claimTime()), Payments.onlyConfirms(deliver.notice()));
            }
            case Command.Create create -> {
                addAccount(create.definition().id());
                addAccount(Accounts.funding(create.definition().currency()));
            }
            case Command.Join join -> addAccount(join.account());
            case Command.Invite invite -> addAccount(invite.account());
            case Command.Open open -> addAccount(open.opening().account());
            case Command.Gather gather -> addAccount(gather.account());
            case Command.Ask ask -> {
                addAccount(ask.need().account());
                addAccount(Accounts.owed(ask.need().account()));
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    /** For a notice about a payment. */
    private boolean foresee(long position, boolean onlyConfirms) {
        if (!onlyConfirms) return foreseePosting(position);
        if (isWarm(position, mayWait)) add(Table.STATES, RowKeys.position(position));
        return true;
    }

    /** For a command that may post to the accounts of an earlier transaction. */
    private boolean foreseePosting(long position) {
        if (!isWarm(position, false)) return true;
        byte[] record = store.read(position);
        if (record[0] == ShortRecords.SUCCESS) return true;
        Transaction earlier = Transaction.CODEC.decode(record);
        earlier.entries().forEach(entry -> addAccount(entry.account()));
        if (earlier.cause() instanceof Cause.Hold hold) {
            List.of(hold.customer(), hold.merchant(), Accounts.fees(hold.currency())).forEach(this::addAccount);
        } else if (earlier.cause() instanceof Cause.Payment) {
            addAccount(Accounts.disputes(earlier.entries().getFirst().currency()));
        }
        byte[] sequel = row(Table.STATES, RowKeys.position(position));
        return sequel == null || !(SEQUELS.decode(sequel) instanceof Sequel.Totalled totalled)
                || totalled.state().parts() == 0;
    }

    /** The position of a key's transaction, or 0 if it has none here, or if the way to it is not in memory. */
    private long positionOf(KeyHash hash, long knownClaimTime) {
        byte[] claim = row(Table.CLAIMS, RowKeys.key(hash));
        ClaimRow claimed = claim == null ? null : ClaimRow.CODEC.decode(claim);
        if (claimed != null && claimed.position() != 0
                && (knownClaimTime == 0 || claimed.positionFor(knownClaimTime) != 0))
            return claimed.position();
        long claimTime = claimed != null && knownClaimTime == 0 ? claimed.claim().time() : knownClaimTime;
        return claimTime == 0 ? 0 : positionIn(RowKeys.result(claimTime, hash.digest()));
    }

    private long positionIn(byte[] resultRow) {
        byte[] result = row(Table.RESULTS, resultRow);
        return result == null ? 0 : RESULTS.decode(result).position();
    }

    /** Whether the journal has a record that may be read now. With {@code read}, it is read. */
    private boolean isWarm(long position, boolean read) {
        if (position < 1 || position > store.lastPosition()) return false;
        if (!mayWait && !store.prefetchRecord(position)) {
            blocked = true;
            return false;
        }
        if (read) store.read(position);
        return true;
    }

    /** A row, or null if there is none or it may not be waited for. */
    private byte @Nullable [] row(Table table, byte[] row) {
        single.clear();
        single.add(row, 0, row.length);
        if (mayWait || store.prefetch(table, single)) return store.get(table, row);
        blocked = true;
        return null;
    }

    private void add(List<Aid> aids) {
        for (int i = 0; i < aids.size(); i++) {
            addAccount(aids.get(i).account());
        }
    }

    /** Adds an account with its span, which a payment needs only when it lacks rights. */
    private void addAccount(String id) {
        byte[] row = RowKeys.account(id);
        add(Table.ACCOUNTS, row);
        add(Table.SPANS, row);
    }

    private void addAccount(byte[] id, int from, int length) {
        if (key.length < RowKeys.SLOT_BYTES + length) key = new byte[RowKeys.SLOT_BYTES + length];
        RowKeys.account(key, SlotMap.slotOf(id, from, length), id, from, length);
        keys(Table.ACCOUNTS).add(key, 0, RowKeys.SLOT_BYTES + length);
    }

    private void add(Table table, byte[] row) {
        keys(table).add(row, 0, row.length);
    }

    private Keys keys(Table table) {
        return keys[table.ordinal()];
    }
}
