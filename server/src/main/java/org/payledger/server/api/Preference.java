package org.payledger.server.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.payledger.server.http.Header;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;

/** How much a caller wants to hear of what a write made. It is the {@code return} preference of RFC 7240. */
enum Preference {
    /** The whole document. */
    REPRESENTATION,
    /** Only its id. */
    MINIMAL;

    private static final String USUAL_SPELLING = "return=minimal";
    private static final String APPLIED = Response.line("Preference-Applied", USUAL_SPELLING);
    private static final Pattern RETURN = Pattern.compile("(?:^|,)[ \\t]*+return[ \\t]*+=[ \\t]*+\"?([^\",; \\t]*+)",
            Pattern.CASE_INSENSITIVE);

    /** The first that the request states counts, and one that is not understood is ignored. */
    static Preference of(Request request) {
        String stated = request.listHeader(Header.PREFER);
        if (stated.isEmpty()) return REPRESENTATION;
        if (stated.equals(USUAL_SPELLING)) return MINIMAL;
        Matcher first = RETURN.matcher(stated);
        return first.find() && first.group(1).equals("minimal") ? MINIMAL : REPRESENTATION;
    }

    /** Tells the caller, if this shaped the answer. */
    Response mark(Response response) {
        return this == MINIMAL && response.status() < 300
                ? response.withLine(APPLIED)
                : response;
    }
}
