package holdfast.netty;

import holdfast.Step;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * The step that this thread's handler is working on.
 *
 * <p>It follows the work onto a {@link HoldfastEventLoop} and a {@link StepExecutorGroup} by
 * itself, and commits once all of that has run. Any other work joins it through {@link #execute} or
 * {@link #await}. Each method throws IllegalStateException if this thread has no step.
 */
public final class CurrentStep {
  private CurrentStep() {}

  /** For its table, its state and its age. Leave the commit to the channel. */
  public static Step get() { return scope().step(); }

  /** Runs the task in this step on a pool of your own. If the pool throws, the step goes on. */
  public static void execute(Executor pool, Runnable task) {
    Executor joined = scope().expect();
    try {
      pool.execute(() -> joined.execute(task));
    } catch (RuntimeException | Error refusal) {
      joined.execute(() -> {});
      throw refusal;
    }
  }

  /** Keeps the step open for the future. It is undone if that fails, or takes longer than this. */
  public static void await(CompletionStage<?> future, Duration limit) {
    await(future, limit, (result, failure) -> {
      if (failure != null) scope().blame(failure);
    });
  }

  /**
   * Keeps the step open for the future, and then runs the callback in it. That is given the result,
   * or else the failure, which is a TimeoutException once the limit has passed. It runs on the
   * thread of the handler that calls this. The future's own stages are no part of the step.
   */
  public static <T> void await(
      CompletionStage<T> future, Duration limit, BiConsumer<? super T, Throwable> callback) {
    Objects.requireNonNull(callback);
    Scope scope = scope();
    StepExecutor thread = Objects.requireNonNullElse(StepExecutor.current(), scope.server().loop());
    CompletableFuture<T> outcome = new CompletableFuture<>();
    future.whenComplete((result, failure) -> {
      if (failure == null) {
        outcome.complete(result);
      } else {
        boolean isWrapped = failure instanceof CompletionException && failure.getCause() != null;
        outcome.completeExceptionally(isWrapped ? failure.getCause() : failure);
      }
    });
    outcome.orTimeout(TimeUnit.NANOSECONDS.convert(limit), TimeUnit.NANOSECONDS);
    scope.noteAwait();
    Executor joined = scope.expect();
    outcome.whenComplete((result, failure) -> {
      Runnable call = () -> scope.blameIfThrows(() -> callback.accept(result, failure));
      thread.executeOutsideSteps(() -> joined.execute(call));
    });
  }

  private static Scope scope() {
    Scope scope = Scope.current();
    if (scope == null) throw new IllegalStateException("this thread is working on no step");
    return scope;
  }
}
