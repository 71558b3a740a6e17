package org.payledger.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Something that a processor said, or never said, and that an operator should look at. */
public record ExceptionCase(String id, String kind, String subject, String detail, Instant created, String status,
        @Nullable String note) {}
