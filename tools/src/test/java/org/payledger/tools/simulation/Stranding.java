package org.payledger.tools.simulation;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.api.Times;
import org.payledger.server.host.ShardHost;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;

/**
 * The one wait without end that the manual lists. Shards were given force requests together, one obeyed, and another got its lost nodes back
 * instead, out of the first's reach. The forced shard then refuses until a restore, so the books cannot be read through the API. The answers are
 * judged, and the journals and balances in the leaders' stores.
 */
record Stranding(Cluster cluster, Traffic traffic) {
    /**
     * Whether every shard has a leader, only forced ones are unmended, and the ledger lists as stranded some of those whose force requests
     * have parted in that way, and nothing else.
     */
    boolean isListed() {
        Set<Integer> unmended = unmended();
        if (leaders().map(ShardHost::number).distinct().count() < cluster.map().placements().size()
                || !cluster.lineages.forcedShards().containsAll(unmended))
            return false;
        List<String> mayBeListed = cluster.lineages.parted().stream().filter(unmended::contains)
                .map(shard -> "the slots of shard " + shard).toList();
        List<String> listed = listedIn(cluster).stream().map(Case::subject).toList();
        return !listed.isEmpty() && mayBeListed.containsAll(listed);
    }

    /**
     * The earliest time that the exceptions say to restore. It must give up nothing that every forced copy still had.
     *
     * @param truth that of the cluster in which the quorums were forced
     */
    OptionalLong timeToRestore(Lineages truth) {
        OptionalLong named = listedIn(cluster).stream()
                .map(each -> each.detailWith(Times::format).replaceFirst(".* as of (\\S+) .*", "$1"))
                .mapToLong(time -> ArchiveScript.micros(Instant.parse(time))).min();
        named.ifPresent(time -> Aftermath.require(time >= truth.wholeUntilMicros() - 1,
                "the time to restore, " + time + ", is no earlier than the loss at " + truth.wholeUntilMicros()));
        return named;
    }

    /** A caller may have closed some. */
    private static List<Case> listedIn(Cluster cluster) {
        List<List<Case>> lists = new ArrayList<>();
        for (boolean isOpen : List.of(true, false)) {
            cluster.running().getFirst().enter(cluster.scheduler.random(), gateway -> gateway.cases(isOpen, null, 1000)
                    .thenAccept(page -> lists.add(page.data().stream().map(Case.Listed::raised)
                            .filter(each -> each.kind() == Case.Kind.STRANDED_SLOTS).toList())));
        }
        return cluster.await(() -> lists.size() == 2, Duration.ofSeconds(10))
                ? lists.stream().flatMap(List::stream).toList()
                : List.of();
    }

    /** Sends every keyed request once more. A key may succeed anew only if a loss can have taken its earlier success. */
    void check() {
        cluster.diary.reached.add(Rare.STRANDED);
        Set<Integer> unmended = unmended();
        keyed().stream().map(Exchange::operation).distinct()
                .forEach(request -> traffic.callers.once(cluster.running().getFirst().id, request));
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        Aftermath.require(!Collections.disjoint(unmended(), unmended), "a stranded shard goes on refusing");
        timeToRestore(cluster.lineages);
        checkBooks(keyed(), cluster.lineages);
        checkAnswers();
    }

    /**
     * Each balance must be its journal's, no key may have paid twice, and each success must be there that no loss can have taken.
     *
     * @param truth that of the cluster which gave those answers
     */
    void checkBooks(List<Exchange> answered, Lineages truth) {
        List<Recorded> journals = journals();
        checkNothingElseIsLost(journals, answered, truth);
        if (!cluster.plan.shortKeys()) checkNoKeyPaidTwice(journals);
    }

    /** It needs no node to run. */
    void checkAnswers() {
        if (cluster.plan.shortKeys()) return;
        Map<String, Exchange> firstOfKey = new HashMap<>();
        for (Exchange success : keyed().stream().filter(exchange -> exchange.reply().succeeded()).toList()) {
            Exchange first = firstOfKey.computeIfAbsent(((Operation.Keyed) success.operation()).key(), _ -> success);
            if (Resending.idOf(first.reply()).equals(Resending.idOf(success.reply()))) continue;
            Aftermath.require(cluster.lineages.mayHaveLost(Resending.shardOf(first.reply()), first.window()),
                    first + " is replayed, not answered by " + success);
            firstOfKey.put(((Operation.Keyed) success.operation()).key(), success);
        }
    }

    private void checkNothingElseIsLost(List<Recorded> journals, List<Exchange> answered, Lineages truth) {
        var ids = new Ids(cluster.map().rules());
        Set<String> present = journals.stream().filter(row -> !(row.cause() instanceof Cause.Seal)).map(ids::format)
                .collect(Collectors.toSet());
        for (Exchange exchange : answered) {
            Aftermath.require(!exchange.reply().succeeded() || present.contains(Resending.idOf(exchange.reply()))
                    || truth.mayHaveLost(Resending.shardOf(exchange.reply()), exchange.window()),
                    exchange + " survives");
        }
    }

    /** An unmended shard may hold a key's second transaction, since that is one reason why it refuses. It may not hold both. */
    private void checkNoKeyPaidTwice(List<Recorded> journals) {
        record Use(long keyPrefix, @Nullable Integer unmendedShard) {}
        Set<Integer> unmended = unmended();
        Map<Use, Recorded> uses = new HashMap<>();
        for (Recorded row : journals) {
            long prefix = row.transaction().keyPrefix();
            if (prefix == KeyHash.NO_PREFIX) continue;
            Recorded first = uses.put(new Use(prefix, unmended.contains(row.shard()) ? row.shard() : null), row);
            Aftermath.require(first == null, first + " is its key's only transaction, with no " + row);
        }
    }

    /** It compares each with its shard's balances as of the same entry. */
    private List<Recorded> journals() {
        Map<Integer, Map<String, Long>> balances = new TreeMap<>();
        Map<Integer, List<Recorded>> journals = new TreeMap<>();
        leaders().forEach(host -> host.locally((_, store) -> {
            var whole = new HotReader(store);
            whole.supply(position -> Eras.read(cluster, whole.catalogue.volumeOf(position), position));
            journals.put(host.number(), LongStream.rangeClosed(1, store.lastPosition())
                    .mapToObj(
                            position -> new Recorded(host.number(), position, ShortRecords.read(whole::read, position)))
                    .toList());
            balances.put(host.number(), balancesIn(store));
            return true;
        }));
        cluster.demand("every shard's journal", () -> journals.size() == cluster.map().placements().size());
        balances.forEach((shard, stored) -> checkBalances(shard, stored, Objects.requireNonNull(journals.get(shard))));
        return journals.values().stream().flatMap(List::stream).toList();
    }

    /** Those of a shard's own parts of the accounts, unless they are zero. */
    private static Map<String, Long> balancesIn(StoreReader store) {
        Map<String, Long> balances = new TreeMap<>();
        store.scan(Table.ACCOUNTS, new byte[0], (key, value) -> {
            Sums sums = Codec.of(AccountRow.class).decode(value).sums();
            balances.put(RowKeys.accountOf(key), sums.credits().subtract(sums.debits()).longValueExact());
            return true;
        });
        balances.values().removeIf(balance -> balance == 0);
        return balances;
    }

    private static void checkBalances(int shard, Map<String, Long> stored, List<Recorded> journal) {
        Map<String, Long> posted = new TreeMap<>();
        for (Recorded row : journal) {
            Map<String, Long> byCurrency = new TreeMap<>();
            for (Entry entry : row.transaction().entries()) {
                posted.merge(entry.account(), entry.amount(), Long::sum);
                byCurrency.merge(entry.currency(), entry.amount(), Long::sum);
            }
            Aftermath.require(byCurrency.values().stream().allMatch(sum -> sum == 0), row + " sums to zero");
        }
        posted.values().removeIf(balance -> balance == 0);
        Aftermath.require(stored.equals(posted), "shard " + shard + "'s " + stored + " are its journal's " + posted);
    }

    private Set<Integer> unmended() {
        return leaders().filter(ShardHost::isUnsound).map(ShardHost::number).collect(Collectors.toSet());
    }

    private Stream<ShardHost> leaders() {
        return cluster.running().stream().flatMap(node -> node.hosts().stream()).filter(ShardHost::leads);
    }

    /** In the order of their answers. */
    private List<Exchange> keyed() {
        return traffic.history(List.of()).exchanges().stream()
                .filter(exchange -> exchange.operation() instanceof Operation.Keyed).toList();
    }
}
