package org.payledger.client.model;

import tools.jackson.databind.JsonNode;

/** What a keyed request was first answered: an HTTP status, and a document or a problem. */
public record FirstAnswer(int status, JsonNode body) {}
