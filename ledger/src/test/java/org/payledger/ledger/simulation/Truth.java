package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.store.MemoryStore;

/** Every committed transaction in the order of real time, with the invariants that hold after each. */
final class Truth {
    /** A transaction, and what it did to balances and to what each account can spend. */
    record Step(Recorded recorded, Map<String, Long> posted, Map<String, Long> spendable) {}

    final List<Step> steps = new ArrayList<>();
    final Map<String, Long> limits = new HashMap<>();

    private final World world;
    private final long[] positions;
    private final Map<String, Long> balances = new HashMap<>();
    private final Map<TransactionId, Cause.Hold> openHolds = new HashMap<>();

    Truth(World world) {
        this.world = world;
        positions = new long[world.shards.size()];
        world.onCommit = this::catchUp;
    }

    /** A moment in real time, as the number of transactions before it. */
    int now() {
        return steps.size();
    }

    long balance(String account) {
        return balances.getOrDefault(account, 0L);
    }

    long held(String account) {
        return openHolds.values().stream().filter(hold -> hold.customer().equals(account)).mapToLong(Cause.Hold::amount)
                .sum();
    }

    /** The least that an account could spend at any moment from one until now. */
    long leastSpendable(String account, int since) {
        long spendable = limits.getOrDefault(account, 0L);
        long least = Long.MAX_VALUE;
        for (int i = 0; i < steps.size(); i++) {
            if (i >= since) least = Math.min(least, spendable);
            spendable += steps.get(i).spendable.getOrDefault(account, 0L);
        }
        return Math.min(least, spendable);
    }

    /**
     * Checks that the debits which callers asked for were affordable together: each can be given a moment between its
     * sending and its commit, such that the account, less its holds and debt, could pay it after those before it. Going
     * backwards and placing each as late as it can be finds such moments if there are any.
     *
     * @param sent for a transaction that a caller asked for, when it was first sent; otherwise -1
     */
    void checkAffordable(String account, ToIntFunction<Recorded> sent) {
        long spendable = limits.getOrDefault(account, 0L)
                + steps.stream().mapToLong(step -> step.spendable.getOrDefault(account, 0L)).sum();
        List<Step> unplaced = new ArrayList<>();
        for (int moment = steps.size() - 1; moment >= 0; moment--) {
            Step step = steps.get(moment);
            long change = step.spendable.getOrDefault(account, 0L);
            if (change < 0 && sent.applyAsInt(step.recorded) >= 0) {
                unplaced.add(step);
            } else {
                spendable -= change;
            }
            if (spendable >= 0) {
                spendable -= unplaced.stream().mapToLong(debit -> debit.spendable.getOrDefault(account, 0L)).sum();
                unplaced.clear();
            }
            for (Step debit : unplaced) {
                assertThat(sent.applyAsInt(debit.recorded)).as("%s could afford %s", account, debit.recorded)
                        .isLessThan(moment);
            }
        }
    }

    /** A read must hold everything from before it began, and may hold any of what ran beside it. */
    void checkRead(String account, int began, long balance) {
        long least = 0;
        long most = 0;
        for (int i = 0; i < steps.size(); i++) {
            long amount = steps.get(i).posted.getOrDefault(account, 0L);
            least += i < began ? amount : Math.min(0, amount);
            most += i < began ? amount : Math.max(0, amount);
        }
        assertThat(balance).as("read of %s", account).isBetween(least, most);
        checkNotOverdrawn(account, balance);
    }

    void checkNotOverdrawn(String account, long balance) {
        if (!account.startsWith("funding:") && !account.startsWith("owed:")
                && balance < -limits.getOrDefault(account, 0L)) {
            throw new AssertionError(account + " is overdrawn at " + balance);
        }
    }

    /** The account's transactions up to a ledger time, in the order of a statement. */
    List<Recorded> entries(String account, long asOf) {
        return steps.stream().filter(step -> step.posted.getOrDefault(account, 0L) != 0 && step.recorded.time() <= asOf)
                .map(Step::recorded).sorted(Comparator.comparingLong(Recorded::time).thenComparingInt(Recorded::shard)
                        .thenComparingLong(Recorded::position))
                .toList();
    }

    Map<String, Long> balancesAt(long asOf) {
        Map<String, Long> sums = new TreeMap<>();
        steps.stream().filter(step -> step.recorded.time() <= asOf)
                .forEach(step -> step.posted.forEach((account, amount) -> sums.merge(account, amount, Long::sum)));
        sums.values().removeIf(sum -> sum == 0);
        return sums;
    }

    private void catchUp() {
        for (int shard = 0; shard < positions.length; shard++) {
            MemoryStore store = world.shards.get(shard).store;
            while (positions[shard] < store.lastPosition()) {
                long position = ++positions[shard];
                add(new Recorded(shard, position, ShortRecords.read(store::read, position)));
            }
        }
    }

    private void add(Recorded recorded) {
        Map<String, Long> posted = new TreeMap<>();
        Map<String, Long> spendable = new TreeMap<>();
        long net = 0;
        for (Entry entry : recorded.entries()) {
            net += entry.amount();
            posted.put(entry.account(), entry.amount());
            spendable.merge(entry.account().replace("owed:", ""), entry.amount(), Long::sum);
            checkNotOverdrawn(entry.account(), balances.merge(entry.account(), entry.amount(), Long::sum));
        }
        if (net != 0) throw new AssertionError("unbalanced: " + recorded);
        Cause.Earlier ended = switch (recorded.cause()) {
            case Cause.Payment payment -> payment.hold();
            case Cause.HoldEnd end -> end.hold();
            default -> null;
        };
        if (ended != null) {
            Cause.Hold hold = Objects.requireNonNull(openHolds.remove(recorded.resolve(ended)), "a hold ends once");
            spendable.merge(hold.customer(), hold.amount(), Long::sum);
        } else if (recorded.cause() instanceof Cause.Hold hold) {
            openHolds.put(recorded.id(), hold);
            spendable.put(hold.customer(), -hold.amount());
        }
        posted.keySet().forEach(account -> checkNotOverdrawn(account, balance(account) - held(account)));
        steps.add(new Step(recorded, posted, spendable));
    }
}
