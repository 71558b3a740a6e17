package org.payledger.server.config;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code stripe} section of {@code node.json}.
 *
 * @param webhookSecrets the endpoint's signing secrets; two during a rotation
 * @param url Stripe's API, for healing and for what the events leave open
 * @param testMode whether to accept the test events of connected accounts, which Stripe also sends to live endpoints
 * @param ignoreUnnamed whether charges that name no payment are another system's, rather than exceptions
 * @param connectedAccounts the connected accounts that may name a payment by its key alone, and that are healed
 */
public record StripeConfig(List<String> webhookSecrets, URI url, String apiKey, @Nullable Boolean testMode,
        @Nullable Boolean ignoreUnnamed, @Nullable List<String> connectedAccounts) {
    public StripeConfig {
        if (!webhookSecrets.stream().allMatch(secret -> secret.matches("whsec_\\S{16,}"))) {
            throw new IllegalArgumentException("webhook_secrets needs the endpoint's secrets, which start whsec_");
        }
        HealingConfig.checkAccess(url, apiKey);
    }

    /** Leaves the secrets out. */
    @Override
    public String toString() {
        return "Stripe at " + url;
    }
}
