package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;

/** Puts our transport in place of the stock one. The library finds this class as a service. */
@SPI(priority = 1)
public final class RpcFactory implements RaftRpcFactory {
    /** The transport of the replica that is being made. */
    static final ScopedValue<Outbox> OUTBOX = ScopedValue.newInstance();

    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
        return OUTBOX.get();
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
        throw new UnsupportedOperationException("requests reach a replica through its Inbox");
    }

    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {}
}
