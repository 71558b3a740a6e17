package org.payledger.net;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands each request to the handler of its service. */
final class Services {
    private static final Logger LOG = LoggerFactory.getLogger(Services.class);

    private final Map<Integer, Network.Handler> handlers = new ConcurrentHashMap<>();

    void set(Service service, Network.Handler handler) {
        handlers.put(service.ordinal(), handler);
    }

    void handle(int service, int fromNode, byte[] request, Network.Responder responder) {
        var handler = handlers.get(service);
        if (handler == null) {
            responder.refuse("service " + service + " is not running");
            return;
        }
        try {
            handler.handle(fromNode, request, responder);
        } catch (RuntimeException e) {
            LOG.warn("Service {} failed on a request from node {}", service, fromNode, e);
            responder.refuse(e.toString());
        }
    }
}
