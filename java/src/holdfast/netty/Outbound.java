package holdfast.netty;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelProgressivePromise;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelProgressivePromise;
import java.net.SocketAddress;
import java.util.Objects;

/** The methods of ChannelOutboundInvoker, which a channel, a pipeline and a context all have. */
abstract class Outbound<T> {
  /** The argument and the promise are null if the event has none. Returns this. */
  abstract T pass(Event event, Object argument, ChannelPromise promise);

  abstract PipedChannel owner();

  public T read() { return pass(Event.READ, null, null); }

  public T flush() { return pass(Event.FLUSH, null, null); }

  public ChannelFuture write(Object message) { return write(message, newPromise()); }

  public ChannelFuture write(Object message, ChannelPromise promise) {
    return ask(Event.WRITE, Objects.requireNonNull(message), promise);
  }

  public ChannelFuture writeAndFlush(Object message) {
    return writeAndFlush(message, newPromise());
  }

  public ChannelFuture writeAndFlush(Object message, ChannelPromise promise) {
    write(message, promise);
    flush();
    return promise;
  }

  public ChannelFuture close() { return close(newPromise()); }

  public ChannelFuture close(ChannelPromise promise) { return ask(Event.CLOSE, null, promise); }

  public ChannelFuture disconnect() { return close(); }

  public ChannelFuture disconnect(ChannelPromise promise) { return close(promise); }

  public ChannelFuture bind(SocketAddress local) { return bind(local, newPromise()); }

  public ChannelFuture bind(SocketAddress local, ChannelPromise promise) {
    return ask(Event.BIND, local, promise);
  }

  public ChannelFuture connect(SocketAddress remote) { return connect(remote, newPromise()); }

  public ChannelFuture connect(SocketAddress remote, SocketAddress local) {
    return connect(remote);
  }

  public ChannelFuture connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
    return connect(remote, promise);
  }

  public ChannelFuture connect(SocketAddress remote, ChannelPromise promise) {
    return promise.setFailure(new UnsupportedOperationException("list upstreams in the options"));
  }

  public ChannelFuture deregister() { return deregister(newPromise()); }

  public ChannelFuture deregister(ChannelPromise promise) {
    return promise.setFailure(new UnsupportedOperationException("a channel stays on its loop"));
  }

  public ChannelPromise newPromise() { return new Listeners.OfChannel(owner()); }

  public ChannelPromise voidPromise() { return newPromise(); }

  public ChannelProgressivePromise newProgressivePromise() {
    return new DefaultChannelProgressivePromise(owner());
  }

  public ChannelFuture newSucceededFuture() { return newPromise().setSuccess(); }

  public ChannelFuture newFailedFuture(Throwable cause) { return newPromise().setFailure(cause); }

  private ChannelFuture ask(Event event, Object argument, ChannelPromise promise) {
    pass(event, argument, Objects.requireNonNull(promise));
    return promise;
  }
}
