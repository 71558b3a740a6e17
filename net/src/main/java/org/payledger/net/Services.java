package org.payledger.net;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands each request and one-way message to whoever takes those of its service. */
final class Services {
    private static final Logger LOG = LoggerFactory.getLogger(Services.class);

    private final Map<Integer, Network.Handler> handlers = new ConcurrentHashMap<>();
    private final Map<Integer, Network.Receiver> receivers = new ConcurrentHashMap<>();

    void set(Service service, Network.Handler handler) {
        handlers.put(service.ordinal(), handler);
    }

    void set(Service service, Network.Receiver receiver) {
        receivers.put(service.ordinal(), receiver);
    }

    void handle(Message request, Network.Responder responder) {
        var handler = handlers.get(request.service());
        if (handler == null) {
            responder.refuse("service " + request.service() + " is not running");
            return;
        }
        try {
            handler.handle(request.from(), request.payload(), responder);
        } catch (RuntimeException e) {
            LOG.warn("Service {} failed on a request from node {}", request.service(), request.from(), e);
            responder.refuse(e.toString());
        }
    }

    /** What a receiver throws goes to the loop, and the connection reads on. */
    void deliver(Message message) {
        var receiver = receivers.get(message.service());
        if (receiver != null) receiver.receive(message.from(), message.payload());
    }
}
