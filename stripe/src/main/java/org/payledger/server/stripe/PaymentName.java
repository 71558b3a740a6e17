package org.payledger.server.stripe;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Ids;
import org.payledger.server.api.Syntax;
import org.payledger.server.http.Problem;
import tools.jackson.databind.JsonNode;

/** How an object's metadata names a payment: by its id, or by its idempotency key. */
record PaymentName(String text, boolean byKey) {
    static final String ID = "payledger_payment";
    static final String KEY = "payledger_key";

    static @Nullable PaymentName in(JsonNode object) {
        String id = label(object, ID);
        if (!id.isEmpty()) return new PaymentName(id, false);
        String key = label(object, KEY);
        return key.isEmpty() ? null : new PaymentName(key, true);
    }

    /** Whether notices may wait under it for a payment that is never made: it is a key, or the id of a hold. */
    boolean isProvisional() {
        return byKey || text.startsWith(Ids.HOLD);
    }

    /** The names that an edit has replaced or removed. */
    static Stream<PaymentName> editedBy(Envelope event) {
        return Stream.of(ID, KEY).flatMap(field -> event.before().path("metadata").path(field).stringValueOpt()
                .filter(Syntax::isKey).map(text -> new PaymentName(text, field.equals(KEY))).stream());
    }

    /** Whether an event has added, changed or removed one. */
    static boolean isEditedBy(Envelope event) {
        return Stream.of(ID, KEY).anyMatch(event.before().path("metadata")::has);
    }

    /** One of the ledger's fields in an object's metadata, or empty. */
    static String label(JsonNode object, String field) {
        if (!object.path("metadata").hasNonNull(field)) return "";
        JsonNode value = object.path("metadata").path(field);
        if (value.isString() && (value.stringValue().isEmpty() || Syntax.isKey(value.stringValue()))) {
            return value.stringValue();
        }
        throw Problem.invalid("metadata." + field + " must be 1 to 255 printable ASCII characters");
    }
}
