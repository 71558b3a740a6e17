package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Service;

/** Lets a test pick out the library's requests on the network. */
public final class Messages {
    private Messages() {}

    public static boolean isInstall(Service service, byte[] request) {
        return parse(service, request) instanceof RpcRequests.InstallSnapshotRequest;
    }

    public static boolean hasEntries(Service service, byte[] request) {
        return parse(service, request) instanceof RpcRequests.AppendEntriesRequest append
                && append.getEntriesCount() > 0;
    }

    public static boolean isHeartbeat(Service service, byte[] request) {
        return parse(service, request) instanceof RpcRequests.AppendEntriesRequest append && !append.hasData();
    }

    public static boolean isProbe(Service service, byte[] request) {
        return parse(service, request) instanceof RpcRequests.AppendEntriesRequest append && append.hasData()
                && append.getEntriesCount() == 0;
    }

    public static boolean isVote(Service service, byte[] request) {
        return parse(service, request) instanceof RpcRequests.RequestVoteRequest;
    }

    private static @Nullable Message parse(Service service, byte[] request) {
        try {
            return service == Service.RAFT ? Wire.parseRequest(request) : null;
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
