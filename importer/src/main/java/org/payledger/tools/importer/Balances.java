package org.payledger.tools.importer;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.accounts.ImportedAccounts.Part;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.server.api.Bodies;

/**
 * The work that needs all of an account's parts: checking its balance, and settling its rights. An account is settled whenever it is
 * checked, so that few are left for the cut-over.
 */
final class Balances {
    private static final int MOST_NAMED = 5;

    /** An account as all its shards have it. Each writes only its own part. */
    private static final class Whole {
        final String id;
        final @Nullable Part home;
        final List<Integer> others;
        final Part[] parts;

        Whole(String id, ShardBuilder builder) {
            this.id = id;
            home = builder.shard.accounts.part(id);
            others = home == null ? List.of() : home.others();
            parts = new Part[others.size()];
        }

        Exact sum(Function<Sums, Exact> figure) {
            Exact sum = home == null ? Exact.ZERO : figure.apply(home.sums());
            for (Part part : parts)
                sum = sum.add(figure.apply(part.sums()));
            return sum;
        }

        Exact gross() {
            return sum(sums -> sums.credits().add(sums.debits()));
        }

        boolean hasOverdrawnPart() {
            boolean found = home != null && home.isOverdrawn();
            for (Part part : parts)
                found |= part.isOverdrawn();
            return found;
        }
    }

    /** @param split those that have parts on other shards */
    private record Homes(Map<String, Whole> accounts, List<Whole> split) {}

    private final Shards shards;

    Balances(Shards shards) {
        this.shards = shards;
    }

    /** The old ledger need not have the accounts that stand for the world outside. Debts begin only when the import ends. */
    static boolean needsCheck(AccountKind kind) {
        return kind != AccountKind.FUNDING && kind != AccountKind.PROCESSOR && kind != AccountKind.OWED;
    }

    Tally check(List<Batch.Balance> stated, Tally before) {
        List<Homes> homes = read(stated.stream().map(Batch.Balance::account).toList());
        List<Tally> checked = shards.map(builder -> {
            Map<String, Whole> accounts = homes.get(builder.number).accounts;
            for (Batch.Balance balance : stated) {
                Whole account = accounts.get(balance.account());
                if (account != null) compare(account, balance);
            }
            Tally counted = noteChecks(builder, accounts.values());
            bringRightsHome(builder, homes);
            shards.rest(builder);
            return counted;
        });
        Tally after = before;
        for (Tally each : checked)
            after = after.withChecks(each.checkedAccounts(), each.checkedGross());
        return after;
    }

    /** Leaves no part overdrawn. Each account that lacks anything borrows it, at the shards' present time. */
    void settle() {
        for (ShardBuilder lister : shards.all()) {
            for (List<String> page = lister.index.overdrawnAfter(""); !page.isEmpty(); page = lister.index
                    .overdrawnAfter(page.getLast())) {
                List<Homes> homes = read(page);
                shards.each(builder -> {
                    bringRightsHome(builder, homes);
                    for (Whole account : homes.get(builder.number).accounts.values()) {
                        if (account.hasOverdrawnPart()) builder.shard.accounts.borrow(account.id);
                    }
                    shards.rest(builder);
                });
                for (Homes settled : read(page)) {
                    settled.accounts.values().forEach(
                            account -> Checks.invariant(!account.hasOverdrawnPart(), "no overdraft", account.id));
                }
            }
        }
    }

    /** A few of the accounts that have not been checked since their last entries. It may have to read them all. */
    List<String> someUnchecked() {
        byte[][] cursors = new byte[shards.all().size()][0];
        boolean[] ended = new boolean[cursors.length];
        while (true) {
            List<String> ids = shards.map(builder -> {
                if (ended[builder.number]) return List.<String>of();
                Rows.Page<String> page = builder.shard.accounts.page(cursors[builder.number]);
                cursors[builder.number] = page.next();
                ended[builder.number] = page.isLast();
                return page.map(Rows.Row::value);
            }).stream().flatMap(List::stream).toList();
            List<Homes> homes = read(ids);
            List<String> unchecked = shards.map(builder -> homes.get(builder.number).accounts.values().stream()
                    .filter(account -> isUnchecked(builder, account)).map(account -> account.id).toList())
                    .stream().flatMap(List::stream).sorted().limit(MOST_NAMED).toList();
            if (ids.isEmpty() || !unchecked.isEmpty()) return unchecked;
        }
    }

    /** By home. */
    private List<Homes> read(List<String> ids) {
        int[] homeOf = ids.stream().mapToInt(id -> shards.slots.shardOf(SlotMap.slotOf(id))).toArray();
        List<Homes> homes = shards.map(builder -> {
            Map<String, Whole> accounts = new LinkedHashMap<>();
            for (int i = 0; i < homeOf.length; i++) {
                if (homeOf[i] == builder.number) accounts.computeIfAbsent(ids.get(i), id -> new Whole(id, builder));
            }
            return new Homes(accounts, accounts.values().stream().filter(account -> account.parts.length > 0).toList());
        });
        shards.each(builder -> homes.forEach(home -> home.split.forEach(account -> {
            int at = account.others.indexOf(builder.number);
            if (at >= 0) account.parts[at] = Objects.requireNonNull(builder.shard.accounts.part(account.id));
        })));
        return homes;
    }

    private static void compare(Whole account, Batch.Balance stated) {
        if (account.home == null && Accounts.builtIn(account.id) == null)
            throw new BadLine(stated.line(),
                    Bodies.describe(new Refusal(Refusal.Reason.ACCOUNT_NOT_FOUND, account.id)));
        Exact balance = account.sum(Sums::balance);
        if (!balance.equals(Exact.valueOf(stated.amount()))) {
            throw new BadLine(stated.line(),
                    "the balance of " + account.id + " is given as " + stated.amount()
                            + ", but the records so far make it " + balance);
        }
    }

    private static Tally noteChecks(ShardBuilder builder, Collection<Whole> accounts) {
        Tally counted = Tally.NONE;
        for (Whole account : accounts) {
            if (account.home == null || !needsCheck(account.home.kind())) continue;
            Exact last = builder.index.checkedGross(account.id);
            Exact gross = account.gross();
            if (gross.equals(last)) continue;
            builder.index.noteCheck(account.id, gross);
            counted = counted.withChecks(last == null && account.home.kind().isCreated() ? 1 : 0,
                    last == null ? gross : gross.subtract(last));
        }
        return counted;
    }

    private static boolean isUnchecked(ShardBuilder builder, Whole account) {
        if (account.home == null || !needsCheck(account.home.kind())) return false;
        Exact last = builder.index.checkedGross(account.id);
        return last == null
                ? account.home.kind().isCreated() || account.gross().signum() != 0
                : !last.equals(account.gross());
    }

    /** One shard's side of it. A home that is left overdrawn stays listed, or is listed when it is saved. */
    private static void bringRightsHome(ShardBuilder builder, List<Homes> homes) {
        for (Whole account : homes.get(builder.number).accounts.values()) {
            if (account.home == null) continue;
            Exact rights = account.home.rights();
            if (account.hasOverdrawnPart()) {
                for (int at = 0; at < account.parts.length; at++) {
                    builder.shard.accounts.takeOver(account.id, account.others.get(at), account.parts[at].rights());
                    rights = rights.add(account.parts[at].rights());
                }
            }
            if (rights.signum() >= 0) builder.unlist(account.id);
        }
        for (Homes home : homes) {
            for (Whole account : home.split) {
                int at = account.others.indexOf(builder.number);
                if (at < 0) continue;
                if (account.hasOverdrawnPart())
                    builder.shard.accounts.surrender(account.id, account.parts[at].rights());
                builder.unlist(account.id);
            }
        }
    }
}
