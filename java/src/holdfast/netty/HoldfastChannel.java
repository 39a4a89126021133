package holdfast.netty;

import holdfast.internal.Log;
import holdfast.internal.Lookups;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelId;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.DefaultChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;

/**
 * A connection that outlives the process. Its pipeline reads one whole message at a time, each in a
 * step, so no decoder has anything left over for a crash to lose. What the handlers write, to any
 * channel of the store, is part of that step.
 *
 * <p>After a restart the pipeline is built again, and channelActive has the connection's state.
 * What it writes, puts, sets or closes is dropped, since that was done when the connection opened.
 *
 * <p>close() is part of the current step too, and its future completes at once. closeFuture() and
 * channelInactive follow in the connection's CLOSED step, or in a step of their own if that has not
 * come after 2 s.
 */
public final class HoldfastChannel extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);

  private final HoldfastServerChannel server;
  private final long connection;
  private final int upstream;
  private final InetSocketAddress peer;
  private final InetSocketAddress local;
  private final ChannelConfig config = new Config();
  private final Output output;
  private final Input input;
  private final long builtIn = Scope.current().number();
  private volatile boolean open = true;
  /** Netty fires channelInactive only for a channel that was active until it closed it. */
  private volatile boolean retiring;
  private boolean flushesForClose;

  HoldfastChannel(HoldfastServerChannel server, long connection, int upstream,
      InetSocketAddress peer, Output output) {
    super(server, new Id(connection));
    this.server = server;
    this.connection = connection;
    this.upstream = upstream;
    this.peer = peer;
    this.local = Lookups.local(server.steps(), connection);
    this.output = output;
    this.input = new Input(this);
  }

  /** The same across crashes. Keep this, and not the channel, in a row. */
  public long connection() { return connection; }

  /** As {@link holdfast.Step#upstream} gives it, so -1 for a terminal. */
  public int upstream() { return upstream; }

  @Override
  public HoldfastServerChannel parent() {
    return server;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }

  @Override
  public boolean isOpen() {
    Scope scope = Scope.current();
    // Netty registers only an open channel, and a closed connection needs one for its CLOSED step.
    boolean isBeingBuilt = Scope.isReplaying() && scope.connection() == connection;
    return open && (retiring || isBeingBuilt || !output.isClosedFor(scope));
  }

  @Override
  public boolean isActive() {
    return isOpen() && server.isActive();
  }

  @Override
  public <T> Attribute<T> attr(AttributeKey<T> key) {
    Decoder.noteHidingPlace();
    return super.attr(key);
  }

  /** A decoder that loads its fields again has added its listeners already. */
  @Override
  public ChannelFuture closeFuture() {
    return Scope.isReloading() ? newPromise() : super.closeFuture();
  }

  /** A pipeline asks this for each event, so the current step learns whose it must flush. */
  @Override
  public EventLoop eventLoop() {
    EventLoop loop = super.eventLoop();
    Scope scope = Scope.current();
    if (scope != null) scope.touch(this);
    return loop;
  }

  @Override
  public Unsafe unsafe() {
    return ((NettyUnsafe) super.unsafe()).head;
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    if (loop == server.eventLoop()) return true;
    // No child could be served, and a wrong release must not end the sessions.
    server.fail(new IllegalStateException("the child group must be the server's own event loop"));
    return false;
  }

  @Override
  protected SocketAddress localAddress0() {
    return local;
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return peer;
  }

  @Override
  protected void doBind(SocketAddress unused) {
    throw new UnsupportedOperationException();
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doClose() {
    open = false;
  }

  @Override
  protected void doBeginRead() {
    input.askForRead(true);
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer unused) {
    throw new UnsupportedOperationException("writes go to writeInStep()");
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new NettyUnsafe();
  }

  @Override
  protected DefaultChannelPipeline newChannelPipeline() {
    return new DefaultChannelPipeline(this) {
      @Override
      protected void onUnhandledInboundException(Throwable cause) {
        if (!(cause instanceof Closed)) blame(cause);
      }
    };
  }

  Input input() { return input; }

  void placeProbes() {
    if (isRegistered() && !retiring) input.probes().place();
  }

  /** Undoes the current step, if there is one, for a fault of this pipeline's. For any thread. */
  void blame(Throwable cause) {
    Scope scope = Scope.current();
    if (scope != null) {
      scope.blame(cause);
    } else if (isActive()) {
      server.loop().execute(() -> server.probation().failed(Scope.Cause.BEGUN, connection, cause));
    }
  }

  /** The pipeline has lost something that it needs, through no fault of its own. */
  void reset(String why) {
    if (!isActive()) return;
    Log.warn("Resetting " + peer + ": " + why, null);
    server.children().abort(connection, true);
  }

  /** For a pipeline that is no longer in step with its connection's bytes. */
  boolean resetIfStreamCodec() {
    ChannelHandler codec = input.probes().streamCodec();
    if (codec != null) reset(codec.getClass().getName() + " has lost its place in the stream");
    return codec != null;
  }

  /** Whether that scope was made before this channel was. */
  boolean isNewerThan(long scope) { return scope < builtIn; }

  boolean isRetired() { return retiring; }

  /** Closes the channel and not its connection, in the current scope. */
  void retire() {
    input.rollBackUnread();
    if (!isRegistered()) return;
    retiring = true;
    super.unsafe().close(voidPromise());
  }

  void writeInStep(Object message, ChannelPromise promise) {
    Throwable refusal;
    try {
      refusal = tryWrite(message);
    } finally {
      ReferenceCountUtil.release(message);
    }
    if (refusal == null) {
      promise.trySuccess();
    } else {
      promise.tryFailure(refusal);
    }
  }

  void flushInStep() {
    if (Scope.current() != null) output.flush(Scope.current());
  }

  void closeInStep() {
    Scope scope = Scope.current();
    if (!isActive()) return;
    if (scope == null) {
      new Scope(server, Scope.Cause.CLOSING, connection).run(this::closeInStep);
      return;
    }
    boolean hasFailed = scope.connection() == connection && scope.lookForExceptionCaught();
    if (scope.cause() == Scope.Cause.REPLAY) {
      // An initializer that closes, for whatever reason, leaves no pipeline that could serve.
      if (hasFailed || pipeline().context(ChannelInitializer.class) != null) {
        blame(
            new IllegalStateException("the channel was closed while its pipeline was built again"));
      }
    } else if (hasFailed && server.probation().doubtsClose(this)) {
      blame(new Probation.ClosedAfterException());
    } else {
      flushBeforeClose();
      output.close(scope);
    }
  }

  /** Makes the handlers give up the writes that they have queued. One of them may close again. */
  private void flushBeforeClose() {
    if (flushesForClose) return;
    flushesForClose = true;
    flush();
    flushesForClose = false;
  }

  /** Returns why it could not, or null. */
  private Throwable tryWrite(Object message) {
    Scope scope = Scope.current();
    if (!isActive()) return new Closed();
    if (scope == null) return refuseWrite();
    if (!(message instanceof ByteBuf bytes)) {
      var refusal = new UnsupportedOperationException("a pipeline must turn each message into a"
          + " ByteBuf, and not leave a " + message.getClass().getName());
      blame(refusal);
      return refusal;
    }
    scope.touch(this);
    scope.flushAgain();
    if (scope.cause() == Scope.Cause.REPLAY) return null;
    return output.write(scope, ByteBufUtil.getBytes(bytes)) ? null : new Closed();
  }

  private IllegalStateException refuseWrite() {
    var refusal = new IllegalStateException("a write outside any step, which a crash would lose:"
        + " see StepExecutorGroup, CurrentStep and HoldfastEventLoop.begin()");
    // Few look at the result of a write.
    server.loop().executeOutsideSteps(() -> {
      input.failHeldSteps(refusal);
      pipeline().fireExceptionCaught(refusal);
    });
    return refusal;
  }

  /** The failure of a write to a connection that has ended, which is no fault of the writer's. */
  private static final class Closed extends ClosedChannelException {
    private static final long serialVersionUID = 1;
  }

  private final class NettyUnsafe extends AbstractUnsafe {
    private final Head head = new Head(HoldfastChannel.this, this);

    @Override
    public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
      safeSetFailure(promise, new UnsupportedOperationException("list upstreams in the options"));
    }
  }

  private final class Config extends DefaultChannelConfig {
    Config() { super(HoldfastChannel.this); }

    /** The library turns these two on for every session. */
    @Override
    public <T> boolean setOption(ChannelOption<T> option, T value) {
      boolean always = option == ChannelOption.TCP_NODELAY || option == ChannelOption.SO_KEEPALIVE;
      return always ? Boolean.TRUE.equals(value) : super.setOption(option, value);
    }

    @Override
    protected void autoReadCleared() {
      if (isRegistered() && !eventLoop().inEventLoop()) {
        eventLoop().execute(this::autoReadCleared);
      } else {
        input.askForRead(false);
      }
    }
  }

  /** Unlike Netty's own, it is the same after a restart. */
  private record Id(long connection) implements ChannelId {
    @Override
    public String asShortText() {
      return Long.toHexString(connection);
    }

    @Override
    public String asLongText() {
      return asShortText();
    }

    @Override
    public int compareTo(ChannelId other) {
      return asLongText().compareTo(other.asLongText());
    }
  }
}
