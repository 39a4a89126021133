package holdfast.netty;

import holdfast.Options;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The one thread on which a store's channels run, in place of NioEventLoopGroup. It waits for steps
 * as that waits in a selector. Shutting it down holds the sessions for a successor.
 *
 * <p>A task that is submitted in a step is part of that step. A timer has a step of its own if it
 * was set in channelActive, in {@link #begin}, or by such a timer. Any other timer cannot write: a
 * crash would lose it, and the event that set it would not come again.
 */
public final class HoldfastEventLoop extends StepExecutor {
  private static final long TASKS_AT_A_TIME_NANOS = 1_000_000;
  private static final long RETRY_MILLIS = 2;

  private final Options options;
  private volatile HoldfastServerChannel server;

  /** The address to listen on is the one that the server channel is bound to. */
  public HoldfastEventLoop(Options options) {
    super(
        null, new ThreadPerTaskExecutor(new DefaultThreadFactory(HoldfastEventLoop.class)), false);
    this.options = Objects.requireNonNull(options);
  }

  /**
   * Runs the task on this loop in a new step, to write what no message prompted. It runs again if
   * that step loses a race for a row. A crash before the commit loses it.
   */
  public void begin(Runnable task) { executeOutsideSteps(() -> attempt(task, new Thrown())); }

  @Override
  void work() {
    try {
      while (!isShuttingDown()) {
        if (server != null && server.isActive() && server.replays().isReady()) {
          server.serve(Duration.ofNanos(hasTasks() ? 0 : delayNanos(System.nanoTime())));
          runAllTasks(TASKS_AT_A_TIME_NANOS);
        } else {
          if (server != null) server.replays().watch();
          Runnable task = takeTask();
          if (task != null) safeExecute(task);
        }
      }
    } finally {
      if (server != null) server.stop();
    }
    confirmShutdown();
  }

  @Override
  protected void wakeup(boolean inEventLoop) {
    super.wakeup(inEventLoop);
    if (!inEventLoop && server != null) server.wake();
  }

  /** Pauses first, since what has undone a step may last. For this loop, outside any step. */
  void retry(Runnable task) {
    if (server.isActive()) schedule(task, RETRY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void attempt(Runnable task, Thrown thrown) {
    server.children().whenReady(() -> {
      Scope scope = new Scope(server, 0, thrown);
      scope.whenRefused(() -> retry(() -> attempt(task, thrown)));
      scope.run(task);
    });
  }

  Options optionsFor(HoldfastServerChannel binding) {
    if (server != null && server.isActive()) {
      throw new IllegalStateException("each server channel needs an event loop of its own");
    }
    server = binding;
    return options;
  }
}
