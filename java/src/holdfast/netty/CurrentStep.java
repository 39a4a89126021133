package holdfast.netty;

import holdfast.Step;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The step that this thread's handler is working on.
 *
 * <p>It follows the work onto a {@link HoldfastEventLoop} and a {@link StepExecutorGroup} by
 * itself, and commits once all of that has run. To take it anywhere else, use {@link #execute} or
 * {@link #hold}. Each method throws IllegalStateException if this thread has no step.
 */
public final class CurrentStep {
  private static final ThreadLocal<long[]> USES = ThreadLocal.withInitial(() -> new long[1]);

  private CurrentStep() {}

  /** For its table, its state and its age. Leave the commit to the channel. */
  public static Step get() {
    USES.get()[0]++;
    return scope().step();
  }

  /** Runs the task in this step on a pool of your own. If the pool throws, the step goes on. */
  public static void execute(Executor pool, Runnable task) {
    Executor held = hold();
    AtomicBoolean taken = new AtomicBoolean();
    try {
      pool.execute(() -> {
        if (!taken.getAndSet(true)) held.execute(task);
      });
    } catch (RuntimeException | Error refusal) {
      if (!taken.getAndSet(true)) held.execute(() -> {});
      throw refusal;
    }
  }

  /**
   * Wraps a task to be run later. The step waits until it has run, unless the step fails first, so
   * run it once. Prefer {@link #execute} for a pool, which may refuse it.
   */
  public static Runnable carry(Runnable task) {
    Executor held = hold();
    return () -> held.execute(task);
  }

  /**
   * Keeps the step open until the executor is given one task, which it runs in that step on the
   * caller's thread: {@code future.whenCompleteAsync(reply, CurrentStep.hold())}. If that
   * callback throws and no later stage recovers at once, the step is undone as for an exception
   * that no handler takes. Use it only with a stage that runs whatever the result, which
   * thenApplyAsync() does not: the step waits for that task.
   */
  public static Executor hold() {
    Executor held = scope().hold();
    return task -> held.execute(() -> Futures.run(task));
  }

  /** How often this thread has called {@link #get}. */
  static long uses() { return USES.get()[0]; }

  private static Scope scope() {
    Scope scope = Scope.current();
    if (scope == null) throw new IllegalStateException("this thread is working on no step");
    return scope;
  }
}
