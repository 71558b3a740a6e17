package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.json;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Payout terms through HTTP. */
class PayoutTermsApiTest {
    private static final String UPDATES = "/v1/accounts/m/updates";
    private static final String TERMS = "{'delay_days':0,'reserve_bps':1000,'reserve_days':90}";

    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(new MemoryLedger(3), directory).withAccounts();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void termsShowOnTheAccountAndInTheFeedAndLimitAPayout() {
        node.keyed("/v1/payments", "k", "{'customer':'c','merchant':'m','amount':110,'fee':9,'currency':'USD'}");
        assertThat(node.get("/v1/accounts/m").json().has("terms")).isFalse();
        String update = json("{'id':'m','kind':'merchant','currency':'USD','status':'active','terms':" + TERMS + "}");
        for (String same : List.of("{'reserve_bps':1000,'reserve_days':90}", TERMS))
            assertThat(node.keyed(UPDATES, "terms", "{'terms':" + same + "}").body()).isEqualTo(update);
        assertThat(node.keyed(UPDATES, "terms", "{'terms':{}}").text("code")).isEqualTo("idempotency_key_reused");
        assertThat(node.get("/v1/accounts/m").json().required("terms")).hasToString(json(TERMS));
        assertThat(IntStream.range(0, 3).boxed()
                .flatMap(shard -> node.get("/v1/feed/" + shard).json().required("data").valueStream())
                .map(row -> row.path("account").toString())).containsOnlyOnce(update);
        assertThat(node.get("/v1/accounts/m/payable").body()).isEqualTo(json("{'id':'m','currency':'USD',"
                + "'available':101,'available_text':'101','delayed':0,'delayed_text':'0','reserved':11,"
                + "'reserved_text':'11','payable':90,'payable_text':'90','terms':" + TERMS + "}"));

        String payout = "{'from':'m','to':'funding:USD','amount':91,'currency':'USD'";
        assertThat(node.keyed("/v1/transfers", "p1", payout + "}").status()).isEqualTo(402);
        assertThat(node.keyed("/v1/transfers", "p2", payout + ",'up_to':true}").json().required("amount").asInt())
                .isEqualTo(90);
        node.keyed(UPDATES, "lift", "{'terms':{}}");
        assertThat(node.get("/v1/accounts/m").json().has("terms")).isFalse();
        assertThat(node.get("/v1/accounts/m/payable").text("payable_text")).isEqualTo("11");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'delay_days':-1}", "{'delay_days':181}", "{'reserve_bps':10001,'reserve_days':9}",
            "{'reserve_bps':1,'reserve_days':181}", "{'reserve_bps':1}",
            "{'delay_days':2,'reserve_bps':1,'reserve_days':2}", "{'delay':2}", "2", "{},'status':'active'"})
    void termsThatMakeNoSenseGet400(String terms) {
        assertThat(node.keyed(UPDATES, "terms", "{'terms':" + terms + "}").status()).isEqualTo(400);
    }

    @Test
    void aPaymentsFlagsAreBoundToItsKeyAndShownOnlyIfTrue() {
        String sale = "{'customer':'c','merchant':'m','amount':110,'fee':9,'currency':'USD'";
        String plain = node.keyed("/v1/payments", "plain", sale + "}").body();
        assertThat(plain).doesNotContain("keep_fee", "confirmed");
        assertThat(node.keyed("/v1/payments", "plain", sale + ",'keep_fee':false,'confirmed':false}").body())
                .isEqualTo(plain);
        assertThat(node.keyed("/v1/payments", "plain", sale + ",'keep_fee':true}").status()).isEqualTo(422);

        var both = node.keyed("/v1/payments", "both", sale + ",'keep_fee':true,'confirmed':true}");
        assertThat(both.body()).contains(json("'status':'succeeded'"), json("'keep_fee':true,'confirmed':true"))
                .isEqualTo(node.keyed("/v1/payments", "both", sale + ",'keep_fee':true,'confirmed':true}").body())
                .isEqualTo(node.get("/v1/payments/" + both.text("id")).body());
        assertThat(node.keyed("/v1/payments", "card", sale + ",'processor':'acme','confirmed':true}").status())
                .isEqualTo(400);
        String hold = node.keyed("/v1/holds", "hold", "{'customer':'c','merchant':'m','amount':5,'currency':'USD'}")
                .text("id");
        assertThat(node.keyed("/v1/holds/" + hold + "/capture", "take", "{'amount':5,'fee':1,'confirmed':true}").body())
                .contains(json("'status':'succeeded'"), "confirmed").doesNotContain("keep_fee");
    }

    @Test
    void aStatementHasItsDebtAndTheFeesRowItsPendingMoney() {
        node.keyed("/v1/payments", "card", "{'processor':'acme','merchant':'m','amount':110,'fee':9,'currency':'USD'}");
        node.keyed("/v1/transfers", "fine",
                "{'from':'m','to':'fees:USD','amount':5,'currency':'USD','allow_owed':true}");
        assertThat(node.get("/v1/accounts/m/entries").body()).contains(json("'owed':5,'owed_text':'5'"));
        assertThat(node.get("/v1/trial_balance").body()).containsOnlyOnce(json("'pending':"))
                .contains(json("'closing':14,'closing_text':'14','pending':9,'pending_text':'9'"));
    }

    @Test
    void onlyAMerchantHasTermsOrAPayableAmount() {
        for (String other : List.of("c", "fees:USD", "funding:USD", "owed:m")) {
            assertThat(node.keyed("/v1/accounts/" + other + "/updates", "terms-" + other, "{'terms':{}}").text("code"))
                    .as(other).isEqualTo("wrong_account_kind");
        }
        for (String other : List.of("c", "fees:USD", "owed:m"))
            assertThat(node.get("/v1/accounts/" + other + "/payable").text("code")).isEqualTo("wrong_account_kind");
        assertThat(node.get("/v1/accounts/nobody/payable").text("code")).isEqualTo("account_not_found");
    }
}
