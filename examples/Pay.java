// Creates two accounts, pays, and reads a balance. Running it again pays nothing more.
//   PAYLEDGER_URL=http://127.0.0.1:7400 PAYLEDGER_API_KEY=... java -cp 'lib/*' examples/Pay.java
// In a checkout, the jars are in tools/target/lib.

import java.net.URI;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.payledger.client.Keys;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Payment;

public class Pay {
    public static void main(String[] args) {
        var urls = Stream.of(System.getenv("PAYLEDGER_URL").split(",")).map(URI::create).toList();
        var builder = LedgerClient.builder(urls, System.getenv("PAYLEDGER_API_KEY"));
        if (System.getenv("PAYLEDGER_CA") != null) builder.trust(Path.of(System.getenv("PAYLEDGER_CA")));
        LedgerClient ledger = builder.build();

        ledger.createAccount(NewAccount.customer("java-customer", "USD", 10_000)).join().orThrow();
        ledger.createAccount(NewAccount.merchant("java-shop", "USD")).join().orThrow();

        // The key comes from the order, so it is the same after a crash.
        var payment = new NewPayment("java-customer", "java-shop", 2_500, 75, "USD");
        String key = Keys.tagged(payment, "order-1001");
        Outcome<Payment> outcome = ledger.pay(key, payment).join();

        if (outcome instanceof Outcome.Applied<Payment> applied) {
            System.out.println((applied.replayed() ? "already paid " : "paid ") + applied.value().id());
        } else if (outcome instanceof Outcome.Refused<Payment> refused) {
            // Only now may the order be tried again with a new key.
            System.out.println("refused: " + refused.problem());
        } else if (outcome instanceof Outcome.Unknown<Payment> unknown) {
            // Even after a 401 or a 400: an earlier attempt may have gone through.
            System.out.println("unknown (" + unknown.lastProblem() + "): it may have paid, so send it again with the key " + key);
        }
        System.out.println("balance " + ledger.account("java-shop").orElseThrow().balance());
    }
}
