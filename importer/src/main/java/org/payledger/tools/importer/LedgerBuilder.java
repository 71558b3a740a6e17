package org.payledger.tools.importer;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;
import org.payledger.server.api.Times;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.http.Json;

/** The whole ledger that is being built. After any failure it holds part of a file, and must be closed. */
final class LedgerBuilder implements AutoCloseable {
    /** Summing the journal starts up to some thousand records back, which would be most of the work of a small batch. */
    private static final int RECORDS_PER_TIDYING = 4096;

    private final Shards shards;
    private final Balances balances;
    private final Ids ids;
    private Tally tally;
    private long untidyRecords;

    LedgerBuilder(Shards shards, Ids ids, Tally tally) {
        this.shards = shards;
        this.ids = ids;
        this.tally = tally;
        balances = new Balances(shards);
    }

    Tally tally() {
        return tally;
    }

    /** @param newIds gets a line for each transaction */
    void apply(Batch batch, OutputStream newIds) throws IOException {
        if (!batch.records.isEmpty()) {
            shards.each(builder -> builder.lookUp(batch));
            List<OldRecord> fresh = batch.records.stream().filter(record -> !record.isRepeat).toList();
            if (!fresh.isEmpty()) apply(fresh, batch, newIds);
        }
        if (!batch.balances.isEmpty()) tally = balances.check(batch.balances, tally);
        if (batch.end != null && batch.end.records() != tally.records()) {
            throw new BadLine(batch.end.line(),
                    "'end' gives " + batch.end.records() + " records, but the files so far have "
                            + tally.records() + ", without repeats");
        }
    }

    void checkpoint(int file) throws IOException {
        untidyRecords = 0;
        shards.each(builder -> builder.shard.tidy());
        shards.checkpoint(file);
    }

    /** Why the balances are not known to be the old ledger's, if they are not. It changes nothing. */
    Optional<String> lackingChecks() {
        Exact gross = shards.map(builder -> builder.shard.tidy()).stream().flatMap(turnover -> turnover.rows().stream())
                .filter(row -> Balances.needsCheck(row.kind())).map(row -> row.debits().add(row.credits()))
                .reduce(Exact.ZERO, Exact::add);
        if (gross.equals(tally.checkedGross()) && tally.accounts() == tally.checkedAccounts()) return Optional.empty();
        List<String> some = balances.someUnchecked();
        Checks.invariant(!some.isEmpty(), "the journals' sums are those of the accounts", tally);
        return Optional
                .of("every account needs a 'balance' after its last entry. These, and perhaps others, have none: "
                        + String.join(", ", some));
    }

    /**
     * Settles every account, and writes the states that nodes can start from. Returns their time, which is that of the cut-over, or
     * just after the last record if that is later. It must be closed afterwards.
     */
    long finish(KeyTable apiKeys, long cutOverMicros, Path directory) throws IOException {
        long time = Math.max(tally.timeMicros() + 1, cutOverMicros);
        shards.each(builder -> {
            builder.shard.foresee(time);
            builder.shard.moveTo(tally.timeMicros() + 1);
            builder.shard.leapTo(time);
        });
        balances.settle();
        if (!apiKeys.created().isEmpty()) {
            List<Act> acts = apiKeys.created().stream().map(key -> new Act(null, "api_key.create", key.id())).toList();
            Reply set = shards.all().getFirst().shard
                    .apply(new Command.SetRegister(KeyTable.REGISTER, 0, apiKeys.encode(), acts));
            Checks.invariant(set instanceof Reply.Value, "an imported ledger has had no API keys", set);
        }
        shards.each(builder -> builder.shard.end());
        shards.export(directory);
        return time;
    }

    @Override
    public void close() {
        shards.close();
    }

    private void apply(List<OldRecord> records, Batch batch, OutputStream newIds) throws IOException {
        long time = tally.timeMicros();
        for (OldRecord record : records) {
            if (record.time < time) {
                throw record.bad("'time' is " + Times.format(record.time) + ", which is before the previous record's, "
                        + Times.format(time) + ". Give a late record the latest time");
            }
            time = record.time;
        }
        long created = shards.map(builder -> builder.apply(records, batch.builtIns)).stream().mapToLong(Long::longValue)
                .sum();
        tally = tally.withRecords(records.size(), time, created);
        untidyRecords += records.size();
        boolean tidies = untidyRecords >= RECORDS_PER_TIDYING;
        if (tidies) untidyRecords = 0;
        int count = shards.all().size();
        List<Encoder> lines = shards.map(builder -> {
            builder.remember(records, shards.all());
            if (tidies) builder.shard.tidy();
            shards.rest(builder);
            return idsOf(records.subList(records.size() * builder.number / count,
                    records.size() * (builder.number + 1) / count));
        });
        for (Encoder some : lines)
            newIds.write(some.array(), 0, some.size());
    }

    private Encoder idsOf(List<OldRecord> records) {
        var lines = new Encoder(256);
        for (OldRecord record : records) {
            if (record.made == null || !(record.body instanceof OldRecord.Body.Request request)) continue;
            String id = ids.format(switch (request.operation()) {
                case Operation.Payment _,Operation.Sale _ -> Ids.PAYMENT;
                case Operation.Transfer _ -> Ids.TRANSFER;
                default -> Ids.OTHER;
            }, record.made);
            byte[] line = Json
                    .bytes(json -> json.startObject().field("old", record.id.text()).field("new", id).endObject());
            lines.writeRaw(line, 0, line.length);
            lines.writeByte('\n');
        }
        return lines;
    }
}
