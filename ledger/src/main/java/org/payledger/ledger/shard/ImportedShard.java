package org.payledger.ledger.shard;

import java.security.MessageDigest;
import java.util.List;
import java.util.function.Consumer;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.Turnover;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.accounts.ImportedAccounts;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.Store;

/**
 * A shard that is built offline from another ledger's history, by the ordinary commands at their true times. It checks no funds,
 * so no node may use this class. The whole import is one log entry, whose clock the caller moves and whose stopwatch stands still.
 * One thread at a time may call it.
 */
public final class ImportedShard {
    public static final int CLUSTER_VERSION = RuleVersion.LATEST.number();
    private static final Stopwatch STILL = new Stopwatch(1, 0);

    public final ImportedAccounts accounts;
    private final PacedStore store;
    private final Shard shard;
    private final Components state;
    private final Commands commands;
    private final Encoder out = new Encoder(256);
    private final Decoder in = new Decoder(new byte[0]);
    /** Whether the journal may have records of the present time that an earlier process wrote. */
    private boolean resumesRun;

    /** @param overdrafts hears of each account whose part is stored overdrawn */
    public ImportedShard(int number, LedgerRules rules, SlotMap genesis, Store rows, Consumer<String> overdrafts) {
        store = new PacedStore(rows);
        shard = new Shard(number, rules, genesis, store);
        state = shard.state;
        state.postings.withholding.falseTime.noteImport();
        commands = new Commands(state);
        accounts = new ImportedAccounts(state.book, state.postings, overdrafts);
        resumesRun = shard.clock() > 0;
    }

    /** Says how far the clock is about to be moved. */
    public void foresee(long time) {
        store.foresee(time, Math.max(0, state.keys.horizon()), state.keyLifeMicros);
    }

    /** Moves the clock, no further than was foreseen, and forgets the keys that have then outlived their life. */
    public void moveTo(long time) {
        if (time == shard.clock()) return;
        leapTo(time);
        state.horizons.forgetBefore(time - state.keyLifeMicros);
    }

    /** The same over a time in which no caller could retry, and which therefore ages no key. */
    public void leapTo(long time) {
        if (time == shard.clock()) return;
        Checks.invariant(time > shard.clock(), "imported time never goes back", time);
        if (shard.clock() == 0) shard.begin(time, STILL);
        if (resumesRun) endResumedRun();
        Frames.start(out);
        shard.apply(Frames.finish(out, time - 1), false);
    }

    public Reply apply(Command command) {
        // No other replica waits for this entry, so each command gets a whole allowance.
        state.header.enter(RuleVersion.LATEST);
        Frames.COMMANDS.write(out, command);
        Reply reply = commands.applyNext(in.reset(out.array(), 0, out.size()));
        out.truncate(0);
        state.book.saveIfFull();
        return reply;
    }

    public long lastPosition() {
        return state.journal.lastPosition();
    }

    public List<Entry> entriesAt(long position) {
        return state.journal.read(position).entries();
    }

    /** Gives a key that has just been reserved for this shard the refusal that the other ledger gave. */
    public void refuse(KeyHash key, Refusal refusal) {
        state.keys.results.put(RowKeys.result(shard.clock(), key.digest()), new KeyResult.Refused(refusal, null));
    }

    /** Lets a processor's events find the payment that has just been made, although no notice has named its charge. */
    public void awaits(TransactionId payment, String charge) {
        state.journal.index.add(SearchBy.CHARGE, charge, shard.clock(), payment.position());
    }

    /** Does the janitor's work on the journal so far, and returns that journal's sums. */
    public Turnover tidy() {
        state.book.save();
        while (state.overdue.find() instanceof Reply.Overdue due)
            apply(new Command.FlagOverdue(due.positions(), due.upTo()));
        while (true) {
            var summed = (Reply.Summed) state.turnovers.sum(new Query.Summing(0, null));
            if (summed.worthKeeping()) apply(new Command.KeepTurnover(summed.turnover(), summed.charges()));
            if (summed.whole()) return summed.turnover();
        }
    }

    /** Writes all that it holds, so that an import can resume from the store. More records of the present time may follow. */
    public void save() {
        if (shard.clock() == 0) return;
        state.book.save();
        state.header.save();
        // The store frees memory only when it is told the time.
        foresee(shard.clock());
    }

    /** Ends the entry, after which a node may open the store. The clock must have moved since it was resumed. */
    public void end() {
        Checks.invariant(!resumesRun, "an import ends at a time of its own", shard.clock());
        shard.end();
    }

    /** The chain takes all the records of one time in one hash, whose state a checkpoint cannot keep. */
    private void endResumedRun() {
        resumesRun = false;
        long before = state.journal.lastUpTo(shard.clock() - 1);
        if (before == lastPosition()) return;
        MessageDigest run = Hashes.sha256();
        run.update(state.header.chain);
        for (long position = before + 1; position <= lastPosition(); position++)
            run.update(state.store.read(position));
        state.journal.endRun();
        state.header.chain = run.digest();
    }
}
