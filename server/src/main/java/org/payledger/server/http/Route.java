package org.payledger.server.http;

import io.netty.handler.codec.http.HttpMethod;

/** One endpoint. In the path, a segment such as {@code {id}} matches any one segment. */
public record Route(HttpMethod method, String path, Permission permission, int maxBodyBytes, Handler handler) {
    @Override
    public String toString() {
        return method + " " + path;
    }
}
