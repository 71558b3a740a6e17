package org.payledger.tools.chaos.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** An HTTP answer. Status 0 stands for none, and then the body says why. */
public record Reply(int status, boolean replayed, byte[] body) {
    public static Reply none(String why) {
        return new Reply(0, false, why.getBytes(UTF_8));
    }

    /** Not final. That includes 401, which a node whose clock is wrong gives a good signature; processors resend. */
    public boolean unknown() {
        return status == 0 || status == 401 || status == 429 || status >= 500;
    }

    public boolean succeeded() {
        return status / 100 == 2;
    }

    /** Whether Stripe's endpoint has acknowledged an event, and says that it has listed an exception for it. */
    public boolean isException() {
        return status == 200 && Views.JSON.readTree(body).path("status").stringValue("").equals("exception");
    }

    /** The refusal's code, or the empty string for a success. */
    public String code() {
        return succeeded() ? "" : as(Views.Problem.class).code();
    }

    public <T> T as(Class<T> view) {
        return Views.JSON.readValue(body, view);
    }

    public boolean sameResult(Reply other) {
        return status == other.status && Arrays.equals(body, other.body);
    }

    @Override
    public String toString() {
        return status + (replayed ? " replayed " : " ") + new String(body, UTF_8);
    }
}
