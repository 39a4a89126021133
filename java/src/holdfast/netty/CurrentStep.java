package holdfast.netty;

import holdfast.Step;
import java.util.concurrent.Executor;

/**
 * The step that this thread's handler is working on.
 *
 * <p>It follows the work onto a {@link HoldfastEventLoop} and a {@link StepExecutorGroup} by
 * itself, and commits once all of that has run. To take it anywhere else, use {@link #carry} or
 * {@link #hold}. Each method throws IllegalStateException if this thread has no step.
 */
public final class CurrentStep {
  private CurrentStep() {}

  /** For its table, its state and its age. Leave the commit to the channel. */
  public static Step get() { return scope().step(); }

  /** Wraps a task for a pool of your own. The step waits until it has run, so run it once. */
  public static Runnable carry(Runnable task) {
    Executor held = hold();
    return () -> held.execute(task);
  }

  /**
   * Keeps the step open until the executor is given one task, which it runs in that step on the
   * caller's thread: {@code future.whenCompleteAsync(reply, CurrentStep.hold())}. If that
   * callback throws, the step is undone as for an exception that no handler takes.
   */
  public static Executor hold() {
    Executor held = scope().hold();
    return task -> held.execute(() -> Futures.run(task));
  }

  private static Scope scope() {
    Scope scope = Scope.current();
    if (scope == null) throw new IllegalStateException("this thread is working on no step");
    return scope;
  }
}
