package org.payledger.net;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import java.nio.channels.spi.SelectorProvider;

/** How sockets reach the kernel. The system property {@code payledger.transport} picks one, to compare them. */
public enum Transport {
    NIO, EPOLL, IO_URING;

    public static final Transport CHOSEN = valueOf(System.getProperty("payledger.transport", "NIO"));

    /** The strategy is of no use to io_uring, whose loops never gather. */
    IoHandlerFactory loops(SelectStrategyFactory strategy) {
        return switch (this) {
            case NIO -> NioIoHandler.newFactory(SelectorProvider.provider(), strategy);
            case EPOLL -> EpollIoHandler.newFactory(0, strategy);
            case IO_URING -> IoUringIoHandler.newFactory();
        };
    }

    public Class<? extends ServerSocketChannel> listening() {
        return switch (this) {
            case NIO -> NioServerSocketChannel.class;
            case EPOLL -> EpollServerSocketChannel.class;
            case IO_URING -> IoUringServerSocketChannel.class;
        };
    }

    public Class<? extends SocketChannel> connecting() {
        return switch (this) {
            case NIO -> NioSocketChannel.class;
            case EPOLL -> EpollSocketChannel.class;
            case IO_URING -> IoUringSocketChannel.class;
        };
    }
}
