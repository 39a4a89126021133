import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import holdfast.netty.CurrentStep;
import holdfast.netty.StepExecutorGroup;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.string.StringDecoder;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** The commands of {@link Tills} that hand work to futures and pools. */
final class Tasks {
  private static final Executor GROUP = new StepExecutorGroup(1);
  private static final Duration LONG = Duration.ofMinutes(5);

  private Tasks() {}

  static void obey(ChannelHandlerContext context, String verb, String text) {
    switch (verb) {
      case "submit" -> submit(context, text);
      case "await" -> CurrentStep.await(future(context, text), limitFor(text));
      case "answer" -> answer(context, text);
      case "forget" -> future(context, text);
      case "full-pool" -> useFullPool(context);
      case "stray-close" -> CompletableFuture.runAsync(context::close).join();
      case "remind" -> CurrentStep.get().put("reminder", new byte[0], Duration.ZERO);
      case "settle" -> CurrentStep.get().rows("").forEach(row -> CurrentStep.get().take(row.key()));
      default -> misbehave(context, verb);
    }
  }

  private static void misbehave(ChannelHandlerContext context, String verb) {
    switch (verb) {
      case "stray-faults" -> CompletableFuture.runAsync(() -> throwOn(context.executor())).join();
      case "reuse" -> writeAndReuse(context);
      case "latin" ->
        context.pipeline().replace(StringDecoder.class, null, new StringDecoder(ISO_8859_1));
      case "meddle" -> new Thread(Tasks::meddle).start();
      default -> throw new IllegalArgumentException(verb);
    }
  }

  static void finishLater(
      ChannelHandlerContext context, String commands, CompletableFuture<Integer> answer) {
    CurrentStep.await(answer, LONG, (value, failure) -> Tills.obey(context, commands));
  }

  /** A task books something and throws. */
  private static void submit(ChannelHandlerContext context, String how) {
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

  private static void throwOn(EventExecutor executor) {
    executor.execute(() -> { throw new IllegalStateException("a bad task"); });
    executor.newSucceededFuture(0).addListener(
        done -> { throw new IOException("a bad listener"); });
  }

  private static void meddle() {
    Tills.waitAt("meddle");
    Keepers.meddle();
    System.out.println("meddled");
  }

  private static void writeAndReuse(ChannelHandlerContext context) {
    StringBuilder text = new StringBuilder("first\n");
    Tills.everyone.writeAndFlush(text, channel -> channel != context.channel());
    text.replace(0, text.length(), "later\n");
  }

  private static void useFullPool(ChannelHandlerContext context) {
    Executor full = task -> { throw new RejectedExecutionException(); };
    try {
      CurrentStep.execute(full, () -> context.writeAndFlush("done\n"));
    } catch (RejectedExecutionException refusal) {
      context.writeAndFlush("busy\n");
    }
  }

  private static void answer(ChannelHandlerContext context, String kind) {
    CurrentStep.await(future(context, kind), limitFor(kind), (result, failure) -> {
      if (!context.executor().inEventLoop()) throw new AssertionError("on another thread");
      context.writeAndFlush((failure == null ? result : failure.getClass().getSimpleName()) + "\n");
    });
  }

  private static Duration limitFor(String kind) {
    return kind.equals("never") ? Duration.ofMillis(1) : LONG;
  }

  private static CompletableFuture<String> future(ChannelHandlerContext context, String kind) {
    Function<String, String> booksAndThrows = card -> {
      Tills.obey(context, "count+nonsense");
      return card;
    };
    CompletableFuture<String> card = completedFuture("card");
    CompletableFuture<String> open = new CompletableFuture<>();
    if (kind.equals("timer"))
      context.executor().schedule(() -> open.complete("rang"), 1, MILLISECONDS);
    return switch (kind) {
      case "sound" -> card.thenApplyAsync(unused -> "approved", GROUP);
      case "inline" -> card.thenApply(booksAndThrows);
      case "books" -> card.thenApplyAsync(booksAndThrows, GROUP);
      case "recovers" ->
        card.thenApplyAsync(booksAndThrows, GROUP).exceptionally(failure -> "declined");
      case "stand-in" ->
        completedFuture("stand-in")
            .applyToEither(open.thenApplyAsync(booksAndThrows, GROUP), first -> {
              open.complete("card");
              return first;
            });
      case "no-source" ->
        CompletableFuture.<String>failedFuture(new IOException())
            .thenApplyAsync(booksAndThrows, GROUP);
      default -> open;
    };
  }
}
