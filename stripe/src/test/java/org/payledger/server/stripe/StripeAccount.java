package org.payledger.server.stripe;

import static org.payledger.server.healing.FakeProcessor.parameter;

import com.google.gson.JsonParser;
import com.stripe.model.BalanceTransaction;
import com.stripe.model.Charge;
import com.stripe.model.ChargeSearchResult;
import com.stripe.model.Dispute;
import com.stripe.model.DisputeCollection;
import com.stripe.model.Event;
import com.stripe.model.EventCollection;
import com.stripe.model.HasId;
import com.stripe.model.PaymentIntent;
import com.stripe.model.Refund;
import com.stripe.model.RefundCollection;
import com.stripe.model.StripeCollection;
import com.stripe.model.StripeObject;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.server.healing.FakeProcessor;

/** A stand-in for one account at Stripe: its objects, its events, its balance transactions and its API. */
final class StripeAccount {
    /** The path of every request but those for the event list. */
    final List<String> lookUps = new CopyOnWriteArrayList<>();
    /** The connected account that it is, if any. */
    @Nullable
    String connected;
    /** What an organization's destination would add to its events. */
    @Nullable
    String context;
    /** Whether events name the API request that caused them. Each second has one. */
    boolean namesRequests;
    /** Events are dated from here, in epoch seconds. */
    long second = Instant.now().getEpochSecond() - 5_000;

    private final Map<String, StripeObject> objects = new LinkedHashMap<>();
    private final List<Event> events = new ArrayList<>();
    /** Real ids say nothing of the order in which objects were made. */
    private final Random ids = new Random(1);
    private int taken;

    synchronized String id(String prefix) {
        return prefix + "_" + Long.toHexString(ids.nextLong());
    }

    synchronized <T extends StripeObject & HasId> T keep(T object) {
        objects.put(object.getId(), object);
        return object;
    }

    BalanceTransaction book(String category, long gross, String currency) {
        var transaction = new BalanceTransaction();
        transaction.setId(id("txn"));
        transaction.setObject("balance_transaction");
        transaction.setReportingCategory(category);
        transaction.setAmount(gross);
        transaction.setCurrency(currency);
        return keep(transaction);
    }

    synchronized void emit(String type, StripeObject object, Map<String, Object> before) {
        var data = new Event.Data();
        data.setObject(JsonParser.parseString(object.toJson()).getAsJsonObject());
        if (!before.isEmpty()) data.setPreviousAttributes(before);
        var event = new Event();
        event.setId(id("evt"));
        event.setObject("event");
        event.setAccount(connected);
        event.setContext(context);
        event.setApiVersion(com.stripe.Stripe.API_VERSION);
        event.setCreated(second);
        event.setLivemode(true);
        event.setType(type);
        event.setData(data);
        if (namesRequests) {
            event.setRequest(new Event.Request());
            event.getRequest().setId("req_" + second);
        }
        events.add(event);
    }

    void emit(String type, StripeObject object) {
        emit(type, object, Map.of());
    }

    /** The events since the last call. */
    synchronized List<Event> take() {
        List<Event> fresh = new ArrayList<>(events.subList(taken, events.size()));
        taken = events.size();
        return fresh;
    }

    /** As if they were older than the list reaches. */
    synchronized void forgetEvents() {
        events.clear();
        taken = 0;
    }

    synchronized String answer(QueryStringDecoder query) {
        if (query.path().equals("/v1/events")) return list(query);
        lookUps.add(query.path());
        if (query.path().equals("/v1/refunds"))
            return page(new RefundCollection(), Refund.class, Refund::getCharge, query);
        if (query.path().equals("/v1/disputes"))
            return page(new DisputeCollection(), Dispute.class, Dispute::getCharge, query);
        if (query.path().equals("/v1/charges/search")) return search(query);
        StripeObject object = objects.get(query.path().substring(query.path().lastIndexOf('/') + 1));
        if (object == null) return "404";
        var json = JsonParser.parseString(object.toJson()).getAsJsonObject();
        if (object instanceof Charge charge && query.parameters().containsKey("expand[]")
                && objects.get(charge.getPaymentIntent()) instanceof PaymentIntent intent) {
            json.add("payment_intent", JsonParser.parseString(intent.toJson()));
        }
        return json.toString();
    }

    private <T extends HasId> String page(StripeCollection<T> page, Class<T> kind, Function<T, String> chargeOf,
            QueryStringDecoder query) {
        String after = parameter(query, "starting_after", "");
        List<T> older = objects.values().stream().filter(kind::isInstance).map(kind::cast)
                .filter(one -> chargeOf.apply(one).equals(parameter(query, "charge", ""))).toList().reversed().stream()
                .dropWhile(one -> !after.isEmpty() && !one.getId().equals(after)).skip(after.isEmpty() ? 0 : 1)
                .toList();
        int limit = Integer.parseInt(parameter(query, "limit", "10"));
        page.setData(older.stream().limit(limit).toList());
        page.setHasMore(older.size() > limit);
        return page.toJson();
    }

    /** It knows only the query for charges that have a key in their metadata. */
    private String search(QueryStringDecoder query) {
        Matcher key = Pattern.compile("-metadata\\[\"(\\w+)\"]:null").matcher(parameter(query, "query", ""));
        if (!key.matches()) return "400";
        Set<String> own = events.stream()
                .filter(event -> Objects.toString(event.getAccount(), "")
                        .equals(parameter(query, FakeProcessor.ACCOUNT, "")))
                .map(event -> JsonParser.parseString(event.getDataObjectDeserializer().getRawJson()).getAsJsonObject()
                        .get("id").getAsString())
                .collect(Collectors.toSet());
        var result = new ChargeSearchResult();
        result.setData(objects.values().stream().filter(Charge.class::isInstance).map(Charge.class::cast)
                .filter(charge -> own.contains(charge.getId()) && charge.getMetadata().containsKey(key.group(1)))
                .toList());
        return result.toJson();
    }

    private String list(QueryStringDecoder query) {
        String after = parameter(query, "starting_after", "");
        List<Event> older = events.reversed().stream()
                .dropWhile(event -> !after.isEmpty() && !event.getId().equals(after)).skip(after.isEmpty() ? 0 : 1)
                .filter(event -> event.getCreated() >= Long.parseLong(parameter(query, "created[gte]", ""))
                        && event.getCreated() < Long.parseLong(parameter(query, "created[lt]", "" + Long.MAX_VALUE)))
                .filter(event -> Objects.toString(event.getAccount(), "")
                        .equals(parameter(query, FakeProcessor.ACCOUNT, "")))
                .filter(event -> query.parameters().containsValue(List.of(event.getType()))).toList();
        var page = new EventCollection();
        page.setObject("list");
        int limit = Integer.parseInt(parameter(query, "limit", "10"));
        page.setData(older.stream().limit(limit).toList());
        page.setHasMore(older.size() > limit);
        return page.toJson();
    }
}
