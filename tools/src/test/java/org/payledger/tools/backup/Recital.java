package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.Notification;
import tools.jackson.databind.JsonNode;

/**
 * Requests of every kind with one release's answers to them, which later releases must still give.
 *
 * @param writes batch items
 * @param results the first result of each write
 * @param reads the answer at each path
 */
record Recital(List<JsonNode> writes, List<JsonNode> results, Map<String, JsonNode> reads) {
    private static final int CUSTOMERS = 6;

    Recital() {
        this(new ArrayList<>(), new ArrayList<>(), new LinkedHashMap<>());
    }

    /** Makes each kind of transaction, refusal, fact and exception, on accounts whose ids start with the prefix. */
    void perform(LedgerClient ledger, String prefix) {
        new Act(ledger, prefix).perform();
    }

    /** Reads back all that was made. */
    void finish(LedgerClient ledger) {
        reads.put("/v1/exceptions", Json.MAPPER.nullNode());
        reads.put("/v1/exceptions?status=closed", Json.MAPPER.nullNode());
        for (int partition = 0; partition < ledger.partitions(); partition++) {
            reads.put("/v1/feed/" + partition + "?limit=1000", Json.MAPPER.nullNode());
        }
        reads.replaceAll((path, _) -> ledger.get(path));
    }

    void assertReadFrom(LedgerClient ledger) {
        reads.forEach((path, then) -> assertKeeps(path, then, ledger.get(path)));
    }

    void assertRepeatedBy(LedgerClient ledger) {
        assertReadFrom(ledger);
        JsonNode replays = ledger.post("/v1/batch", Map.of("requests", writes)).required("results");
        for (int i = 0; i < writes.size(); i++) {
            assertThat(replays.get(i).path("body")).as("%s", writes.get(i)).hasToString(
                    results.get(i).path("body").toString());
            assertThat(replays.get(i).path("replayed").asBoolean()).as("%s", writes.get(i)).isTrue();
        }
    }

    /** A later answer may have more fields, and a list more rows at its end, since holds and parked facts expire. */
    private static void assertKeeps(String where, JsonNode then, JsonNode now) {
        if (then.isObject()) {
            then.forEachEntry((name, value) -> {
                if (!name.equals("next_cursor") && !name.equals("as_of")) {
                    assertKeeps(where + " " + name, value, now.path(name));
                }
            });
        } else if (then.isArray()) {
            if (!where.endsWith(" data")) assertThat(now.size()).as(where).isEqualTo(then.size());
            for (int i = 0; i < then.size(); i++)
                assertKeeps(where + " " + i, then.get(i), now.path(i));
        } else {
            assertThat(now.toString()).as(where).isEqualTo(then.toString());
        }
    }

    private final class Act {
        private final LedgerClient ledger;
        private final String prefix;

        Act(LedgerClient ledger, String prefix) {
            this.ledger = ledger;
            this.prefix = prefix;
        }

        void perform() {
            open(NewAccount.merchant(prefix + "shop", "USD"));
            open(NewAccount.merchant(prefix + "stall", "USD"));
            open(new NewAccount(prefix + "euros", NewAccount.Kind.CUSTOMER, "EUR", 0, 500));
            for (int i = 0; i < CUSTOMERS; i++)
                open(NewAccount.customer(prefix + i, "USD", 100_000));
            facts();
            orders();
            shortfall();
            cards();
        }

        private void facts() {
            byKey("payment.succeeded", "early", null, null);
            byKey("refund.succeeded", "early", "re_early", 100L);
            byKey("refund.succeeded", "never", "re_never", 100L);
            pay("early", 0, "shop");
            tell("payment.failed", pay("failed", 1, "shop"), null, null);
            String contradicted = pay("contradicted", 2, "shop");
            tell("payment.failed", contradicted, null, null);
            tell("payment.succeeded", contradicted, null, null);
            String refunded = pay("{" + prefix + "3}tagged", 3, "shop");
            tell("refund.succeeded", refunded, "re_1", 300L);
            tell("refund.succeeded", refunded, "re_2", 200L);
            tell("refund.failed", refunded, "re_2", 200L);
            String disputed = pay("disputed", 4, "shop");
            tell("dispute.opened", disputed, "dp_1", 400L);
            tell("dispute.lost", disputed, "dp_2", 9_000L);
            tell("dispute.won", disputed, "dp_3", 100L);
            ledger.report(Notification.succeeded("evt", "pay_" + prefix)).join();
            ledger.closeException(ledger.openExceptions().iterator().next().id(), "looked into");
        }

        private void orders() {
            String paid = pay("paid", 5, "shop");
            write(201, "/v1/refunds", "own", "{'payment':'" + paid + "','amount':100}");
            write(201, "/v1/refunds", "named", "{'payment':'" + paid + "','amount':200,'refund':'re_3'}");
            tell("refund.succeeded", paid, "re_3", 200L);
            tell("refund.succeeded", paid, "re_4", 100L);
            write(422, "/v1/refunds", "large", "{'payment':'" + paid + "','amount':9000}");
            String hold = "{'customer':'#0','merchant':'#shop','amount':700,'currency':'USD'";
            String captured = find("holds", write(201, "/v1/holds", "captured", hold + "}"));
            payment(write(201, "/v1/holds/" + captured + "/capture", "capture", "{'amount':600,'fee':18}"));
            write(422, "/v1/holds/" + captured + "/void", "late", "{}");
            write(201, "/v1/holds/" + find("holds", write(201, "/v1/holds", "voided", hold + "}")) + "/void", "void",
                    "{}");
            find("holds", write(201, "/v1/holds", "expired", hold + ",'expires_in':1}"));
            String legs = find("transactions", write(201, "/v1/transactions", "legs", """
                    {'legs':[{'account':'#1','amount':-110,'currency':'USD'},
                    {'account':'#shop','amount':110,'currency':'USD'},
                    {'account':'funding:EUR','amount':-100,'currency':'EUR'},
                    {'account':'#euros','amount':100,'currency':'EUR'}],'metadata':{'rate':'1.1'}}"""));
            write(201, "/v1/reversals", "reversal", "{'transaction':'" + legs + "'}");
            write(422, "/v1/reversals", "again", "{'transaction':'" + legs + "'}");
            find("transfers", write(201, "/v1/transfers", "credit",
                    "{'from':'#euros','to':'funding:EUR','amount':400,'currency':'EUR'}"));
            write(402, "/v1/transfers", "poor", "{'from':'#shop','to':'#0','amount':900000,'currency':'USD'}");
            write(404, "/v1/transfers", "nobody", "{'from':'#0','to':'#nobody','amount':1,'currency':'USD'}");
            write(422, "/v1/transfers", "mixed", "{'from':'#0','to':'#euros','amount':1,'currency':'USD'}");
        }

        /** A payout gathers from every shard; then refunds find nothing, and a top-up repays some of the debt. */
        private void shortfall() {
            List<String> sales = new ArrayList<>();
            for (int i = 0; i < CUSTOMERS; i++)
                sales.add(pay("sale" + i, i, "stall"));
            write(201, "/v1/transfers", "payout",
                    "{'from':'#stall','to':'funding:USD','amount':" + 970 * CUSTOMERS + ",'currency':'USD'}");
            sales.forEach(sale -> tell("refund.succeeded", sale, "re_5", 500L));
            write(201, "/v1/transfers", "top-up", "{'from':'funding:USD','to':'#stall','amount':900,'currency':'USD'}");
            write(402, "/v1/transfers", "owing", "{'from':'#stall','to':'#0','amount':1,'currency':'USD'}");
            find("accounts", "owed:" + prefix + "stall");
        }

        /** Leaves pending money, a debt and a blocked merchant. */
        private void cards() {
            open(NewAccount.merchant(prefix + "books", "USD"));
            open(NewAccount.merchant(prefix + "pots", "USD"));
            String card = "{'processor':'acme','merchant':'#books','amount':5000,'currency':'USD','reference':'#order'";
            String sale = payment(write(201, "/v1/payments", "card", card + ",'fee':150}"));
            String payout = "{'from':'#books','to':'funding:USD','amount':900000,'currency':'USD','up_to':true}";
            write(402, "/v1/transfers", "unconfirmed", payout);
            confirm(sale, "ch_1", 4000);
            find("transfers", write(201, "/v1/transfers", "nightly", payout));
            write(201, "/v1/refunds", "owed", "{'payment':'" + sale + "','amount':900,'allow_owed':true}");
            String hold = find("holds", write(201, "/v1/holds", "authorised", card + "}"));
            String cart = payment(write(201, "/v1/holds/" + hold + "/capture", "cart", """
                    {'amount':1000,'splits':[{'merchant':'#books','amount':600,'fee':60},
                    {'merchant':'#pots','amount':400,'fee':20}]}"""));
            confirm(cart, "ch_2", 1000);
            write(201, "/v1/refunds", "share",
                    "{'payment':'" + cart + "','amount':100,'refund':'re_6','merchant':'#pots'}");
            payment(write(201, "/v1/payments", "pending", card + ",'fee':0}"));
            write(201, "/v1/accounts/" + prefix + "pots/updates", "block", "{'status':'debits_blocked'}");
            write(422, "/v1/transfers", "blocked", "{'from':'#pots','to':'#0','amount':1,'currency':'USD'}");
            find("accounts", prefix + "books");
            find("accounts", prefix + "pots");
            reads.put("/v1/payments?reference=" + prefix + "order", Json.MAPPER.nullNode());
            reads.put("/v1/payments?charge=" + prefix + "ch_2", Json.MAPPER.nullNode());
        }

        private void confirm(String payment, String charge, long captured) {
            ledger.report(new Notification("evt", "payment.succeeded", payment, null, null, null, null,
                    prefix + charge, captured, null, null)).join().orThrow();
        }

        private void open(NewAccount account) {
            ledger.createAccount(account).join().orThrow();
            find("accounts", account.id() + "/entries");
        }

        private String pay(String key, int customer, String merchant) {
            return payment(write(201, "/v1/payments", key, "{'customer':'#" + customer + "','merchant':'#" + merchant
                    + "','amount':1000,'fee':30,'currency':'USD'}"));
        }

        private String payment(String id) {
            find("payments", id + "/timeline");
            return find("payments", id);
        }

        private String find(String kind, String id) {
            reads.put("/v1/" + kind + "/" + id, Json.MAPPER.nullNode());
            return id;
        }

        /** In the body, {@code #} stands for the prefix. Returns the id of what was made. */
        private String write(int status, String path, String key, String body) {
            JsonNode item = Json.MAPPER.createObjectNode().put("path", path).put("key", key + prefix).set("body",
                    Json.MAPPER.readTree(body.replace('\'', '"').replace("#", prefix)));
            JsonNode result = ledger.post("/v1/batch", Map.of("requests", List.of(item))).at("/results/0");
            assertThat(result.path("status").asInt()).as("%s: %s", item, result).isEqualTo(status);
            writes.add(item);
            results.add(result);
            return result.at("/body/id").asString("");
        }

        private void tell(String type, String payment, @Nullable String part, @Nullable Long amount) {
            boolean refund = type.startsWith("refund");
            ledger.report(new Notification("evt", type, payment, null, refund ? part : null, refund ? null : part,
                    amount)).join().orThrow();
        }

        private void byKey(String type, String key, @Nullable String refund, @Nullable Long amount) {
            ledger.report(new Notification("evt", type, null, key + prefix, refund, null, amount)).join().orThrow();
        }
    }
}
