package holdfast.netty;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A future keeps its task's exception to itself, and the step would be committed half done. */
final class Futures {
  private Futures() {}

  /** Runs the task in the current scope, which fails if a CompletableFuture takes its exception. */
  static void run(Runnable task) {
    if (task instanceof CompletableFuture.AsynchronousCompletionTask) {
      Throwable thrown = runStage(task);
      if (thrown != null) Scope.current().blame(thrown);
    } else {
      task.run();
    }
  }

  /** Returns what the callback threw, or null. */
  private static Throwable runStage(Runnable task) {
    CompletableFuture<?> result = futureOf(task, "dep");
    Throwable given = failureOf(futureOf(task, "src"));
    int suppressed = given == null ? 0 : given.getSuppressed().length;
    task.run();
    if (result == null)
      return new UnsupportedOperationException("this JDK's futures hide their result");
    Throwable failure = failureOf(result);
    // whenComplete() passes a failure on, and adds its callback's exception to it.
    boolean passedOn = given != null && (failure == given || causeOf(failure) == given);
    if (!passedOn) return causeOf(failure);
    return given.getSuppressed().length > suppressed ? given.getSuppressed()[suppressed] : null;
  }

  private static Throwable failureOf(CompletableFuture<?> future) {
    if (future == null || !future.isCompletedExceptionally()) return null;
    return future.handle((value, failure) -> failure).join();
  }

  private static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause()
                                                                                : failure;
  }

  /**
   * That field of a CompletableFuture's task, or null if it has none. "dep" is the future that the
   * task completes, and "src" the one that it waited for. The JDK has no public way to either.
   */
  private static native CompletableFuture<?> futureOf(Runnable task, String field);
}
