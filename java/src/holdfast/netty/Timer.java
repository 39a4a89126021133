package holdfast.netty;

import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Netty's future is complete once a timer is due. This one waits for a postponed run too. */
final class Timer<V> extends DefaultPromise<V> implements ScheduledFuture<V> {
  private final Supplier<V> result;
  private volatile ScheduledFuture<?> netty;
  private volatile boolean isPostponed;
  private volatile boolean isUnwanted;

  Timer(EventExecutor executor, Supplier<V> result) {
    super(executor);
    this.result = result;
  }

  /** Call this before the application is given it. */
  void follow(ScheduledFuture<?> scheduled) {
    netty = scheduled;
    netty.addListener(done -> completeIfOver());
  }

  boolean isUnwanted() { return isUnwanted; }

  void postpone() { isPostponed = true; }

  void runPostponed(Runnable run) {
    try {
      if (!isUnwanted) run.run();
    } finally {
      isPostponed = false;
      completeIfOver();
    }
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    isUnwanted = true;
    if (!netty.cancel(mayInterrupt)) return isPostponed && super.cancel(mayInterrupt);
    super.cancel(mayInterrupt);
    return true;
  }

  @Override
  public long getDelay(TimeUnit unit) {
    return netty.getDelay(unit);
  }

  @Override
  public int compareTo(Delayed other) {
    return netty.compareTo(other instanceof Timer<?> timer ? timer.netty : other);
  }

  private void completeIfOver() {
    if (netty == null || !netty.isDone()) return;
    if (!netty.isSuccess()) {
      tryFailure(netty.cause());
    } else if (!isPostponed) {
      trySuccess(result.get());
    }
  }
}
