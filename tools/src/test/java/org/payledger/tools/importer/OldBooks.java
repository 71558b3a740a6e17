package org.payledger.tools.importer;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An old ledger with rules of its own, which shares no code with the product. It lets accounts go negative, ignores its blocks, and
 * keeps the fee of a refund or a dispute. Many of its records have the same time, even across files.
 */
final class OldBooks {
    static final String FEES = "fees:USD";
    static final String FUNDING = "funding:USD";
    static final String STRIPE = "processor:stripe:USD";
    static final String DISPUTES = "disputes:USD";

    record Posted(Instant time, long amount) {}

    /** @param body in the API's form, with single quotes, but for a transaction that it names by its old id */
    record Request(String id, Instant time, String key, String kind, String body) {}

    /** The fields that are not final say what has happened to it. */
    static final class Sale {
        final String id;
        final String payer;
        final String merchant;
        final long amount;
        final Instant time;
        final Map<String, Long> refunds = new LinkedHashMap<>();
        boolean isConfirmed;
        boolean isDisputed;

        Sale(String id, String payer, String merchant, long amount, Instant time) {
            this.id = id;
            this.payer = payer;
            this.merchant = merchant;
            this.amount = amount;
            this.time = time;
        }

        boolean isByCard() {
            return payer.equals(STRIPE);
        }
    }

    final Map<String, List<Posted>> entries = new TreeMap<>();
    final List<Request> requests = new ArrayList<>();
    final List<Sale> sales = new ArrayList<>();
    final List<String> customers = new ArrayList<>();
    final List<String> merchants = new ArrayList<>();
    private final Map<String, Map<String, Long>> reversible = new LinkedHashMap<>();
    private final Set<String> changed = new TreeSet<>();
    private final SplittableRandom random;
    private final StringBuilder file = new StringBuilder();
    private Instant now;
    private long records;

    OldBooks(long seed, Instant start) {
        random = new SplittableRandom(seed);
        now = start.truncatedTo(ChronoUnit.MICROS);
    }

    /** Lives until a time, and returns the file of that, with its checks. */
    String export(int steps, Instant until) {
        long stride = Math.max(1, Duration.between(now, until).toNanos() / 1000 / steps);
        for (int step = 0; step < steps; step++) {
            if (step > 2 && random.nextBoolean())
                now = min(until, now.plus(random.nextLong(4 * stride), ChronoUnit.MICROS));
            if (step == steps - 1) now = until.truncatedTo(ChronoUnit.MICROS);
            step();
        }
        changed.forEach(account -> line("{'balance':{'account':'%s','amount':%d}}", account, balanceAt(account, now)));
        changed.clear();
        line("{'end':{'records':%d}}", records);
        String text = file.toString();
        file.setLength(0);
        return text;
    }

    void pause(Duration length) {
        now = now.plus(length);
    }

    Instant now() {
        return now;
    }

    long balanceAt(String account, Instant time) {
        return entries.getOrDefault(account, List.of()).stream().filter(entry -> !entry.time.isAfter(time))
                .mapToLong(Posted::amount).sum();
    }

    private static Instant min(Instant one, Instant other) {
        return (one.isBefore(other) ? one : other).truncatedTo(ChronoUnit.MICROS);
    }

    private void step() {
        int draw = random.nextInt(100);
        long amount = random.nextLong(100, 5_000);
        if (merchants.size() < 4) open(merchants, "merchant", 0);
        else if (customers.size() < 3 || draw < 4) open(customers, "customer", draw % 2 * amount);
        else if (draw < 16) transfer(FUNDING, any(customers), amount);
        else if (draw < 22) transfer(any(merchants), FUNDING, 3 * amount);
        else if (draw < 28) transfer(any(customers), any(merchants), amount);
        else if (draw < 64 || sales.isEmpty()) sell(draw < 46 ? any(customers) : STRIPE, amount);
        else if (draw < 88)
            follow(sales.get(Math.max(0, sales.size() - 1 - random.nextInt(draw % 2 == 0 ? 3 : sales.size()))));
        else if (draw < 91) adjust(amount);
        else if (draw < 94) reverse();
        else if (draw < 96)
            request("update", "{'account':'%s','status':'%s'}".formatted(customers.getFirst(),
                    draw == 94 ? "active" : "debits_blocked"), "");
        else
            request("answered", draw < 98 ? "{'code':'insufficient_funds'}" : "{}", "");
    }

    private void open(List<String> all, String kind, long balance) {
        String id = kind + "-" + all.size();
        all.add(id);
        record("'account':{'id':'%s','kind':'%s','currency':'USD','opening_balance':%d}".formatted(id, kind, balance));
        post(Map.of(id, balance, FUNDING, -balance));
    }

    private void transfer(String from, String to, long amount) {
        String id = request("transfer",
                "{'from':'%s','to':'%s','amount':%d,'currency':'USD'}".formatted(from, to, amount), "");
        reversible.put(id, post(Map.of(from, -amount, to, amount)));
    }

    private void adjust(long amount) {
        String from = any(merchants);
        String to = any(customers);
        String id = request("transaction",
                ("{'legs':[{'account':'%s','currency':'USD','amount':%d},{'account':'%s','currency':'USD','amount':%d},"
                        + "{'account':'fees:USD','currency':'USD','amount':9}]}")
                        .formatted(from, -amount - 9, to, amount),
                "");
        reversible.put(id, post(Map.of(from, -amount - 9, to, amount, FEES, 9L)));
    }

    private void reverse() {
        if (reversible.isEmpty()) return;
        String id = any(List.copyOf(reversible.keySet()));
        request("reversal", "{'transaction':'%s'}".formatted(id), "");
        Objects.requireNonNull(reversible.remove(id)).forEach((account, amount) -> post(Map.of(account, -amount)));
    }

    private void sell(String payer, long amount) {
        String merchant = any(merchants);
        long fee = amount / 30;
        boolean byCard = payer.equals(STRIPE);
        String id = request("payment", "{%s,'merchant':'%s','amount':%d,'fee':%d,'currency':'USD'}"
                .formatted(byCard ? "'processor':'stripe'" : "'customer':'" + payer + "'", merchant, amount, fee),
                byCard ? ",'awaits':'ch_r" + records + "'" : "");
        post(Map.of(payer, -amount, merchant, amount - fee, FEES, fee));
        var sale = new Sale(id, payer, merchant, amount, now);
        sale.isConfirmed = !byCard;
        sales.add(sale);
        if (byCard && random.nextInt(10) > 0) follow(sale);
    }

    private void follow(Sale sale) {
        String about = "'notification':{'payment':'%1$s','charge':'ch_%1$s','amount_captured':%2$d,".formatted(sale.id,
                sale.amount);
        long part = sale.amount / 4;
        if (!sale.isConfirmed) {
            record(about + "'type':'payment.succeeded'}");
            sale.isConfirmed = true;
        } else if (sale.isByCard() && !sale.isDisputed && random.nextInt(4) == 0) {
            record(about + "'type':'dispute.opened','dispute':'dp_%s','amount':%d},'entries':{'%s':%d,'%s':%d}"
                    .formatted(sale.id, part, sale.merchant, -part, DISPUTES, part));
            post(Map.of(sale.merchant, -part, DISPUTES, part));
            sale.isDisputed = true;
        } else if (sale.refunds.size() < 2) {
            String refund = "re_" + records;
            request("refund", "{'payment':'%s','refund':'%s','amount':%d}".formatted(sale.id, refund, part),
                    ",'entries':{'%s':%d,'%s':%d}".formatted(sale.merchant, -part, sale.payer, part));
            post(Map.of(sale.merchant, -part, sale.payer, part));
            sale.refunds.put(refund, part);
        }
    }

    private String request(String kind, String body, String more) {
        String key = kind.equals("answered") || random.nextInt(5) > 0 ? "key-" + records : "";
        String id = record((key.isEmpty() ? "" : "'key':'" + key + "',") + "'" + kind + "':" + body + more);
        if (!key.isEmpty()) requests.add(new Request(id, now, key, kind, body));
        return id;
    }

    private String record(String rest) {
        String id = "r" + records++;
        // An exporter may repeat itself.
        for (int copies = random.nextInt(20) == 0 ? 2 : 1; copies > 0; copies--)
            line("{'id':'%s','time':'%s',%s}", id, now, rest);
        return id;
    }

    private Map<String, Long> post(Map<String, Long> amounts) {
        amounts.forEach((account, amount) -> entries.computeIfAbsent(account, _ -> new ArrayList<>())
                .add(new Posted(now, amount)));
        changed.addAll(amounts.keySet());
        return amounts;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void line(String format, Object... values) {
        file.append(format.formatted(values).replace('\'', '"')).append('\n');
    }

    private <T> T any(List<T> all) {
        return all.get(random.nextInt(all.size()));
    }
}
