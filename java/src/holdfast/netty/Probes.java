package holdfast.netty;

import holdfast.internal.Saves;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.ByteToMessageCodec;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToMessageCodec;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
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
  private final Runnable onLateOutput;
  private List<ChannelHandler> arrangement = List.of();
  private volatile List<Decoder> decoders = List.of();
  private volatile boolean hasHeld;
  private volatile boolean hasSaved;

  /** {@code onLateOutput} runs when a decoder gives up what it held, and no message prompted it. */
  Probes(HoldfastChannel channel, Runnable onLateOutput) {
    this.channel = channel;
    this.onLateOutput = onLateOutput;
  }

  /** Puts them in place, again if handlers have come or gone. */
  void place() {
    ChannelPipeline pipeline = channel.pipeline();
    synchronized (pipeline) {  // As Netty does while another thread adds or removes a handler.
      if (!handlers().equals(arrangement)) placeIn(pipeline);
    }
  }

  /** Whether a decoder has input that it has not passed on, saved or answered. */
  boolean holding() {
    for (Decoder decoder : decoders) {
      if (decoder.holding && !decoder.context.isRemoved()) return true;
    }
    return false;
  }

  /** Whether that has been so at any time since {@link #forgetHolding}. */
  boolean hasHeld() { return hasHeld; }

  void forgetHolding() { hasHeld = false; }

  /** Whether a decoder has saved or loaded its fields, which may be ahead of an undone step. */
  boolean hasSaved() { return hasSaved; }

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
    boolean hasTaker = false;
    for (int i = names.size() - 1; i >= 0; i--) {
      ChannelHandlerContext context = pipeline.context(names.get(i));

      ChannelHandler handler = context.handler();
      EventExecutor thread = context.executor() == channel.eventLoop() ? null : context.executor();
      if (handler instanceof ChannelOutboundHandler) {
        pipeline.addAfter(thread, context.name(), null,
            AWAITS_FLUSH.get(handler.getClass()) ? new Queueing() : new Encoding());
      }
      if (decodesBytes(handler) || mayGather(handler)) {
        Decoder decoder = watch(context, hasTaker);
        pipeline.addBefore(thread, context.name(), null, decoder.new Entry());
        pipeline.addAfter(thread, context.name(), null, decoder.new Exit());
        found.add(decoder);
      }
      hasTaker |=
          handler instanceof ChannelInboundHandler && TAKES_MESSAGES.get(handler.getClass());
    }
    decoders = found;
    arrangement = handlers();
  }

  private List<ChannelHandler> handlers() {
    return new ArrayList<>(channel.pipeline().toMap().values());
  }

  private Decoder watch(ChannelHandlerContext context, boolean hasTaker) {
    Decoder decoder = new Decoder(context, hasTaker);
    decoder.holding = decoders.stream().anyMatch(old -> old.context == context && old.holding);
    return decoder;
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

  private static boolean decodesBytes(ChannelHandler handler) {
    return handler instanceof ByteToMessageDecoder || handler instanceof ByteToMessageCodec
        || handler instanceof CombinedChannelDuplexHandler;
  }

  /** A handler that channels may share has nothing of any one of them. */
  private static boolean mayGather(ChannelHandler handler) {
    return (handler instanceof MessageToMessageDecoder || handler instanceof MessageToMessageCodec)
        && !((ChannelHandlerAdapter) handler).isSharable();
  }

  private interface Probe extends ChannelHandler {}

  /** Its fields belong to the decoder's thread. */
  private final class Decoder {
    private final ChannelHandlerContext context;
    /** With no handler behind it that takes messages, its writes are its output. */
    private final boolean hasTaker;
    private volatile boolean holding;
    private Object input;
    private boolean gave;
    private boolean gaveInput;
    private boolean answered;
    private long usesBefore;

    Decoder(ChannelHandlerContext context, boolean hasTaker) {
      this.context = context;
      this.hasTaker = hasTaker;
    }

    /** To save or answer this input says nothing of what it held before. */
    private void noteNoOutput(boolean saved) {
      if (saved) hasSaved = true;
      if (!saved && !answered) holding = true;
      if (holding) hasHeld = true;
    }

    private void noteOutput() {
      gave = true;
      if ((holding || hasSaved) && input == null) onLateOutput.run();
      holding = false;
    }

    /** A decoder that uses the step in channelActive is taken to load its fields from it. */
    private void noteLoading() {
      if (CurrentStep.uses() != usesBefore) hasSaved = true;
    }

    private void checkAllWasRead(ByteBuf bytes) {
      boolean kept = bytes.isReadable() && bytes.refCnt() > 1 && !gaveInput;
      if (!kept || context.isRemoved() || !channel.isActive()) return;
      channel.blame(new IllegalStateException("a decoder has kept part of a message, which a crash"
          + " would lose: give the options the framing that the decoder expects"));
    }

    private final class Entry extends ChannelDuplexHandler implements Probe {
      @Override
      public void write(ChannelHandlerContext here, Object message, ChannelPromise promise) {
        answered = true;
        Scope scope = Scope.current();
        if (!hasTaker && scope != null && scope.connection() == channel.connection()) noteOutput();
        here.write(message, promise);
      }

      @Override
      public void channelActive(ChannelHandlerContext here) {
        usesBefore = CurrentStep.uses();
        here.fireChannelActive();
        noteLoading();
      }

      @Override
      public void channelRead(ChannelHandlerContext here, Object message) {
        ByteBuf bytes = decodesBytes(context.handler()) && message instanceof ByteBuf buffer
            ? buffer.retain()
            : null;
        input = message;
        gave = false;
        gaveInput = false;
        answered = false;
        long saves = Saves.count();
        here.fireChannelRead(message);
        input = null;
        // A decoder of bytes that is the last handler is the application, and could not be marked.
        if (!gave && (hasTaker || !decodesBytes(context.handler())))
          noteNoOutput(Saves.count() != saves);
        if (bytes == null) return;
        checkAllWasRead(bytes);
        bytes.release();
      }
    }

    private final class Exit extends ChannelInboundHandlerAdapter implements Probe {
      @Override
      public void channelActive(ChannelHandlerContext here) {
        noteLoading();
        here.fireChannelActive();
        usesBefore = CurrentStep.uses();
      }

      @Override
      public void channelRead(ChannelHandlerContext here, Object message) {
        gaveInput |= message == input;
        noteOutput();
        here.fireChannelRead(message);
      }
    }
  }

  /** Netty gives an encoder's exception to the write's promise alone, at which few look. */
  private static class Encoding extends ChannelOutboundHandlerAdapter implements Probe {
    @Override
    public void write(ChannelHandlerContext here, Object message, ChannelPromise promise) {
      Scope scope = Scope.current();
      here.write(message, promise);
      Throwable cause = promise.cause();
      if (scope == null || cause == null) return;
      if (cause instanceof IOException || cause instanceof CancellationException) return;
      scope.blame(cause);
    }
  }

  /**
   * A flush takes all that a handler has queued into the step that flushes. So before another step
   * uses the handler, the step whose writes are there flushes them.
   */
  private static final class Queueing extends Encoding {
    private Scope writer;

    @Override
    public void write(ChannelHandlerContext here, Object message, ChannelPromise promise) {
      flushOthers(here);
      super.write(here, message, promise);
      writer = Scope.current();
    }

    @Override
    public void flush(ChannelHandlerContext here) {
      flushOthers(here);
      writer = null;
      here.flush();
    }

    @Override
    public void close(ChannelHandlerContext here, ChannelPromise promise) {
      flushOthers(here);
      here.close(promise);
    }

    /** The probes are about to be placed anew. */
    @Override
    public void handlerRemoved(ChannelHandlerContext here) {
      flushOthers(here);
    }

    private void flushOthers(ChannelHandlerContext here) {
      Scope earlier = writer;
      if (earlier == null || earlier == Scope.current()) return;
      writer = null;
      earlier.runIfOpen(here::flush);
    }
  }
}
