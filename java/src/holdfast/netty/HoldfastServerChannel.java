package holdfast.netty;

import holdfast.HoldfastException;
import holdfast.Options;
import holdfast.Step;
import holdfast.Steps;
import holdfast.internal.Log;
import io.netty.channel.AbstractServerChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.DefaultChannelPipeline;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;

/**
 * A store and its listener, in place of NioServerSocketChannel. Its children are the terminals and
 * the upstreams. Its own pipeline gets each DUE and CLOSED {@link Step} as a user event.
 *
 * <p>Closing it holds the sessions for a successor, so its children get no channelInactive. If
 * serving ends by itself, as after a takeover, the pipeline gets the exception and then it closes.
 */
public final class HoldfastServerChannel extends AbstractServerChannel {
  private static final int STEPS_AT_A_TIME = 64;
  /** How often a standby with no traffic looks whether the store has become its own. */
  private static final Duration LOOK_FOR_SESSIONS = Duration.ofMillis(100);

  private final ChannelConfig config = new DefaultChannelConfig(this);
  private final Children children = new Children(this);
  private final Replays replays = new Replays(this);
  private final Probation probation = new Probation(this);
  private volatile Steps steps;
  private volatile boolean open = true;
  private InetSocketAddress address;
  private boolean allowsHalfClose;

  /**
   * The channel of that connection. Null until its OPENED step is committed, and once it has ended.
   * Safe from any thread.
   */
  public HoldfastChannel channel(long connection) {
    if (connection == 0 || !isActive()) return null;
    HoldfastChannel child = children.published(connection);
    if (child == null) {
      child = eventLoop().inEventLoop()
          ? children.find(connection)
          : eventLoop().submit(() -> children.find(connection)).syncUninterruptibly().getNow();
    }
    return child != null && child.isActive() ? child : null;
  }

  /**
   * The channel to that upstream. Null while there is none, or its pipeline has failed so that its
   * answers are not read. Safe from any thread.
   */
  public HoldfastChannel upstream(int index) {
    HoldfastChannel child = isActive() ? channel(steps.upstream(index)) : null;
    if (child != null && !probation.isSetAside(child.connection())) return child;
    if (probation.hasFailedAnUpstream() && Scope.current() != null) Scope.current().discount();
    return null;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean isActive() {
    return open && steps != null;
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return loop instanceof HoldfastEventLoop;
  }

  @Override
  protected SocketAddress localAddress0() {
    return address;
  }

  @Override
  protected void doBind(SocketAddress local) {
    Options options = loop().optionsFor(this);
    allowsHalfClose = options.halfClose();
    // The library's own close at a peer's FIN would overtake the writes that await their turn.
    steps = Steps.open(options.halfClose(true).listen((InetSocketAddress) local));
    address = (InetSocketAddress) local;
  }

  @Override
  protected void doBeginRead() {}  // The library accepts by itself.

  @Override
  protected void doClose() {
    try {
      if (isActive()) children.prepareToStop();
    } catch (HoldfastException ended) {
      Log.warn("Writes that await their turn are left for a successor", ended);
    }
    open = false;
    if (steps == null) return;
    steps.close();
    children.stop();
  }

  @Override
  protected DefaultChannelPipeline newChannelPipeline() {
    return new DefaultChannelPipeline(this) {
      @Override
      protected void onUnhandledInboundUserEventTriggered(Object event) {
        if (event instanceof Step step && step.kind() == Step.Kind.DUE) {
          onUnhandledInboundException(new IllegalStateException("no handler took a due row"));
        }
        super.onUnhandledInboundUserEventTriggered(event);
      }

      @Override
      protected void onUnhandledInboundException(Throwable cause) {
        Log.warn("No handler of the server channel took an exception", cause);
        if (Scope.current() != null) Scope.current().fail();
      }
    };
  }

  Steps steps() { return steps; }

  boolean allowsHalfClose() { return allowsHalfClose; }

  Children children() { return children; }

  Replays replays() { return replays; }

  Probation probation() { return probation; }

  HoldfastEventLoop loop() { return (HoldfastEventLoop) eventLoop(); }

  void wake() {
    if (isActive()) steps.wake();
  }

  /** Ends serving. The sessions are held. */
  void fail(RuntimeException cause) {
    pipeline().fireExceptionCaught(cause);
    unsafe().close(voidPromise());
  }

  /** Waits at most that long for steps, and passes some through the pipelines. */
  void serve(Duration patience) {
    try {
      boolean mayLook = !children.restore() && patience.compareTo(LOOK_FOR_SESSIONS) > 0;
      Duration wait = mayLook ? LOOK_FOR_SESSIONS : patience;
      for (int count = 0; count < STEPS_AT_A_TIME && replays.isReady(); count++) {
        Step step = steps.next(count > 0 || replays.isCatchingUp() ? Duration.ZERO : wait);
        if (step != null) children.whenReady(() -> dispatch(step));
        if (replays.isReady()) replays.noteStep(step != null);
        if (step == null) break;
      }
    } catch (HoldfastException ended) {
      fail(ended);
    }
  }

  private void dispatch(Step step) {
    if (step.kind() == Step.Kind.DUE) {
      new Scope(this, Scope.Cause.DUE, step).run(() -> pipeline().fireUserEventTriggered(step));
    } else {
      children.dispatch(step);
    }
  }
}
