package holdfast.netty;

import holdfast.Options;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ScheduledFuture;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * The one thread on which a store's channels run, in place of NioEventLoopGroup. It waits for steps
 * as that waits in a selector. Shutting it down holds the sessions for a successor.
 *
 * <p>A task that is submitted in a step is part of that step. A timer has a step of its own if it
 * was set in channelActive, in {@link #begin}, or by such a timer. Any other timer cannot write: a
 * crash would lose it, and the event that set it would not come again.
 */
public final class HoldfastEventLoop extends SingleThreadEventLoop {
  private static final long TASKS_AT_A_TIME_NANOS = 1_000_000;

  private final Options options;
  private volatile HoldfastServerChannel server;

  /** The address to listen on is the one that the server channel is bound to. */
  public HoldfastEventLoop(Options options) {
    super(null, new DefaultThreadFactory(HoldfastEventLoop.class), false);
    this.options = Objects.requireNonNull(options);
  }

  /**
   * Runs the task on this loop in a new step, to write what no message prompted. It runs again if
   * that step loses a race for a row. A crash before the commit loses it.
   */
  public void begin(Runnable task) {
    Runnable inStep = () -> Timers.runInStep(server, this, task);
    executeOutsideSteps(() -> server.children().whenReady(inStep));
  }

  @Override
  public void execute(Runnable task) {
    Scope.submit(super::execute, Objects.requireNonNull(task));
  }

  /** A task that holds a step must not wait for something else to wake the loop. */
  @Override
  public void lazyExecute(Runnable task) {
    execute(task);
  }

  @Override
  public Future<?> submit(Runnable task) {
    return submit(task, null);
  }

  @Override
  public <V> Future<V> submit(Runnable task, V result) {
    return submit(Executors.callable(task, result));
  }

  @Override
  public <V> Future<V> submit(Callable<V> task) {
    return Submitted.to(this, task);
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return Timers.set(this, task, timer -> super.schedule(timer, delay, unit));
  }

  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
    return Timers.setCall(this, task, timer -> super.schedule(timer, delay, unit));
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable task, long delay, long period, TimeUnit unit) {
    return Timers.set(this, task, timer -> super.scheduleAtFixedRate(timer, delay, period, unit));
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long delay, long pause, TimeUnit unit) {
    return Timers.set(this, task, timer -> super.scheduleWithFixedDelay(timer, delay, pause, unit));
  }

  @Override
  protected void run() {
    try {
      while (!isShuttingDown()) {
        if (server != null && server.isActive() && server.children().isReady()) {
          server.serve(Duration.ofNanos(hasTasks() ? 0 : delayNanos(System.nanoTime())));
          runAllTasks(TASKS_AT_A_TIME_NANOS);
        } else {
          if (server != null) server.children().watchReplays();
          Runnable task = takeTask();
          if (task != null) safeExecute(task);
        }
      }
    } finally {
      if (server != null) server.unsafe().close(server.voidPromise());
    }
    confirmShutdown();
  }

  @Override
  protected void wakeup(boolean inEventLoop) {
    super.wakeup(inEventLoop);
    if (!inEventLoop && server != null) server.wake();
  }

  Options optionsFor(HoldfastServerChannel binding) {
    if (server != null && server.isActive()) {
      throw new IllegalStateException("each server channel needs an event loop of its own");
    }
    server = binding;
    return options;
  }

  void executeOutsideSteps(Runnable task) { super.execute(task); }
}
