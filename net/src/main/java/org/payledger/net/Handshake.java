package org.payledger.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Both ends prove that they hold the cluster's secret before any message is parsed. Each sends a greeting (magic,
 * version, its node number, a nonce), then an HMAC over its role and both greetings. All of it has a fixed size. On
 * success this handler fires {@link Done} and removes itself.
 */
final class Handshake extends ByteToMessageDecoder {
    /** The event that says which node is at the other end. */
    record Done(int node) {}

    /** Covers everything that nodes send each other, payloads included. */
    static final int VERSION = 3;
    static final int MAGIC = 0x504c_4447;
    private static final int NONCE_BYTES = 16;
    private static final int GREETING_BYTES = 3 * Integer.BYTES + NONCE_BYTES;
    private static final int PROOF_BYTES = 32;
    private static final int TIMEOUT_SECONDS = 5;
    private static final String ALGORITHM = "HmacSHA256";
    private static final SecureRandom RANDOM = new SecureRandom();

    private final byte[] secret;
    private final boolean connecting;
    private final byte[] ours;
    private byte @Nullable [] theirs;
    private boolean over;

    Handshake(int self, byte[] secret, boolean connecting) {
        this.secret = secret;
        this.connecting = connecting;
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        ours = ByteBuffer.allocate(GREETING_BYTES).putInt(MAGIC).putInt(VERSION).putInt(self).put(nonce).array();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.writeAndFlush(Unpooled.wrappedBuffer(ours));
        context.executor().schedule(() -> {
            if (!over) context.close();
        }, TIMEOUT_SECONDS, TimeUnit.SECONDS);
        context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws GeneralSecurityException {
        if (over) {
            in.skipBytes(in.readableBytes());
        } else if (theirs == null) {
            if (in.readableBytes() < GREETING_BYTES) return;
            if (in.getInt(in.readerIndex()) != MAGIC) {
                throw refuse("it does not speak payledger's protocol, or only one of the two ends uses TLS");
            }
            int version = in.getInt(in.readerIndex() + Integer.BYTES);
            if (version != VERSION) {
                throw refuse("it speaks protocol version " + version + ", and this node knows only version " + VERSION);
            }
            theirs = new byte[GREETING_BYTES];
            in.readBytes(theirs);
            context.writeAndFlush(Unpooled.wrappedBuffer(proof(connecting, ours, theirs)));
        } else if (in.readableBytes() >= PROOF_BYTES) {
            byte[] given = new byte[PROOF_BYTES];
            in.readBytes(given);
            if (!MessageDigest.isEqual(given, proof(!connecting, theirs, ours))) {
                throw refuse("it does not hold this cluster's peer secret");
            }
            over = true;
            context.fireUserEventTriggered(new Done(ByteBuffer.wrap(theirs).getInt(2 * Integer.BYTES)));
            context.pipeline().remove(this);
        }
    }

    private DecoderException refuse(String why) {
        over = true;
        return new DecoderException(why);
    }

    private byte[] proof(boolean proverConnects, byte[] prover, byte[] verifier) throws GeneralSecurityException {
        var mac = Mac.getInstance(ALGORITHM);
        mac.init(new SecretKeySpec(secret, ALGORITHM));
        mac.update((byte) (proverConnects ? 1 : 0));
        mac.update(prover);
        return mac.doFinal(verifier);
    }
}
