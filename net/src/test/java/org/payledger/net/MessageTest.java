package org.payledger.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MessageTest {
    private static final Message SAMPLE = new Message(Message.Kind.REPLY, 2, true, new int[]{8, 9}, 4, 5, 1L << 40,
            new byte[]{1, 2, 3, 4, 5});

    @Test
    void waitsForTheWholeMessage() {
        ByteBuf whole = encoded();
        for (int length = 0; length < SAMPLE.size(); length++) {
            ByteBuf part = whole.slice(0, length);
            assertThat(Message.readFrom(part)).isNull();
            assertThat(part.readerIndex()).isZero();
        }
        assertThat(Message.readFrom(whole)).usingRecursiveComparison().isEqualTo(SAMPLE);
    }

    @Test
    void aRelayPassesOnThatTheAnswererHasRoom() {
        ByteBuf wire = Unpooled.buffer();
        SAMPLE.withRoom().passedOnBy(9).writeTo(wire);
        assertThat(Message.readFrom(wire)).extracting("routed", "room").containsExactly(true, true);
    }

    @Test
    void detectsEveryFlippedBit() {
        for (int bit = 0; bit < 8 * SAMPLE.size(); bit++) {
            ByteBuf damaged = encoded();
            damaged.setByte(bit / 8, damaged.getByte(bit / 8) ^ (1 << (bit % 8)));
            assertThatThrownBy(() -> Message.readFrom(damaged)).isInstanceOf(CorruptedFrameException.class);
        }
    }

    @Test
    void refusesRandomBytes() {
        var random = new Random(7);
        for (int i = 0; i < 5_000; i++) {
            byte[] noise = new byte[Message.HEADER_BYTES + random.nextInt(100)];
            random.nextBytes(noise);
            assertThatThrownBy(() -> Message.readFrom(Unpooled.wrappedBuffer(noise)))
                    .isInstanceOf(CorruptedFrameException.class);
        }
    }

    private static ByteBuf encoded() {
        ByteBuf out = Unpooled.buffer();
        SAMPLE.writeTo(out);
        return out;
    }
}
