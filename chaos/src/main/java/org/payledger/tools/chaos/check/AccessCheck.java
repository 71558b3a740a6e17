package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.ACCESS;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation.AtCheckout;
import org.payledger.tools.chaos.history.Operation.CreateApiKey;
import org.payledger.tools.chaos.history.Operation.RevokeApiKey;
import org.payledger.tools.chaos.history.Operation.UseApiKey;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Window;

/** An API key works within its role from its creation to its revocation, on every node. A node that cannot tell must say so. */
final class AccessCheck {
    private static final Window NEVER = new Window(Long.MAX_VALUE, Long.MAX_VALUE);

    private AccessCheck() {}

    static void run(Collection<Exchange> exchanges, Findings findings) {
        Map<String, Window> created = new HashMap<>();
        Map<String, Window> revoked = new HashMap<>();
        Set<String> checkouts = new HashSet<>();
        for (Exchange exchange : exchanges) {
            if (exchange.operation() instanceof CreateApiKey(String secret, String role) && role.equals("payments")) {
                checkouts.add(secret);
            }
            switch (exchange.operation()) {
                case CreateApiKey create -> created.merge(create.secret(), exchange.window(), Window::firstOf);
                case RevokeApiKey revoke -> revoked.merge(revoke.secret(), exchange.window(), Window::firstOf);
                default -> {
                    continue;
                }
            }
            findings.expect(ACCESS, exchange.reply().unknown() || exchange.reply().succeeded(),
                    () -> "a change to the keys was refused: " + exchange);
        }
        for (Exchange exchange : exchanges) {
            if (exchange.operation() instanceof AtCheckout && !exchange.reply().unknown()) {
                findings.expect(ACCESS, exchange.reply().status() == 403, () -> "a checkout overreached: " + exchange);
            }
            if (!(exchange.operation() instanceof UseApiKey use)) continue;
            var window = new Window(exchange.sent(), exchange.answered());
            Window revocation = revoked.getOrDefault(use.secret(), NEVER);
            Reply reply = exchange.reply();
            if (reply.status() == 401) {
                findings.expect(ACCESS,
                        !created.getOrDefault(use.secret(), NEVER).before(window) || !window.before(revocation),
                        () -> "a good key was turned away: " + exchange);
            } else if (!reply.unknown()) {
                findings.expect(ACCESS, !revocation.before(window),
                        () -> "a key that was revoked in " + revocation + " was let in: " + exchange);
                boolean forbidden = checkouts.contains(use.secret()) && use.purpose() != UseApiKey.Purpose.READ;
                findings.expect(ACCESS, forbidden == (reply.status() == 403),
                        () -> "a key had another role: " + exchange);
            }
        }
    }
}
