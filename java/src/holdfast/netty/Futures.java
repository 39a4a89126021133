package holdfast.netty;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A future keeps its task's exception to itself, and the step would be committed half done. */
final class Futures {
  private static final String FUTURE = "Ljava/util/concurrent/CompletableFuture;";
  private static final String STAGE = "Ljava/util/concurrent/CompletableFuture$Completion;";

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

  /** Returns what the callback threw, or null if it did not or a later stage has recovered. */
  private static Throwable runStage(Runnable task) {
    CompletableFuture<?> result = futureOf(task, "dep");
    Throwable given = failureOf(futureOf(task, "src"));
    int suppressed = given == null ? 0 : given.getSuppressed().length;
    Set<CompletableFuture<?>> later = result == null ? Set.of() : dependentsOf(result);
    task.run();
    if (result == null)
      return new UnsupportedOperationException("this JDK's futures hide their result");
    if (later.stream().anyMatch(Futures::hasSucceeded)) return null;
    Throwable failure = failureOf(result);
    // whenComplete() passes a failure on, and adds its callback's exception to it.
    boolean passedOn = given != null && (failure == given || causeOf(failure) == given);
    if (!passedOn) return causeOf(failure);
    return given.getSuppressed().length > suppressed ? given.getSuppressed()[suppressed] : null;
  }

  /** The futures that still wait for that one, directly or through others. */
  private static Set<CompletableFuture<?>> dependentsOf(CompletableFuture<?> first) {
    Set<CompletableFuture<?>> found = new HashSet<>();
    Queue<CompletableFuture<?>> unvisited = new ArrayDeque<>(List.of(first));
    while (!unvisited.isEmpty()) {
      Object stage = field(unvisited.poll(), "stack", STAGE);
      for (; stage != null; stage = field(stage, "next", STAGE)) {
        CompletableFuture<?> next = futureOf(stage, "dep");
        if (next != null && !next.toCompletableFuture().isDone() && found.add(next))
          unvisited.add(next);
      }
    }
    return found;
  }

  private static boolean hasSucceeded(CompletableFuture<?> future) {
    CompletableFuture<?> full = future.toCompletableFuture();  // A minimal stage has no isDone().
    return full.isDone() && !full.isCompletedExceptionally();
  }

  private static Throwable failureOf(CompletableFuture<?> future) {
    if (future == null || !future.isCompletedExceptionally()) return null;
    return future.handle((value, failure) -> failure).join();
  }

  private static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause()
                                                                                : failure;
  }

  /** "dep" is the future that a task completes, and "src" the one that it waits for. */
  private static CompletableFuture<?> futureOf(Object task, String name) {
    return (CompletableFuture<?>) field(task, name, FUTURE);
  }

  /** Null if it has no such field. The JDK has no public way to any of these. */
  private static native Object field(Object owner, String name, String signature);
}
