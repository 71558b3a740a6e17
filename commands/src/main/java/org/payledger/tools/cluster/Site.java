package org.payledger.tools.cluster;

import java.util.HashSet;
import java.util.List;
import org.payledger.net.Address;
import org.payledger.tools.cli.CommandFailure;

/**
 * Where a node is to run.
 *
 * @param zone empty if none was given
 */
public record Site(Address http, Address peer, String zone) {
    static final String SYNTAX = "HOST[:PORT][@ZONE]";
    static final String HELP = "Clients use PORT (default: 7400), and other nodes the port after it.";
    private static final int DEFAULT_PORT = 7400;

    /** Reads {@link #SYNTAX}. */
    public static Site parse(String text) {
        int at = text.indexOf('@');
        String address = (at < 0 ? text : text.substring(0, at)).strip();
        try {
            Address http = Address.parse(address.matches(".*:[^\\]]*") ? address : address + ":" + DEFAULT_PORT);
            return new Site(http, new Address(http.host(), http.port() + 1),
                    at < 0 ? "" : text.substring(at + 1).strip());
        } catch (IllegalArgumentException _) {
            throw new CommandFailure("'" + text + "' is not " + SYNTAX + ", with a port from 1 to 65534");
        }
    }

    /** Refuses sites that could not all listen. */
    static void requireDistinct(List<Site> sites) {
        var taken = new HashSet<Address>();
        for (Site site : sites) {
            for (Address address : List.of(site.http, site.peer)) {
                if (!taken.add(address)) {
                    throw new CommandFailure(address + " is used twice: each node takes its port and the one after it");
                }
            }
        }
    }

    String url(boolean tls) {
        return (tls ? "https://" : "http://") + http;
    }
}
