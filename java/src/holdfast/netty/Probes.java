package holdfast.netty;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;

/**
 * Handlers on both sides of each decoder and behind each encoder of a pipeline. They see what Netty
 * tells no channel: that a decoder has kept its input, that an encoder has thrown, or whose writes
 * a handler has queued.
 */
final class Probes {
  /** Netty's own handlers whose state is that of a whole stream. */
  private static final List<String> STREAM_CODECS =
      List.of("io.netty.handler.codec.compression.", "io.netty.handler.ssl.");

  private static final ClassValue<Boolean> TAKES_MESSAGES =
      hasOwn("channelRead", ChannelHandlerContext.class, Object.class);
  private static final ClassValue<Boolean> AWAITS_FLUSH =
      hasOwn("flush", ChannelHandlerContext.class);

  private static final ClassValue<Boolean> IS_STREAM_CODEC = new ClassValue<>() {
    @Override
    protected Boolean computeValue(Class<?> type) {
      return STREAM_CODECS.stream().anyMatch(type.getName()::startsWith)
          || type.getSuperclass() != null && get(type.getSuperclass());
    }
  };

  private final HoldfastChannel channel;
  private List<ChannelHandler> arrangement = List.of();
  private volatile List<Decoder> decoders = List.of();
  private volatile List<Queueing> queues = List.of();

  Probes(HoldfastChannel channel) { this.channel = channel; }

  /** Puts them in place, again if handlers have come or gone. Returns the other handlers. */
  List<ChannelHandler> place() {
    ChannelPipeline pipeline = channel.pipeline();
    synchronized (pipeline) {  // As Netty does while another thread adds or removes a handler.
      if (!handlers().equals(arrangement)) placeIn(pipeline);
      return arrangement.stream().filter(handler -> !(handler instanceof Probe)).toList();
    }
  }

  /** Runs a timer of this channel's, which may use any handler on the same thread. */
  void runTimer(Runnable timer) {
    queues.forEach(Queueing::flushOthers);
    Runnable watched = timer;
    for (Decoder decoder : decoders) {
      Runnable inner = watched;
      watched = () -> decoder.watch(inner);
    }
    watched.run();
  }

  List<Decoder> decoders() { return decoders; }

  /** Null, or a handler that cannot go on once it has missed or repeated any part of its stream. */
  ChannelHandler streamCodec() {
    for (ChannelHandler handler : handlers()) {
      if (IS_STREAM_CODEC.get(handler.getClass())) return handler;
    }
    return null;
  }

  private void placeIn(ChannelPipeline pipeline) {
    handlers().stream().filter(Probe.class ::isInstance).forEach(pipeline::remove);
    List<String> names = new ArrayList<>(pipeline.toMap().keySet());
    List<Decoder> found = new ArrayList<>();
    List<Queueing> queueing = new ArrayList<>();
    boolean hasTaker = false;
    for (int i = names.size() - 1; i >= 0; i--) {
      ChannelHandlerContext context = pipeline.context(names.get(i));
      ChannelHandler handler = context.handler();
      EventExecutor thread = context.executor() == channel.eventLoop() ? null : context.executor();
      if (handler instanceof ChannelOutboundHandler && AWAITS_FLUSH.get(handler.getClass())) {
        Queueing queue = new Queueing();
        pipeline.addBefore(thread, context.name(), null, queue.new Inbound());
        pipeline.addAfter(thread, context.name(), null, queue);
        queueing.add(queue);
      } else if (handler instanceof ChannelOutboundHandler) {
        pipeline.addAfter(thread, context.name(), null, new Encoding());
      }
      if (Decoder.isOne(handler)) {
        Decoder decoder = watch(context);
        pipeline.addBefore(thread, context.name(), null, decoder.newEntry(hasTaker));
        pipeline.addAfter(thread, context.name(), null, decoder.newExit());
        found.add(decoder);
      }
      hasTaker |=
          handler instanceof ChannelInboundHandler && TAKES_MESSAGES.get(handler.getClass());
    }
    decoders = found;
    queues = queueing;
    arrangement = handlers();
  }

  private List<ChannelHandler> handlers() {
    return new ArrayList<>(channel.pipeline().toMap().values());
  }

  private Decoder watch(ChannelHandlerContext context) {
    return decoders.stream()
        .filter(known -> known.context() == context)
        .findAny()
        .orElseGet(() -> new Decoder(channel, context));
  }

  /** Whether a handler does more in that method than Netty's adapters, which pass the event on. */
  private static ClassValue<Boolean> hasOwn(String method, Class<?>... parameters) {
    List<Class<?>> adapters = List.of(ChannelInboundHandlerAdapter.class,
        ChannelOutboundHandlerAdapter.class, ChannelDuplexHandler.class);
    return new ClassValue<>() {
      @Override
      protected Boolean computeValue(Class<?> type) {
        try {
          return !adapters.contains(type.getMethod(method, parameters).getDeclaringClass());
        } catch (NoSuchMethodException otherDirection) {
          return false;
        }
      }
    };
  }

  interface Probe extends ChannelHandler {}

  /** Netty gives an encoder's exception to the write's promise alone, at which few look. */
  private static class Encoding extends ChannelOutboundHandlerAdapter implements Probe {
    @Override
    public void write(ChannelHandlerContext here, Object message, ChannelPromise promise) {
      Scope scope = Scope.current();
      here.write(message, promise);
      Throwable cause = promise.cause();
      if (scope == null || cause == null) return;
      boolean hasEnded = cause instanceof IOException && !here.channel().isActive();
      if (hasEnded || cause instanceof ClosedChannelException) return;
      if (!(cause instanceof CancellationException)) scope.blame(cause);
    }
  }

  /**
   * A flush takes all that a handler has queued into the step that flushes. So before another step
   * uses the handler, the step whose writes are there flushes them.
   */
  private static final class Queueing extends Encoding {
    private ChannelHandlerContext context;
    private volatile Scope writer;

    @Override
    public void write(ChannelHandlerContext here, Object message, ChannelPromise promise) {
      flushOthers();
      super.write(here, message, promise);
      context = here;
      writer = Scope.current();
    }

    @Override
    public void flush(ChannelHandlerContext here) {
      flushOthers();
      writer = null;
      here.flush();
    }

    @Override
    public void close(ChannelHandlerContext here, ChannelPromise promise) {
      flushOthers();
      here.close(promise);
    }

    /** The probes are about to be placed anew. */
    @Override
    public void handlerRemoved(ChannelHandlerContext here) {
      flushOthers();
    }

    private void flushOthers() {
      Scope earlier = writer;
      if (earlier == null || earlier == Scope.current()) return;
      if (!context.executor().inEventLoop()) return;
      writer = null;
      earlier.runIfOpen(context::flush);
    }

    /** The handler may empty its queue at any of these events. */
    private final class Inbound extends ChannelInboundHandlerAdapter implements Probe {
      @Override
      public void channelRead(ChannelHandlerContext here, Object message) {
        flushOthers();
        here.fireChannelRead(message);
      }

      @Override
      public void channelReadComplete(ChannelHandlerContext here) {
        flushOthers();
        here.fireChannelReadComplete();
      }

      @Override
      public void userEventTriggered(ChannelHandlerContext here, Object event) {
        flushOthers();
        here.fireUserEventTriggered(event);
      }
    }
  }
}
