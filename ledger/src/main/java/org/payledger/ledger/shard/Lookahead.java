package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** Decodes commands a few at a time, and tells the store which rows the common ones will read. It changes nothing. */
final class Lookahead {
    private static final int COMMANDS = 32;

    private final Store store;
    private final Header header;
    private final AccountBook book;
    private final List<byte[]> claims = new ArrayList<>();
    private final List<byte[]> results = new ArrayList<>();
    private final List<byte[]> accounts = new ArrayList<>();
    private final List<byte[]> states = new ArrayList<>();

    Lookahead(Store store, Header header, AccountBook book) {
        this.book = book;
        this.header = header;
        this.store = store;
    }

    List<Command> next(Decoder frame) {
        List<Command> commands = new ArrayList<>(COMMANDS);
        while (frame.hasMore() && commands.size() < COMMANDS)
            commands.add(Frames.COMMANDS.read(frame));
        commands.forEach(this::note);
        prefetch(Table.CLAIMS, claims);
        prefetch(Table.RESULTS, results);
        prefetch(Table.ACCOUNTS, accounts);
        prefetch(Table.STATES, states);
        return commands;
    }

    private void note(Command command) {
        if (command instanceof Command.ClaimKey claim) {
            claims.add(RowKeys.key(claim.key()));
            if (claim.order() != null) results.add(RowKeys.result(header.clock, claim.key().digest()));
            note(claim.order());
        } else if (command instanceof Command.Execute execute) {
            results.add(RowKeys.result(execute.claimTime(), execute.key().digest()));
            note(execute.order());
        } else if (command instanceof Command.Deliver notify) {
            states.add(RowKeys.position(notify.payment().position()));
        }
    }

    private void note(@Nullable Order order) {
        if (order instanceof Order.Payment payment) {
            noteAccount(payment.customer());
            noteAccount(payment.merchant());
        }
    }

    private void noteAccount(String id) {
        byte[] key = book.expect(id);
        if (key != null) accounts.add(key);
    }

    private void prefetch(Table table, List<byte[]> keys) {
        if (keys.size() > 1) store.prefetch(table, keys);
        keys.clear();
    }
}
