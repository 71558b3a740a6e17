package org.payledger.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Both ends prove that they are of one cluster, and hold its secret, before any message is parsed. Each sends a greeting (magic,
 * the oldest and newest versions that it speaks, its node, its process, a nonce), then an HMAC over its role, both
 * greetings and the cluster's id. All of it has a fixed size. On success this handler gives way to a {@link SocketConnection}.
 */
final class Handshake extends ByteToMessageDecoder {
    /**
     * Who this end is.
     *
     * @param secrets those that a peer may prove, of which this end proves the first
     */
    record Identity(String cluster, int node, long process, List<byte[]> secrets) {}

    /**
     * Versions cover the framing of messages, whose contents follow the cluster's version. Ranges must meet. All since 4 are
     * framed alike. From 0.6.0 on, each new cluster version raises the newest, to {@linkplain Connection#releasesBehind tell
     * releases apart}.
     */
    static final int OLDEST_VERSION = 4;
    static final int NEWEST_VERSION = 8;
    static final int MAGIC = 0x504c_4447;

    private static final int FIRST_RANGED_VERSION = 4;
    private static final int FIRST_VERSION_WITH_CLUSTER = 8;
    private static final int NONCE_BYTES = 16;
    private static final int NEWEST_OFFSET = 2 * Integer.BYTES;
    private static final int NODE_OFFSET = 3 * Integer.BYTES;
    private static final int GREETING_BYTES = NODE_OFFSET + Integer.BYTES + Long.BYTES + NONCE_BYTES;
    private static final int PROOF_BYTES = 32;
    private static final int TIMEOUT_MILLIS = 2_500;
    private static final String ALGORITHM = "HmacSHA256";
    private static final SecureRandom RANDOM = new SecureRandom();

    private final String cluster;
    private final List<byte[]> secrets;
    private final Provenance provenance;
    private final boolean connecting;
    private final CompletableFuture<Connection> result;
    private final byte[] ours;
    private byte @Nullable [] theirs;

    Handshake(Identity self, boolean connecting, Provenance provenance, CompletableFuture<Connection> result) {
        this.provenance = provenance;
        this.connecting = connecting;
        this.result = result;
        cluster = self.cluster();
        secrets = self.secrets();
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        ours = ByteBuffer.allocate(GREETING_BYTES).putInt(MAGIC).putInt(OLDEST_VERSION).putInt(NEWEST_VERSION)
                .putInt(self.node()).putLong(self.process()).put(nonce).array();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.writeAndFlush(Unpooled.wrappedBuffer(ours));
        context.executor().schedule(() -> fail(context, new SocketTimeoutException("it did not greet in time")),
                TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws GeneralSecurityException {
        if (result.isDone()) {
            in.skipBytes(in.readableBytes());
        } else if (theirs == null) {
            if (in.readableBytes() >= NODE_OFFSET) checkVersions(in);
            if (in.readableBytes() < GREETING_BYTES) return;
            theirs = new byte[GREETING_BYTES];
            in.readBytes(theirs);
            context.writeAndFlush(Unpooled.wrappedBuffer(proof(secrets.getFirst(), connecting, ours, theirs)));
        } else if (in.readableBytes() >= PROOF_BYTES) {
            byte[] given = new byte[PROOF_BYTES];
            in.readBytes(given);
            byte[] proved = secretBehind(given, theirs);
            ByteBuffer greeting = ByteBuffer.wrap(theirs).position(NODE_OFFSET);
            var connection = new SocketConnection(context.channel(), greeting.getInt(), greeting.getLong(),
                    Math.max(0, NEWEST_VERSION - greeting.getInt(NEWEST_OFFSET)));
            provenance.add(context.channel(), connection.node(), proved);
            context.pipeline().addLast(connection).remove(this);
            result.complete(connection);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        fail(context, new SocketException("it closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(context, cause);
    }

    private void fail(ChannelHandlerContext context, Throwable cause) {
        if (result.completeExceptionally(cause)) context.close();
    }

    private static void checkVersions(ByteBuf in) {
        int start = in.readerIndex();
        if (in.getInt(start) != MAGIC) {
            throw new DecoderException("it does not speak payledger's protocol, or only one of the two ends uses TLS");
        }
        int oldest = in.getInt(start + Integer.BYTES);
        // Before there were ranges, the next field was the node's number.
        int newest = oldest < FIRST_RANGED_VERSION ? oldest : in.getInt(start + NEWEST_OFFSET);
        if (oldest > NEWEST_VERSION || newest < OLDEST_VERSION) {
            String why = "it speaks protocol version " + oldest + ", and this node knows only " + OLDEST_VERSION
                    + " to "
                    + NEWEST_VERSION;
            throw newest < OLDEST_VERSION ? new OutdatedPeer(why) : new DecoderException(why);
        }
    }

    private byte[] secretBehind(byte[] given, byte[] greeting) throws GeneralSecurityException {
        for (byte[] secret : secrets) {
            if (MessageDigest.isEqual(given, proof(secret, !connecting, greeting, ours))) return secret;
        }
        throw new DecoderException("it does not hold this cluster's peer secret, or is of another cluster");
    }

    private byte[] proof(byte[] secret, boolean proverConnects, byte[] prover, byte[] verifier)
            throws GeneralSecurityException {
        var mac = Mac.getInstance(ALGORITHM);
        mac.init(new SecretKeySpec(secret, ALGORITHM));
        mac.update((byte) (proverConnects ? 1 : 0));
        mac.update(prover);
        mac.update(verifier);
        if (provesCluster(prover) && provesCluster(verifier)) mac.update(cluster.getBytes(UTF_8));
        return mac.doFinal();
    }

    private static boolean provesCluster(byte[] greeting) {
        return ByteBuffer.wrap(greeting).getInt(NEWEST_OFFSET) >= FIRST_VERSION_WITH_CLUSTER;
    }
}
