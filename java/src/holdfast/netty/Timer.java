package holdfast.netty;

import holdfast.internal.Log;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.Callable;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * A timer that a step has set. It runs behind its channel's input. Each run has a step of its own
 * if a restart would set the timer again. Otherwise it has none, and so does nothing that must
 * last.
 */
final class Timer<V> extends Listeners.OfTask<V> implements ScheduledFuture<V> {
  /** The one that this thread is running with no step, whose channel the next one inherits. */
  private static final FastThreadLocal<Timer<?>> RUNNING = new FastThreadLocal<>();

  private final HoldfastServerChannel server;
  /** Null if the step that set it had no connection. */
  private final HoldfastChannel channel;
  private final boolean hasSteps;
  private final Callable<V> task;
  private final long delayNanos;
  private final boolean repeats;
  /** From when it is due until it begins. Further periods that end meanwhile are left out. */
  private final AtomicBoolean isWaiting = new AtomicBoolean();
  /** The step that set it may be waiting for it, so until that is over it waits for nothing. */
  private volatile boolean mayBeAwaited;
  /** Unlike the future's result, this also stops a run that is to be repeated. */
  private volatile boolean isUnwanted;
  private volatile ScheduledFuture<?> clock;

  private Timer(EventExecutor executor, Callable<V> task, long delayNanos, boolean repeats) {
    super(executor);
    Scope scope = Scope.current();
    this.server = scope == null ? RUNNING.get().server : scope.server();
    this.channel =
        scope == null ? RUNNING.get().channel : server.children().get(scope.connection());
    this.hasSteps = scope != null && !scope.cause().isConsumed();
    this.task = task;
    this.delayNanos = delayNanos;
    this.repeats = repeats;
    if (scope == null) return;
    mayBeAwaited = !hasSteps;
    scope.afterwards(committed -> mayBeAwaited = false);
    // Its next attempt sets the timer again.
    if (scope.cause() == Scope.Cause.BEGUN) scope.whenRefused(() -> cancel(false));
  }

  /** False if a timer that this thread sets has nothing to do with any step. */
  static boolean isNeeded() { return Scope.current() != null || RUNNING.get() != null; }

  /** {@code schedule} is the executor's own way to set a timer. */
  static <V> Timer<V> set(EventExecutor executor, Callable<V> task, long delayNanos,
      boolean repeats, Function<Runnable, ScheduledFuture<?>> schedule) {
    Timer<V> timer = new Timer<>(executor, task, delayNanos, repeats);
    timer.clock = schedule.apply(timer::becomeDue);
    return timer;
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    isUnwanted = true;
    if (clock != null) clock.cancel(false);
    return super.cancel(mayInterrupt);
  }

  @Override
  public long getDelay(TimeUnit unit) {
    return clock.getDelay(unit);
  }

  @Override
  public int compareTo(Delayed other) {
    return clock.compareTo(other instanceof Timer<?> timer ? timer.clock : other);
  }

  private void becomeDue() {
    if (isDone()) {
      cancel(false);
    } else if (mayBeAwaited) {
      runWithNoStep();
    } else if (!isWaiting.getAndSet(true)) {
      server.loop().executeOutsideSteps(() -> queue(new Thrown()));
    }
  }

  private void queue(Thrown thrown) {
    if (channel == null) {
      server.replays().whenTimerMayRun(0, () -> begin(thrown));
    } else {
      Runnable behindInput = () -> channel.input().afterInput(delayNanos, () -> begin(thrown));
      server.replays().whenTimerMayRun(channel.connection(), behindInput);
    }
  }

  private void begin(Thrown thrown) {
    if (hasSteps && (!server.isActive() || channel != null && channel.isReplaced())) {
      cancel(false);
    } else if (hasSteps) {
      Scope scope = new Scope(server, channel == null ? 0 : channel.connection(), thrown);
      scope.whenRefused(() -> server.loop().retry(() -> repeat(thrown)));
      Runnable work = () -> onItsThread(this::call);
      if (channel == null) {
        scope.run(work);
      } else {
        channel.start(scope, work);
      }
    } else {
      onItsThread(this::runWithNoStep);
    }
  }

  private void repeat(Thrown thrown) {
    if (channel == null || channel.isActive()) queue(thrown);
  }

  private void onItsThread(Runnable work) {
    if (executor().inEventLoop()) {
      work.run();
    } else {
      executor().execute(work);
    }
  }

  private void runWithNoStep() {
    RUNNING.set(this);
    try {
      call();
    } finally {
      RUNNING.set(null);
    }
  }

  private void call() {
    isWaiting.set(false);
    if (isUnwanted) return;
    try {
      V result = task.call();
      if (!repeats) trySuccess(result);
    } catch (Exception | Error thrown) {
      if (hasSteps && Scope.current().isRefused()) return;
      if (hasSteps) Scope.current().fail();
      Log.warn("A timer has failed", thrown);
      tryFailure(thrown);
    }
  }
}
