package holdfast.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import holdfast.internal.Log;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.Objects;
import java.util.Set;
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
  /** The timers of IdleStateHandler and ReadTimeoutHandler that a read would put off. */
  private static final Set<String> IDLE_CHECKS =
      Set.of("io.netty.handler.timeout.IdleStateHandler$ReaderIdleTimeoutTask",
          "io.netty.handler.timeout.IdleStateHandler$AllIdleTimeoutTask");

  private static final int PATIENCE_SECONDS = 30;

  private Timers() {}

  /** {@code schedule} is the executor's own way to set a timer. */
  static ScheduledFuture<?> set(
      EventExecutor executor, Runnable task, Function<Runnable, ScheduledFuture<?>> schedule) {
    Timer<Void> future = new Timer<>(executor, () -> null);
    ScheduledFuture<?> netty = schedule.apply(inSteps(executor, task, future));
    return follow(netty, future) ? future : netty;
  }

  static <V> ScheduledFuture<V> setCall(EventExecutor executor, Callable<V> task,
      Function<Callable<V>, ScheduledFuture<V>> schedule) {
    AtomicReference<V> result = new AtomicReference<>();
    Timer<V> future = new Timer<>(executor, result::get);
    Runnable timer = inSteps(executor, () -> {
      try {
        result.set(task.call());
      } catch (Exception failure) {
        throw new CompletionException(failure);
      }
    }, future);
    ScheduledFuture<V> netty = schedule.apply(() -> {
      try {
        timer.run();
      } catch (CompletionException wrapped) {
        throw (Exception) wrapped.getCause();
      }
      return result.get();
    });
    return follow(netty, future) ? future : netty;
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
      HoldfastChannel now = server.children().get(connection);
      boolean isWanted = now != null && now.isActive() && !now.isNewerThan(setIn);
      if (!server.isActive() || connection != 0 && !isWanted) return;
      try {
        executor.execute(() -> runInStep(server, connection, setIn, executor, task));
      } catch (RejectedExecutionException stopped) {
        Log.warn("A timer's step lost a race, and its executor has stopped", stopped);
      }
    };
    Runnable soon = () -> {
      if (server.isActive())
        server.loop().executeOutsideSteps(() -> server.children().whenReady(again));
    };
    if (child == null) {
      scope.whenRefused(soon);
      scope.run(task);
    } else {
      scope.whenRefused(() -> child.input().afterRepeatedMessages(soon));
      scope.run(() -> child.input().runTimer(task));
    }
  }

  private static Runnable inSteps(EventExecutor executor, Runnable task, Timer<?> future) {
    Objects.requireNonNull(task);
    if (!Scope.isReloading() || Layout.refersToData(task)) Decoder.noteHidingPlace();
    Scope scope = Scope.current();
    if (scope == null || scope.cause().isConsumed()) return task;
    HoldfastServerChannel server = scope.server();
    long connection = scope.connection();
    long setIn = scope.number();
    Runnable timer = () -> runInStep(server, connection, setIn, executor, task);
    Runnable later = () -> executor.execute(() -> future.runPostponed(timer));
    Runnable due = () -> {
      if (server.replays().mayRunTimerOf(connection)) {
        timer.run();
      } else {
        future.postpone();
        server.loop().executeOutsideSteps(
            () -> server.replays().whenTimerMayRun(connection, later));
      }
    };
    boolean isIdleCheck = IDLE_CHECKS.contains(task.getClass().getName());
    return isIdleCheck && executor == server.loop()
        ? ()
              -> runAfterInput(server, connection, future, due, 0, 0)
        : due;
  }

  /**
   * A peer is not silent while its messages wait for an earlier one's step. But that step may be
   * stuck, so the wait ends once their number has stood still for a while.
   */
  private static void runAfterInput(HoldfastServerChannel server, long connection, Timer<?> future,
      Runnable due, long waitingBefore, int secondsBefore) {
    if (future.isUnwanted()) return;
    HoldfastChannel child = server.children().published(connection);
    long waiting = child == null ? 0 : child.input().keptBack();
    int seconds = waiting == waitingBefore ? secondsBefore + 1 : 0;
    if (waiting > 0 && seconds < PATIENCE_SECONDS) {
      Runnable again = () -> runAfterInput(server, connection, future, due, waiting, seconds);
      server.loop().schedule(again, 1, SECONDS);
    } else {
      due.run();
    }
  }

  /**
   * A step that runs again sets its timers again, and a decoder that reloads still has its own.
   * Returns false if the timer has no steps, so that Netty's own future will do.
   */
  private static boolean follow(ScheduledFuture<?> netty, Timer<?> timer) {
    Scope scope = Scope.current();
    if (scope == null || scope.cause().isConsumed()) return false;
    timer.follow(netty);
    if (Scope.isReloading()) scope.reload().noteTimer(timer);
    if (scope.cause() == Scope.Cause.BEGUN) {
      scope.whenRefused(() -> timer.cancel(false));
    }
    return true;
  }
}
