package org.payledger.client.model;

/**
 * Why a request did not succeed.
 *
 * @param status the HTTP status, or 0 if no node answered
 * @param code a stable name, such as {@code insufficient_funds}
 */
public record Problem(int status, String code, String detail) {
    @Override
    public String toString() {
        return detail.isEmpty() ? code : code + ": " + detail;
    }
}
