package holdfast.netty;

import holdfast.internal.Log;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * Gives each run of a timer a step, with the connection of the step that set it. A timer that was
 * set by an event which no restart repeats gets none, and so cannot write.
 */
final class Timers {
  private Timers() {}

  /** {@code schedule} is the executor's own way to set a timer. */
  static ScheduledFuture<?> set(
      EventExecutor executor, Runnable task, Function<Runnable, ScheduledFuture<?>> schedule) {
    return cancelIfRefused(schedule.apply(inSteps(executor, task)));
  }

  static <V> ScheduledFuture<V> setCall(EventExecutor executor, Callable<V> task,
      Function<Callable<V>, ScheduledFuture<V>> schedule) {
    AtomicReference<V> result = new AtomicReference<>();
    Runnable timer = inSteps(executor, () -> {
      try {
        result.set(task.call());
      } catch (Exception failure) {
        throw new CompletionException(failure);
      }
    });
    return cancelIfRefused(schedule.apply(() -> {
      try {
        timer.run();
      } catch (CompletionException wrapped) {
        throw (Exception) wrapped.getCause();
      }
      return result.get();
    }));
  }

  /** Runs the task in a new step, and again on that executor if the step loses a race. */
  static void runInStep(HoldfastServerChannel server, EventExecutor executor, Runnable task) {
    runInStep(server, 0, 0, executor, task);
  }

  /** {@code setIn} is the number of the scope that set the timer. */
  private static void runInStep(HoldfastServerChannel server, long connection, long setIn,
      EventExecutor executor, Runnable task) {
    // Its handler has been replaced, and the new one has set timers of its own.
    HoldfastChannel child = server.children().published(connection);
    if (child != null && child.isNewerThan(setIn)) return;
    Scope scope = new Scope(server, Scope.Cause.BEGUN, connection);
    Runnable again = () -> {
      if (!server.isActive() || connection != 0 && server.channel(connection) == null) return;
      try {
        executor.execute(() -> runInStep(server, connection, setIn, executor, task));
      } catch (RejectedExecutionException stopped) {
        Log.warn("A timer's step lost a race, and its executor has stopped", stopped);
      }
    };
    scope.whenRefused(() -> {
      if (server.isActive())
        server.loop().executeOutsideSteps(() -> server.children().whenReady(again));
    });
    scope.run(task);
  }

  private static Runnable inSteps(EventExecutor executor, Runnable task) {
    Objects.requireNonNull(task);
    Scope scope = Scope.current();
    if (scope == null || scope.cause().isConsumed()) return task;
    HoldfastServerChannel server = scope.server();
    long connection = scope.connection();
    long setIn = scope.number();
    Runnable timer = () -> runInStep(server, connection, setIn, executor, task);
    return () -> {
      if (server.children().isReady()) {
        timer.run();
      } else {
        server.loop().executeOutsideSteps(
            () -> server.children().whenReady(() -> executor.execute(timer)));
      }
    };
  }

  /** A step that runs again sets its timers again. */
  private static <T extends ScheduledFuture<?>> T cancelIfRefused(T timer) {
    Scope scope = Scope.current();
    if (scope != null && scope.cause() == Scope.Cause.BEGUN) {
      scope.whenRefused(() -> timer.cancel(false));
    }
    return timer;
  }
}
