package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.payledger.consensus.engine.Envelope;

/** The library's messages as bytes: a kind, then the protocol buffer. No other kind of message is ever parsed. */
final class Wire {
    /** A message's kind is its place here, so new ones go at the end. */
    private static final List<Message> KINDS = List.of(RpcRequests.AppendEntriesRequest.getDefaultInstance(),
            RpcRequests.AppendEntriesResponse.getDefaultInstance(), RpcRequests.RequestVoteRequest.getDefaultInstance(),
            RpcRequests.RequestVoteResponse.getDefaultInstance(), RpcRequests.TimeoutNowRequest.getDefaultInstance(),
            RpcRequests.TimeoutNowResponse.getDefaultInstance(),
            RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
            RpcRequests.InstallSnapshotResponse.getDefaultInstance(), RpcRequests.ErrorResponse.getDefaultInstance(),
            RpcRequests.PingRequest.getDefaultInstance());
    private static final List<Class<?>> TYPES = KINDS.stream().<Class<?>>map(Message::getClass).toList();

    private Wire() {}

    static byte[] request(int group, Message message) {
        return write(Envelope.allocate(group, 1 + message.getSerializedSize()), message);
    }

    static byte[] reply(Message message) {
        return write(ByteBuffer.allocate(1 + message.getSerializedSize()), message);
    }

    static Message parseRequest(byte[] bytes) throws InvalidProtocolBufferException {
        return parse(bytes, Envelope.BYTES);
    }

    static Message parseReply(byte[] bytes) throws InvalidProtocolBufferException {
        return parse(bytes, 0);
    }

    private static byte[] write(ByteBuffer buffer, Message message) {
        buffer.put((byte) TYPES.indexOf(message.getClass()));
        try {
            message.writeTo(CodedOutputStream.newInstance(buffer.array(), buffer.arrayOffset() + buffer.position(),
                    buffer.remaining()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return buffer.array();
    }

    private static Message parse(byte[] bytes, int at) throws InvalidProtocolBufferException {
        if (bytes.length <= at || bytes[at] < 0 || bytes[at] >= KINDS.size()) {
            throw new InvalidProtocolBufferException("an unknown kind of message");
        }
        // Entries are not copied out of the array, which nothing else holds.
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes, at + 1, bytes.length - at - 1).newCodedInput();
        in.enableAliasing(true);
        return KINDS.get(bytes[at]).getParserForType().parseFrom(in);
    }
}
