/**
 * HTTP and JSON plumbing: connections, limits, the route table and error documents. It knows no endpoint.
 *
 * <p>A connection belongs to one event loop. Handlers are called on that loop and must not block it; their futures may
 * complete on any thread. Pipelined requests run concurrently and are answered in order.
 *
 * <p>A request is read where it lies: {@code RequestReader} cuts a {@code Socket}'s bytes into heads and bodies, and
 * {@code JsonText} marks where a body's values are. Its answer goes from {@code AnswerWriter} into the connection's next
 * write, of which each turn has one.
 *
 * <p>A socket that begins with the preface of HTTP/2 passes to an {@code Http2Session}, which gives each request a
 * {@code Connection} of its own.
 *
 * <p>Three bounds keep callers from stopping a node. {@code Admission} bounds the work under way, {@code Occupancy} the
 * connections and their memory, and {@code Loop} the time for which they hold an event loop.
 */
package org.payledger.server.http;
