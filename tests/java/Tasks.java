import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import holdfast.netty.CurrentStep;
import holdfast.netty.StepExecutorGroup;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The commands of {@link Tills} that hand work to futures and pools. */
final class Tasks {
  private static final Executor GROUP = new StepExecutorGroup(1);
  private static final CompletableFuture<String> RELEASED = new CompletableFuture<>();

  private Tasks() {}

  static void obey(ChannelHandlerContext context, String verb, String text) {
    switch (verb) {
      case "submit" -> submit(context, text);
      case "supply" -> supply(context, text);
      case "stage" -> stage(context, text);
      case "too-late" -> failTooLate(context, text);
      case "await-timer" -> awaitTimer(context);
      case "rethrow" -> rethrow(context);
      case "full-pool" -> useFullPool(context, text);
      default -> throw new IllegalArgumentException(verb);
    }
  }

  /** A callback throws. If the chain is "early", it does so before the later stages are added. */
  static void chain(ChannelHandlerContext context, String how) {
    CompletableFuture<String> card = new CompletableFuture<>();
    if (how.equals("early")) card.complete("blocked");
    CompletableFuture<String> answer =
        card.thenApplyAsync(Integer::parseInt, CurrentStep.hold()).thenApply(number -> "approved");
    if (!how.equals("unhandled")) answer = answer.exceptionally(failure -> "declined");
    if (!how.endsWith("quiet")) answer.thenAccept(text -> context.writeAndFlush(text + "\n"));
    if (how.startsWith("no-source")) {
      new Thread(() -> card.completeExceptionally(new Exception())).start();
    } else {
      card.complete("blocked");
    }
  }

  /** A task books something and throws. */
  static void submit(ChannelHandlerContext context, String how) {
    EventExecutor executor =
        how.equals("wait") ? context.channel().eventLoop() : context.executor();
    Future<?> future = executor.submit(() -> Tills.obey(context, "count+nonsense"));
    if (how.equals("listen")) future.addListener(done -> context.writeAndFlush("declined\n"));
    if (!how.equals("wait")) return;
    try {
      future.get(1, MINUTES);
    } catch (InterruptedException | ExecutionException | TimeoutException failure) {
      context.writeAndFlush("declined\n");
    }
  }

  static void useFullPool(ChannelHandlerContext context, String how) {
    Executor full = task -> { throw new RejectedExecutionException(); };
    Runnable work = () -> context.writeAndFlush("done\n");
    if (how.equals("carry")) full.execute(CurrentStep.carry(work));
    try {
      if (how.equals("carry-and-catch")) full.execute(CurrentStep.carry(work));
      CurrentStep.execute(full, work);
    } catch (RejectedExecutionException refusal) {
      context.writeAndFlush("busy\n");
    }
  }

  static void finishLater(
      ChannelHandlerContext context, String commands, CompletableFuture<Integer> answer) {
    answer.whenCompleteAsync((value, failure) -> Tills.obey(context, commands), CurrentStep.hold());
  }

  /** A task on another thread books something and throws, once its chain has been built. */
  static void supply(ChannelHandlerContext context, String how) {
    CompletableFuture<Void> built = new CompletableFuture<>();
    CompletableFuture<Void> booked = CompletableFuture.runAsync(() -> {
      built.join();
      Tills.obey(context, "count+nonsense");
    }, GROUP);
    CompletableFuture<Void> answered = booked.thenRun(() -> context.writeAndFlush("approved\n"));
    if (how.equals("listen"))
      answered.whenComplete((none, failure) -> context.writeAndFlush(nameOf(failure) + "\n"));
    if (how.equals("timed")) booked.orTimeout(1, MINUTES);
    built.complete(null);
  }

  /** As {@link #supply}, for a later stage of that kind. */
  static void stage(ChannelHandlerContext context, String how) {
    CompletableFuture<Void> built = new CompletableFuture<>();
    if (how.equals("inline")) built.complete(null);
    CompletableFuture<?> booked = stageOf(how.split(" ")[0], () -> {
      built.join();
      Tills.obey(context, how.endsWith("sound") ? "count" : "count+nonsense");
      return 1;
    });
    CompletableFuture<Void> answered = booked.thenRun(() -> context.writeAndFlush("approved\n"));
    if (how.endsWith("listen"))
      answered.whenComplete((none, failure) -> context.writeAndFlush(nameOf(failure) + "\n"));
    built.complete(null);
  }

  private static CompletableFuture<?> stageOf(String kind, Supplier<Integer> work) {
    CompletableFuture<Integer> card = completedFuture(0);
    return switch (kind) {
      case "run" -> card.thenRunAsync(work::get, GROUP);
      case "apply" -> card.thenApplyAsync(value -> work.get(), GROUP);
      case "accept" -> card.thenAcceptAsync(value -> work.get(), GROUP);
      case "handle" -> card.handleAsync((value, failure) -> work.get(), GROUP);
      case "when" -> card.whenCompleteAsync((value, failure) -> work.get(), GROUP);
      case "combine" -> card.thenCombineAsync(card, (one, other) -> work.get(), GROUP);
      case "compose" -> card.thenComposeAsync(value -> completedFuture(work.get()), GROUP);
      case "minimal" ->
        card.minimalCompletionStage().thenRunAsync(work::get, GROUP).toCompletableFuture();
      case "inline" -> card.thenApply(value -> work.get());
      case "supply" -> CompletableFuture.supplyAsync(work, GROUP);
      default -> throw new IllegalArgumentException(kind);
    };
  }

  /** A stage answers for the failure that it is given, and throws it again. */
  static void rethrow(ChannelHandlerContext context) {
    CompletableFuture.failedFuture(new Exception()).handleAsync((value, failure) -> {
      Tills.obey(context, "count+say declined");
      throw new CompletionException(failure);
    }, GROUP);
  }

  /**
   * A time-out ends the chain, at that stage or a "later" or "skipped" one, before the stage
   * throws. Or a stand-in's answer wins, by "either". The stage has saved nothing, unless it
   * "saves".
   */
  static void failTooLate(ChannelHandlerContext context, String where) {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<Void> declined = new CompletableFuture<>();
    CompletableFuture<?> slow = completedFuture(0).thenRunAsync(() -> {
      begun.complete(null);
      if (where.endsWith("saves")) Tills.obey(context, "count");
      declined.join();
      throw new IllegalStateException("the database has given up");
    }, GROUP);
    CompletableFuture<?> answer = where.startsWith("later") ? slow.thenRun(() -> {}) : slow;
    if (where.startsWith("skipped")) answer = slow.whenComplete((none, failure) -> {});
    begun.join();
    if (where.equals("either")) answer = slow.runAfterEither(completedFuture(0), () -> {});
    answer.orTimeout(1, MILLISECONDS).whenCompleteAsync((none, failure) -> {
      context.writeAndFlush("declined\n");
      declined.complete(null);
    }, CurrentStep.hold());
  }

  static void release() { RELEASED.complete("released in time\n"); }

  static void awaitTimer(ChannelHandlerContext context) {
    context.executor().schedule(() -> RELEASED.complete("released late\n"), 4000, MILLISECONDS);
    RELEASED.thenAcceptAsync(context::writeAndFlush, CurrentStep.hold());
  }

  private static String nameOf(Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause().getMessage() : "unwrapped";
  }
}
