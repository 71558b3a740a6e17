import org.payledger.client.*;
import org.payledger.client.model.*;

/** Times the Java client's calls, one at a time, for other-calls.sh. */
final Map<String, List<Long>> nanos = new LinkedHashMap<>();

void main(String[] arguments) throws IOException {
    var cluster = Json.MAPPER.readTree(Files.readAllBytes(Path.of(arguments[0])));
    LedgerClient ledger = LedgerClient.builder(cluster.get("urls").valueStream().map(url -> URI.create(url.asString())).toList(),
            cluster.get("api_key").asString()).webhookSecret(cluster.get("webhook_secret").asString()).build();
    String customer = arguments[1];
    String merchant = arguments[2];
    for (int round = 0; round < 200; round++) {
        if (round == 100) nanos.clear();
        write(ledger, customer, merchant);
        takeCard(ledger, merchant);
        read(ledger, customer, merchant);
    }
    for (int round = 0; round < 3; round++) {
        time("all of a merchant's payments", () -> ledger.paymentsTo(merchant, null, null).stream().count());
        time("all balances", () -> ledger.balances(ledger.snapshot().asOf()).stream().count());
    }
    nanos.forEach((call, times) -> System.out.printf("client\t%s\t%.1f%n", call,
            times.stream().sorted().toList().get(times.size() / 2) / 1e6));
}

void write(LedgerClient ledger, String customer, String merchant) {
    String key = UUID.randomUUID().toString();
    var order = new NewPayment(customer, merchant, 1000, 59, "USD");
    await("open account", () -> ledger.createAccount(NewAccount.customer(key, "USD", 100)));
    String payment = await("payment", () -> ledger.pay(key, order)).id();
    await("notification", () -> ledger.report(Notification.succeeded("evt_" + key, payment)));
    await("refund", () -> ledger.refund(key + "r", new NewRefund(payment, 100)));
    String transfer = await("top-up", () -> ledger.transfer(key + "t", new NewTransfer("funding:USD", customer, 5, "USD"))).id();
    await("reversal", () -> ledger.reverse(key + "v", new NewReversal(transfer)));
    await("transaction", () -> ledger.transact(key + "x",
            new NewTransaction(List.of(new Entry(customer, -5, "USD"), new Entry(key, 5, "USD")))));
    String hold = await("hold", () -> ledger.placeHold(key + "h", new NewHold(customer, merchant, 900, "USD"))).id();
    await("capture", () -> ledger.captureHold(key + "c", hold, new Capture(800, 53)));
    time("payment by id", () -> ledger.payment(payment).orElseThrow());
    time("payment by key", () -> ledger.paymentByKey(key).orElseThrow());
    time("timeline", () -> ledger.timeline(payment).getFirst());
}

void takeCard(LedgerClient ledger, String merchant) {
    String key = UUID.randomUUID().toString();
    var order = NewPayment.byCard("bench", merchant, 1000, 59, "USD").withReference(key);
    String payment = await("card payment", () -> ledger.pay(key, order)).id();
    await("its charge", () -> ledger.report(Notification.succeeded("evt_" + key, payment).ofCharge("ch_" + key, 1000)));
    time("payments by reference", () -> ledger.paymentsWithReference(key).iterator().next());
    time("payments by charge", () -> ledger.paymentsWithCharge("ch_" + key).iterator().next());
    time("first answer of a key", () -> ledger.firstAnswer(key).orElseThrow());
    await("payout of what is available", () -> ledger.transfer(key + "p",
            new NewTransfer(merchant, "funding:USD", 1L << 50, "USD").asMuchAsAvailable()));
    time("trial balance", () -> ledger.trialBalance(null, null).data().getFirst());
}

void read(LedgerClient ledger, String customer, String merchant) {
    Instant asOf = time("snapshot", ledger::snapshot).asOf();
    time("customer balance", () -> ledger.account(customer).orElseThrow());
    time("merchant balance", () -> ledger.account(merchant).orElseThrow());
    time("past merchant balance", () -> ledger.account(merchant, asOf).orElseThrow());
    time("merchant statement, 1,000 rows", () -> ledger.statement(merchant, null, null));
    time("merchant payments, 1,000 rows", () -> ledger.paymentsTo(merchant, null, null).iterator().next());
    time("balances, 1,000 rows", () -> ledger.balances(asOf).iterator().next());
    time("feed, 1,000 rows", () -> ledger.feed(0, null));
    time("open exceptions", () -> ledger.openExceptions().stream().count());
}

<T> T await(String call, Supplier<CompletableFuture<Outcome<T>>> write) {
    return time(call, () -> write.get().join().orThrow());
}

<T> T time(String call, Supplier<T> work) {
    long start = System.nanoTime();
    T result = work.get();
    nanos.computeIfAbsent(call, _ -> new ArrayList<>()).add(System.nanoTime() - start);
    return result;
}
