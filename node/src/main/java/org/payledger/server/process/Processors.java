package org.payledger.server.process;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.server.api.NotificationFilter;
import org.payledger.server.config.HealingConfig;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.healing.Healer;
import org.payledger.server.healing.NativeEventList;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Routes;
import org.payledger.server.stripe.Stripe;
import org.payledger.server.stripe.StripeCharges;

/** A node's dealings with processors: Stripe's endpoint, and healing from each event list that has been configured. */
final class Processors implements AutoCloseable {
    private final @Nullable Stripe stripe;
    private final @Nullable Remote remote;
    private final List<Healer> healers = new ArrayList<>();

    Processors(NodeConfig config, Healer.Host host, Routes routes, StripeCharges charges) {
        HealingConfig healing = requireNonNullElse(config.healing(), HealingConfig.DEFAULT);
        stripe = config.stripe() == null ? null : new Stripe(config.stripe(), host.clock(), host.registry());
        if (stripe == null) {
            Stripe.addRefusalTo(routes);
        } else {
            stripe.addTo(routes);
            charges.use(stripe);
            stripe.eventLists(host.ledger()).forEach(list -> healers.add(new Healer(list, healing, host)));
        }
        remote = healing.url() == null ? null : new Remote(healing.url(), healing.apiKey(), Duration.ZERO);
        if (remote != null) {
            var list = new NativeEventList(remote, NotificationFilter.of(routes), host.ledger().thread());
            healers.add(new Healer(list, healing, host));
        }
    }

    /** A section that has come or gone takes a restart. */
    void useSecretsOf(NodeConfig config) {
        if (stripe != null && config.stripe() != null) stripe.useSecretsOf(config.stripe());
        HealingConfig healing = requireNonNullElse(config.healing(), HealingConfig.DEFAULT);
        if (remote != null && healing.url() != null) remote.useKey(healing.url(), healing.apiKey());
    }

    List<String> eventLists() {
        return healers.stream().map(Healer::listName).toList();
    }

    List<String> problems() {
        return healers.stream().flatMap(healer -> healer.problem().stream()).toList();
    }

    @Override
    public void close() {
        healers.forEach(Healer::close);
        if (stripe != null) stripe.close();
        if (remote != null) remote.close();
    }
}
