import java.util.Map;
import org.openapitools.client.ApiClient;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.AccountRequest;
import org.openapitools.client.model.Batch;
import org.openapitools.client.model.BatchItem;
import org.openapitools.client.model.Payment;
import org.openapitools.client.model.PaymentRequest;
import org.openapitools.client.model.RefundRequest;

/** Pays through the Java client of openapi-generator. The arguments are a node's URL and an API key. */
public class Pay {
    public static void main(String[] arguments) throws Exception {
        ApiClient http = new ApiClient().setBasePath(arguments[0]);
        http.setBearerToken(arguments[1]);
        var api = new DefaultApi(http);
        long amount = 9_007_199_254_740_991L;

        api.createAccount(
                new AccountRequest().id("java-ann").kind(AccountRequest.KindEnum.CUSTOMER).currency("USD").openingBalance(amount));
        var shop = new BatchItem().path("/v1/accounts").body(Map.of("id", "java-shop", "kind", "merchant", "currency", "USD"));
        var batch = api.batch(new Batch().addRequestsItem(shop), "return=minimal");
        System.out.println("opened " + batch.getResults().get(0).getBody().get("id"));

        Payment payment = api.createPayment("java-order",
                new PaymentRequest().customer("java-ann").merchant("java-shop").amount(amount).fee(0L).currency("USD"));
        System.out.println("paid " + payment.getAmount());
        api.createRefund("java-refund", new RefundRequest().payment(payment.getId()).amount(5_000_000_000L));
        Payment found = api.findPayments("java-order", null, null, null, null, null, null, null, null, null, null).getPayment();
        System.out.println("refunded " + found.getRefunds().get(0).getAmount());
        System.out.println("balance " + api.getAccount("rich", null).getBalanceText());
        System.out.println("exceptions " + api.listExceptions(null, null, null, null).getData().size());
    }
}
