package holdfast.netty;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultChannelConfig;
import java.util.concurrent.atomic.AtomicInteger;

/** A channel's settings. A pause is undone with its step, and a read waits for its commit. */
final class ChildConfig extends DefaultChannelConfig {
  private final HoldfastChannel child;
  /** The open steps that have ended a pause. */
  private final AtomicInteger resuming = new AtomicInteger();
  /** A pause cancels the reads that were asked for before it. For the event loop. */
  private long pauses;

  ChildConfig(HoldfastChannel child) {
    super(child);
    this.child = child;
  }

  boolean readsByItself() { return isAutoRead() && resuming.get() == 0; }

  /** The next message must not be read on the word of a step that is then undone. */
  void askForRead() {
    Scope scope = Scope.undoable();
    if (scope == null) {
      child.input().askForRead(true);
      return;
    }
    long before = pauses;
    scope.whenCommitted(() -> {
      if (pauses == before) child.input().askForRead(true);
    });
  }

  @Override
  public ChannelConfig setAutoRead(boolean reads) {
    Scope scope = Scope.undoable();
    if (scope != null && reads != isAutoRead() && child.isRegistered()) {
      if (reads) {
        resuming.incrementAndGet();
        scope.afterwards(committed -> {
          resuming.decrementAndGet();
          if (readsByItself()) child.input().askForRead(true);
        });
      }
      scope.whenUndone(() -> super.setAutoRead(!reads));
    }
    return super.setAutoRead(reads);
  }

  /** The library turns these two on for every session. */
  @Override
  public <T> boolean setOption(ChannelOption<T> option, T value) {
    boolean always = option == ChannelOption.TCP_NODELAY || option == ChannelOption.SO_KEEPALIVE;
    return always ? Boolean.TRUE.equals(value) : super.setOption(option, value);
  }

  @Override
  protected void autoReadCleared() {
    if (child.isRegistered() && !child.eventLoop().inEventLoop()) {
      child.eventLoop().execute(this::autoReadCleared);
    } else {
      pauses++;
      child.input().askForRead(false);
    }
  }
}
