package org.payledger.client.model;

/**
 * Why a request did not succeed.
 *
 * @param status the HTTP status, or 0 if there was no answer from the ledger
 * @param code a stable name, such as {@code insufficient_funds}
 */
public record Problem(int status, String code, String detail) {
    /** Whether a node said no, so that sending the same request again will not help until the cause is mended. */
    public boolean isRejection() {
        return status / 100 == 4 && status != 429;
    }

    @Override
    public String toString() {
        return detail.isEmpty() ? code : code + ": " + detail;
    }
}
