package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import java.util.concurrent.CompletableFuture;
import org.payledger.net.Network;

/** The way back to the peer that made a request. Only the first response is sent. */
final class Answer extends RpcRequestClosure {
    final CompletableFuture<Void> sent = new CompletableFuture<>();
    private final Network.Responder responder;

    Answer(Network.Responder responder) {
        super(null);
        this.responder = responder;
    }

    static Message error(String why) {
        return error(RaftError.EINTERNAL, why);
    }

    static Message error(RaftError code, String why) {
        return ErrorResponse.newBuilder().setErrorCode(code.getNumber()).setErrorMsg(why).build();
    }

    @Override
    public void sendResponse(Message response) {
        if (sent.complete(null)) responder.reply(Wire.reply(response));
    }
}
