package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Netty's parser, asked for one part of a request at a time. In a pipeline it would parse all that a socket gave, however
 * long that took and whether or not there was room for it. Here the rest waits as bytes.
 */
final class RequestReader extends HttpRequestDecoder {
    /** A parsed header takes about a hundred bytes however short it is, so their number needs its own limit. */
    private static final class BoundedHeaders extends DefaultHttpHeaders {
        @Override
        public HttpHeaders add(CharSequence name, Object value) {
            if (size() == Limits.HEADER_FIELDS) throw new TooLongHttpHeaderException();
            return super.add(name, value);
        }
    }

    private static final HttpHeadersFactory HEADERS = new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
            return new BoundedHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
            return new BoundedHeaders();
        }
    };
    private static final HttpDecoderConfig CONFIG = new HttpDecoderConfig()
            .setMaxInitialLineLength(Limits.REQUEST_LINE_BYTES).setMaxHeaderSize(Limits.HEADER_BYTES)
            .setMaxChunkSize(Limits.LARGE_BODY_BYTES).setHeadersFactory(HEADERS).setTrailersFactory(HEADERS);

    private final ChannelHandlerContext context;
    private final List<Object> parsed = new ArrayList<>(2);
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    /** What the parser has taken since it last gave a part. */
    private int takenBytes;
    private boolean midRequest;

    RequestReader(ChannelHandlerContext context) {
        super(CONFIG);
        this.context = context;
    }

    /** Takes over the buffer. */
    void add(ByteBuf bytes) {
        if (input.isReadable()) {
            input = MERGE_CUMULATOR.cumulate(context.alloc(), input.discardSomeReadBytes(), bytes);
        } else {
            input.release();
            input = bytes;
        }
    }

    /** The next head or piece of a body, to be released before the next call to {@link #add}; null if none is whole. */
    @Nullable
    HttpObject next() throws Exception {
        while (parsed.isEmpty() && input.isReadable()) {
            int before = input.readableBytes();
            midRequest = true;
            decode(context, input, parsed);
            takenBytes += before - input.readableBytes();
            if (input.readableBytes() == before) break;
        }
        if (!input.isReadable()) dropInput();
        if (parsed.isEmpty()) return null;
        takenBytes = 0;
        HttpObject part = (HttpObject) parsed.removeFirst();
        if (part instanceof LastHttpContent) midRequest = false;
        return part;
    }

    /** Whether some of a request has been parsed, and not all. */
    boolean isMidRequest() {
        return midRequest;
    }

    int unparsedBytes() {
        return input.readableBytes();
    }

    /** About how much memory this holds. Parsed headers are several times the size of their text. */
    int heldBytes() {
        return input.capacity() + 4 * takenBytes;
    }

    /** Forgets all input. Nothing more can be parsed after this. */
    void discard() {
        dropInput();
        parsed.forEach(ReferenceCountUtil::release);
        parsed.clear();
        takenBytes = 0;
    }

    private void dropInput() {
        input.release();
        input = Unpooled.EMPTY_BUFFER;
    }
}
