package holdfast.netty;

import holdfast.internal.Saves;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A future keeps its task's exception to itself, and the step would be committed half done. */
final class Futures {
  private static final String FUTURE = "Ljava/util/concurrent/CompletableFuture;";
  private static final String STAGE = "Ljava/util/concurrent/CompletableFuture$Completion;";
  /** The kinds of stage that a failure passes by. */
  private static final Set<String> BLIND_STAGES =
      Set.of("UniApply", "UniAccept", "UniRun", "UniCompose", "UniRelay");
  /** The callback that orTimeout() and completeOnTimeout() add for their own use. */
  private static final String TIMER_CANCELLER = "java.util.concurrent.CompletableFuture$Canceller";
  private static final List<Class<?>> FUNCTIONS = List.of(Function.class, Consumer.class,
      Supplier.class, Runnable.class, BiConsumer.class, BiFunction.class);
  private static final int MILLIS_FOR_A_CHAIN = 200;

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

  /**
   * The same for a task on one of our executors. The scope fails if the function of a future's task
   * throws, and no stage or caller is then given the exception.
   */
  static void runSubmitted(Runnable task) {
    if (task instanceof CompletableFuture.AsynchronousCompletionTask) watchFunctionOf(task);
    task.run();
  }

  /** The task would complete its future at once, and no trace of the chain would be left. */
  private static void watchFunctionOf(Runnable task) {
    CompletableFuture<?> result = futureOf(task, "dep");
    if (result == null) return;
    Watch watch = new Watch(futureOf(task, "src"), result);
    for (Class<?> type : FUNCTIONS) {
      Object function = field(task, "fn", type.descriptorString());
      if (function == null) continue;
      setField(task, "fn", type.descriptorString(), watch.around(type, function));
      return;
    }
  }

  /** The first task of a chain has no source. */
  private record Watch(CompletableFuture<?> source, CompletableFuture<?> result) {
    @SuppressWarnings("unchecked")
    Object around(Class<?> type, Object function) {
      if (type == Supplier.class) return (Supplier<?>) () -> get((Supplier<?>) function);
      if (type == Runnable.class) return (Runnable) () -> run((Runnable) function);
      if (type == Function.class) {
        var own = (Function<Object, ?>) function;
        return (Function<?, ?>) value -> get(() -> own.apply(value));
      }
      if (type == Consumer.class) {
        var own = (Consumer<Object>) function;
        return (Consumer<?>) value -> run(() -> own.accept(value));
      }
      if (type == BiFunction.class) {
        var own = (BiFunction<Object, Object, ?>) function;
        return (BiFunction<?, ?, ?>) (one, other) -> get(() -> own.apply(one, other));
      }
      var own = (BiConsumer<Object, Object>) function;
      return (BiConsumer<?, ?>) (one, other) -> run(() -> own.accept(one, other));
    }

    private void run(Runnable work) {
      get(() -> {
        work.run();
        return null;
      });
    }

    private Object get(Supplier<?> work) {
      long saves = Saves.count();
      try {
        return work.get();
      } catch (Throwable failure) {
        if (!passesOn(failure, failureOf(source)) && isIgnored(result, Saves.count() != saves))
          Scope.current().blame(failure);
        throw failure;
      }
    }
  }

  /** A stage leaves no trace on a future that is complete, so this waits for the chain first. */
  private static boolean isIgnored(CompletableFuture<?> result, boolean hasSaved) {
    Scope scope = Scope.current();
    for (int i = scope.server().loop().inEventLoop() ? 0 : MILLIS_FOR_A_CHAIN; i > 0; i--) {
      if (scope.hasOneTask() || isHeeded(result, hasSaved)) break;
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    // Another task that is still at work may yet ask for the result.
    return (scope.hasOneTask() || hasSaved) && !isHeeded(result, hasSaved);
  }

  /**
   * A chain that something else has completed, such as a time-out, has had its answer. But nothing
   * will learn that the task has left its work half done.
   */
  private static boolean isHeeded(CompletableFuture<?> result, boolean hasSaved) {
    boolean isAnswered = !isPending(result);
    for (Object stage : stagesAfter(result)) {
      CompletableFuture<?> next = futureOf(stage, "dep");  // A waiting thread has none.
      boolean isSkipped = next != null && !isPending(next);
      if (!isSkipped && !isBlind(stage)) return true;
      isAnswered |= !isPending(next);
    }
    return isAnswered && !hasSaved;
  }

  private static boolean isBlind(Object stage) {
    Object callback = field(stage, "fn", BiConsumer.class.descriptorString());
    return BLIND_STAGES.contains(stage.getClass().getSimpleName())
        || callback != null && callback.getClass().getName().equals(TIMER_CANCELLER);
  }

  /** Returns what the callback threw, or null if it did not or a later stage has recovered. */
  private static Throwable runStage(Runnable task) {
    CompletableFuture<?> result = futureOf(task, "dep");
    Throwable given = failureOf(futureOf(task, "src"));
    int suppressed = given == null ? 0 : given.getSuppressed().length;
    List<CompletableFuture<?>> later = result == null ? List.of() : dependentsOf(result);
    task.run();
    if (result == null)
      return new UnsupportedOperationException("this JDK's futures hide their result");
    if (later.stream().anyMatch(Futures::hasSucceeded)) return null;
    Throwable failure = failureOf(result);
    // whenComplete() passes a failure on, and adds its callback's exception to it.
    if (!passesOn(failure, given)) return causeOf(failure);
    return given.getSuppressed().length > suppressed ? given.getSuppressed()[suppressed] : null;
  }

  private static boolean passesOn(Throwable failure, Throwable given) {
    return given != null && (failure == given || causeOf(failure) == given);
  }

  /** The futures that still wait for that one, directly or through others. */
  private static List<CompletableFuture<?>> dependentsOf(CompletableFuture<?> first) {
    List<CompletableFuture<?>> found = new ArrayList<>();
    for (Object stage : stagesAfter(first)) {
      CompletableFuture<?> next = futureOf(stage, "dep");
      if (isPending(next)) found.add(next);
    }
    return found;
  }

  /** The stages and the threads that wait for it, directly or through others. */
  private static List<Object> stagesAfter(CompletableFuture<?> first) {
    List<Object> found = new ArrayList<>();
    Set<CompletableFuture<?>> seen = new HashSet<>();
    Queue<CompletableFuture<?>> unvisited = new ArrayDeque<>(List.of(first));
    while (!unvisited.isEmpty()) {
      Object stage = field(unvisited.poll(), "stack", STAGE);
      for (; stage != null; stage = field(stage, "next", STAGE)) {
        found.add(stage);
        CompletableFuture<?> next = futureOf(stage, "dep");
        if (isPending(next) && seen.add(next)) unvisited.add(next);
      }
    }
    return found;
  }

  private static boolean isPending(CompletableFuture<?> future) {
    return future != null && !future.toCompletableFuture().isDone();
  }

  private static boolean hasSucceeded(CompletableFuture<?> future) {
    CompletableFuture<?> full = future.toCompletableFuture();  // A minimal stage has no isDone().
    return full.isDone() && !full.isCompletedExceptionally();
  }

  private static Throwable failureOf(CompletableFuture<?> future) {
    if (future == null || isPending(future) || hasSucceeded(future)) return null;
    return future.handle((value, failure) -> failure).toCompletableFuture().join();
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

  private static native void setField(Object owner, String name, String signature, Object value);
}
