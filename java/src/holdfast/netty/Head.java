package holdfast.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import java.net.SocketAddress;

/**
 * What a pipeline's outbound events end in. Netty's own would close the channel at once and keep
 * all steps' writes in one buffer, and its methods for that are final. This gives them to the
 * channel, which makes them part of the current step, and passes the rest on.
 */
final class Head implements Channel.Unsafe {
  private final HoldfastChannel channel;
  private final Channel.Unsafe netty;

  Head(HoldfastChannel channel, Channel.Unsafe netty) {
    this.channel = channel;
    this.netty = netty;
  }

  @Override
  public void write(Object message, ChannelPromise promise) {
    channel.writeInStep(message, promise);
  }

  @Override
  public void flush() {
    channel.flushInStep();
  }

  @Override
  public void close(ChannelPromise promise) {
    channel.closeInStep();
    promise.trySuccess();
  }

  @Override
  public void disconnect(ChannelPromise promise) {
    close(promise);
  }

  /** Netty completes the promise once the initializer has run, and before channelActive. */
  @Override
  public void register(EventLoop loop, ChannelPromise promise) {
    netty.register(loop, promise.addListener(unused -> channel.placeProbes()));
  }

  @Override
  @SuppressWarnings("deprecation")
  public RecvByteBufAllocator.Handle recvBufAllocHandle() {
    return netty.recvBufAllocHandle();
  }

  @Override
  public SocketAddress localAddress() {
    return netty.localAddress();
  }

  @Override
  public SocketAddress remoteAddress() {
    return netty.remoteAddress();
  }

  @Override
  public void bind(SocketAddress local, ChannelPromise promise) {
    netty.bind(local, promise);
  }

  @Override
  public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
    netty.connect(remote, local, promise);
  }

  @Override
  public void closeForcibly() {
    netty.closeForcibly();
  }

  @Override
  public void deregister(ChannelPromise promise) {
    netty.deregister(promise);
  }

  @Override
  public void beginRead() {
    netty.beginRead();
  }

  @Override
  public ChannelPromise voidPromise() {
    return netty.voidPromise();
  }

  @Override
  public ChannelOutboundBuffer outboundBuffer() {
    return netty.outboundBuffer();
  }
}
