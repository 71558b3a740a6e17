package org.payledger.server;

import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Network;
import org.payledger.net.Service;

/** One node's end of a network within this process. Each test decides how a call travels and fails. */
public abstract class LocalNetwork implements Network {
    /** A service on a node. */
    public record Endpoint(int node, Service service) {}

    private final int self;
    private final Map<Endpoint, Handler> handlers;

    /** @param handlers shared by all the nodes of the network */
    protected LocalNetwork(int self, Map<Endpoint, Handler> handlers) {
        this.self = self;
        this.handlers = handlers;
    }

    @Override
    public final int self() {
        return self;
    }

    @Override
    public final void serve(Service service, Handler handler) {
        handlers.put(new Endpoint(self, service), handler);
    }

    protected final @Nullable Handler handlerOf(int node, Service service) {
        return handlers.get(new Endpoint(node, service));
    }

    protected static Responder responder(Consumer<byte[]> replied, Consumer<String> refused) {
        return new Responder() {
            @Override
            public void reply(byte[] reply) {
                replied.accept(reply);
            }

            @Override
            public void refuse(String why) {
                refused.accept(why);
            }
        };
    }
}
