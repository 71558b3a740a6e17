package org.payledger.tools.demo;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.ClientBuilder;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Payment;
import org.payledger.client.model.Split;
import org.payledger.server.config.NodeDirectory;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.processor.Mischief;
import org.payledger.tools.processor.Processor;
import org.payledger.tools.processor.model.Charge;
import tools.jackson.databind.node.ObjectNode;

/** A small town's card and wallet payments, top-ups and payouts, with the simulated processor behind them. */
public final class Demo {
    private static final String CURRENCY = "USD";
    private static final String FUNDING = "funding:" + CURRENCY;
    private static final List<String> MERCHANTS = Stream
            .of("grocer", "cafe", "bakery", "cinema", "bookshop", "pharmacy",
                    "florist", "garage")
            .map(trade -> "demo-" + trade).toList();
    private static final String PROCESSOR = "demo";
    private static final String COURIER = "demo-courier";
    private static final long DELIVERY = 350;
    private static final int CUSTOMERS = 500;
    private static final long TOP_UP = 500_000;
    private static final long LARGEST_PAYOUT = 100_000_000;
    private static final int PAYMENTS_PER_PAYOUT = 500;
    private static final int MAX_IN_FLIGHT = 200;

    /** A cluster on this machine that has not started yet. */
    public record Target(List<URI> urls, @Nullable Path ca, String apiKey, String webhookSecret,
            List<NodeDirectory> nodes) {}

    private final Target cluster;
    private final Processor processor;
    private final LedgerClient ledger;
    private final SplittableRandom random = new SplittableRandom();

    /** Starts the processor, and points the nodes' healing at it until this process ends. Call it before they start. */
    public Demo(Target cluster) throws IOException {
        this.cluster = cluster;
        Path ca = cluster.ca();
        int nodes = cluster.urls().size();
        // The last of the ports that a local cluster may use.
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(),
                cluster.urls().getFirst().getPort() + 3 * nodes);
        var healing = cluster.nodes().getFirst().readConfig().healing();
        if (healing != null && healing.url() != null && healing.url().getPort() != address.getPort()) {
            throw new CommandFailure("this cluster heals from " + healing.url() + ": give the demo another --dir");
        }
        processor = new Processor(address, Mischief.of("--fates=calm", "--gap=3000", "--batch=20"),
                LoadSettings.of(cluster.urls(), null).trusting(ca), cluster.webhookSecret());
        ClientBuilder builder = LedgerClient.builder(cluster.urls(), cluster.apiKey());
        ledger = (ca == null ? builder : builder.trust(ca)).build();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> configure(json -> json.remove("healing")), "end-demo"));
        configure(json -> json.putObject("healing").put("url", processor.url().toString()));
    }

    private void configure(Consumer<ObjectNode> edit) {
        try {
            for (NodeDirectory node : cluster.nodes()) {
                node.editConfig(edit);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** What to tell the user. */
    public String describe() {
        return "Demo traffic goes to accounts such as " + MERCHANTS.getFirst() + ". The simulated processor is at "
                + processor.url() + "/v1/status.";
    }

    /** Makes about 100 payments a second, in slow waves, until the thread is interrupted. */
    public void run() throws InterruptedException {
        Stream.concat(IntStream.range(0, CUSTOMERS).mapToObj(i -> NewAccount.customer(customer(i), CURRENCY, TOP_UP)),
                Stream.concat(MERCHANTS.stream(), Stream.of(COURIER)).map(id -> NewAccount.merchant(id, CURRENCY)))
                .map(ledger::createAccount).toList()
                .forEach(created -> created.join().orThrow());
        var room = new Semaphore(MAX_IN_FLIGHT);
        for (long count = 1;; count++) {
            room.acquire();
            pay(count).whenComplete((_, _) -> room.release());
            if (count % PAYMENTS_PER_PAYOUT == 0) payOut(MERCHANTS.get(random.nextInt(MERCHANTS.size())));
            Thread.sleep((long) (random.nextExponential() * (10 + 4 * Math.sin(count / 500.0))));
        }
    }

    private static String customer(int number) {
        return "demo-customer-" + number;
    }

    private CompletableFuture<?> pay(long order) {
        String key = UUID.randomUUID().toString();
        String customer = customer(random.nextInt(CUSTOMERS));
        String merchant = MERCHANTS.get((int) Math.pow(MERCHANTS.size() + 1, random.nextDouble()) - 1);
        long amount = 100 + (long) Math.exp(random.nextGaussian(7.3, 0.9));
        var share = new Split(merchant, amount, 30 + amount * 29 / 1_000);
        NewPayment payment = switch (random.nextInt(5)) {
            case 0, 1 -> new NewPayment(customer, merchant, amount, share.fee(), CURRENCY);
            case 2 -> NewPayment.byCard(PROCESSOR, List.of(share, new Split(COURIER, DELIVERY, 0)), CURRENCY)
                    .withCustomer(customer);
            default -> NewPayment.byCard(PROCESSOR, merchant, amount, share.fee(), CURRENCY);
        };
        return ledger.pay(key, payment.withReference("order-" + order)).thenAccept(outcome -> {
            switch (outcome) {
                case Outcome.Applied<Payment> paid ->
                    processor.charge(List.of(new Charge(key, paid.value().id(), payment.amount(), CURRENCY)));
                case Outcome.Refused<Payment> _ -> transfer(FUNDING, customer, TOP_UP);
                case Outcome.Unknown<Payment> _ -> {
                }
            }
        });
    }

    private void payOut(String merchant) {
        ledger.transfer(UUID.randomUUID().toString(),
                new NewTransfer(merchant, FUNDING, LARGEST_PAYOUT, CURRENCY).asMuchAsAvailable());
    }

    private void transfer(String from, String to, long amount) {
        ledger.transfer(UUID.randomUUID().toString(), new NewTransfer(from, to, amount, CURRENCY));
    }
}
