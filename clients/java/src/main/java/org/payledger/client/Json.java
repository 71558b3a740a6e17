package org.payledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.payledger.client.model.Account;
import org.payledger.client.model.Payment;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** The mapping between the model's records and the API's JSON. */
public final class Json {
    private static final DateTimeFormatter MICROSECONDS = DateTimeFormatter
            .ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Ignores fields that it does not know, so that an old client can talk to a new server. */
    public static final JsonMapper MAPPER = mapper();

    private Json() {}

    /** Whether a body is a refusal in the ledger's own form. Any other, as from a proxy, says nothing of the outcome. */
    public static boolean isProblem(JsonNode body) {
        return body.path("code").isString() && body.path("retryable").isBoolean();
    }

    /** Writes a time as the API does: RFC 3339, in UTC, with microseconds. */
    public static String time(Instant time) {
        return MICROSECONDS.format(time);
    }

    private static JsonMapper mapper() {
        return JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
                .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
                .withConfigOverride(Map.class,
                        map -> map.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
                .addModule(new SimpleModule().addSerializer(Instant.class, new TimeWriter())
                        .addDeserializer(Instant.class, new TokenReader<>(Documents::time))
                        .addDeserializer(Payment.class, new TokenReader<>(Documents::payment))
                        .addDeserializer(Account.class, new TokenReader<>(Documents::account)))
                .build();
    }

    private static final class TimeWriter extends ValueSerializer<Instant> {
        @Override
        public void serialize(Instant value, JsonGenerator out, SerializationContext context) {
            out.writeString(time(value));
        }
    }

    private static final class TokenReader<T> extends ValueDeserializer<T> {
        private final Function<JsonParser, T> reader;

        TokenReader(Function<JsonParser, T> reader) {
            this.reader = reader;
        }

        @Override
        public T deserialize(JsonParser json, DeserializationContext context) {
            return reader.apply(json);
        }
    }
}
