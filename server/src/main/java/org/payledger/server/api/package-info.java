/**
 * The ledger's endpoints, as {@code openapi.yaml} describes them. Each checks what can be checked from the request
 * alone, makes a gateway call on its event loop, and writes the result as JSON. No rule about money lives here.
 *
 * <p>The answer to a keyed request is a pure function of its journal record or refusal, which is why a replay matches
 * byte for byte without any stored response. Changing such a document changes replays of old keys too.
 */
package org.payledger.server.api;
