package holdfast.netty;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.ChannelPromise;
import java.net.SocketAddress;

/** What passes through a pipeline. */
enum Event {
  REGISTERED((handler, context, unused) -> handler.channelRegistered(context)),
  UNREGISTERED((handler, context, unused) -> handler.channelUnregistered(context)),
  ACTIVE((handler, context, unused) -> handler.channelActive(context)),
  INACTIVE((handler, context, unused) -> handler.channelInactive(context)),
  MESSAGE((handler, context, message) -> handler.channelRead(context, message)),
  READ_COMPLETE((handler, context, unused) -> handler.channelReadComplete(context)),
  USER((handler, context, event) -> handler.userEventTriggered(context, event)),
  WRITABILITY((handler, context, unused) -> handler.channelWritabilityChanged(context)),
  EXCEPTION((handler, context, cause) -> handler.exceptionCaught(context, (Throwable) cause)),
  BIND((handler, context, local, promise) -> handler.bind(context, (SocketAddress) local, promise)),
  READ((handler, context, unused, promise) -> handler.read(context)),
  WRITE((handler, context, message, promise) -> handler.write(context, message, promise)),
  FLUSH((handler, context, unused, promise) -> handler.flush(context)),
  CLOSE((handler, context, unused, promise) -> handler.close(context, promise));

  private interface In {
    void call(ChannelInboundHandler handler, Context context, Object argument) throws Exception;
  }

  private interface Out {
    void call(ChannelOutboundHandler handler, Context context, Object argument,
        ChannelPromise promise) throws Exception;
  }

  private final In in;
  private final Out out;

  Event(In in) {
    this.in = in;
    this.out = null;
  }

  Event(Out out) {
    this.in = null;
    this.out = out;
  }

  boolean isInbound() { return in != null; }

  boolean isOutput() { return this == WRITE || this == FLUSH || this == CLOSE; }

  boolean isFor(ChannelHandler handler) {
    return isInbound() ? handler instanceof ChannelInboundHandler
                       : handler instanceof ChannelOutboundHandler;
  }

  void call(ChannelHandler handler, Context context, Object argument, ChannelPromise promise)
      throws Exception {
    if (isInbound()) {
      in.call((ChannelInboundHandler) handler, context, argument);
    } else {
      out.call((ChannelOutboundHandler) handler, context, argument, promise);
    }
  }
}
