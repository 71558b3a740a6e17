package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import org.payledger.net.Service;

/** Lets a test pick out the library's requests on the network. */
public final class Messages {
    private Messages() {}

    public static boolean isInstall(Service service, byte[] request) {
        return is(RpcRequests.InstallSnapshotRequest.class, service, request);
    }

    public static boolean isVote(Service service, byte[] request) {
        return is(RpcRequests.RequestVoteRequest.class, service, request);
    }

    private static boolean is(Class<?> kind, Service service, byte[] request) {
        try {
            return service == Service.RAFT && kind.isInstance(Wire.parseRequest(request));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
