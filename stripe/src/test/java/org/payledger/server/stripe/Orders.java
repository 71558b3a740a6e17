package org.payledger.server.stripe;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every order of a story's steps, each of which is a letter. */
final class Orders {
    private Orders() {}

    static Stream<String> of(String steps) {
        if (steps.length() == 1) return Stream.of(steps);
        return of(steps.substring(1)).flatMap(rest -> IntStream.rangeClosed(0, rest.length())
                .mapToObj(at -> rest.substring(0, at) + steps.charAt(0) + rest.substring(at)));
    }
}
