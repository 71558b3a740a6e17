package org.payledger.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.function.Predicate;

/** Where a node's HTTP/2 differs from Netty's defaults, so that it has the limits and the refusals of HTTP/1.1. */
final class Http2Rules extends AbstractHttp2ConnectionHandlerBuilder<Http2ConnectionHandler, Http2Rules> {
    /** The largest head that HTTP/1.1 takes is smaller, so one that is a little too large gets the same refusal. */
    static final int HEAD_BYTES = 32 << 10;
    /** A client may send a frame for each write of its program, even an empty one. */
    private static final int MOST_EMPTY_FRAMES = 1000;

    private final Predicate<Http2Exception.StreamException> answers;

    /** @param answers may answer a request that Netty has found fault with, whose stream is otherwise reset */
    Http2Rules(Http2FrameListener frames, Predicate<Http2Exception.StreamException> answers) {
        this.answers = answers;
        // A caller whose node has stalled may give up all its requests at once.
        frameListener(frames)
                .initialSettings(new Http2Settings().maxConcurrentStreams(Limits.HTTP2_REQUESTS)
                        .initialWindowSize(Limits.BODY_BYTES).maxHeaderListSize(HEAD_BYTES))
                .validateRequiredPseudoHeaders(true).decoderEnforceMaxRstFramesPerWindow(2 * Limits.HTTP2_REQUESTS, 1)
                .encoderEnforceMaxRstFramesPerWindow(2 * Limits.HTTP2_REQUESTS, 1)
                .decoderEnforceMaxConsecutiveEmptyDataFrames(MOST_EMPTY_FRAMES)
                .headerSensitivityDetector((name, _) -> HttpHeaderNames.CONTENT_LENGTH.contentEquals(name));
    }

    Http2ConnectionHandler handlerOf(Http2Connection connection) {
        return connection(connection).build();
    }

    @Override
    protected Http2ConnectionHandler build(Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder,
            Http2Settings settings) {
        return new Http2ConnectionHandler(decoder, encoder, settings, true) {
            @Override
            protected void onStreamError(ChannelHandlerContext context, boolean outbound, Throwable cause,
                    Http2Exception.StreamException fault) {
                if (outbound || !answers.test(fault)) super.onStreamError(context, outbound, cause, fault);
            }
        };
    }
}
