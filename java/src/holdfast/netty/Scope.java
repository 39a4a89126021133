package holdfast.netty;

import holdfast.Step;
import holdfast.internal.Closes;
import io.netty.util.concurrent.FastThreadLocal;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A step, and a count of the tasks that are still working on it. A task holds the scope from when
 * it is submitted until it has run. When the last has finished, the event loop commits the step.
 */
final class Scope {
  private static final FastThreadLocal<Scope> CURRENT = new FastThreadLocal<>();
  private static final int FRAMES_TO_SEARCH = 48;
  private static final AtomicLong COUNT = new AtomicLong();
  private static final Cleaner CLEANER = Cleaner.create();

  /** What prompted the work. */
  enum Cause {
    OPENED,
    /** A message. */
    INPUT,
    /** The end of the input, which says nothing of how the release handles messages. */
    ENDED,
    CLOSED,
    DUE,
    /** A timer, or the application. */
    BEGUN,
    /** A close that no handler's work goes with, so that it says nothing of the release. */
    CLOSING,
    /** Something that has happened before, and is repeated to rebuild a pipeline. Never commits. */
    REPLAY;

    /** Whether the commit consumes the event for good, so that no restart repeats it. */
    boolean isConsumed() { return this == INPUT || this == ENDED || this == CLOSED || this == DUE; }
  }

  private final long number = COUNT.incrementAndGet();
  private final HoldfastServerChannel server;
  private final Cause cause;
  private final long connection;
  private final Set<HoldfastChannel> touched = new LinkedHashSet<>(2);
  private final List<Runnable> beforeCommit = new ArrayList<>(2);
  private final List<Consumer<Boolean>> whenOver = new ArrayList<>(2);
  private final List<Runnable> lastChecks = new ArrayList<>(0);
  /** Under the lock of the class. */
  private final Set<Scope> awaited = new HashSet<>(0);
  private Step step;
  private Reload reload;
  private int holds = 1;
  /** The holds whose tasks have yet to come from the application. */
  private int promised;
  private boolean gaveUp;
  private boolean flushIsDue;
  private boolean failed;
  private Throwable fault;
  private volatile boolean hasCaught;
  private volatile boolean refused;
  private volatile boolean provesNothing;

  /** The caller holds it, until {@link #run} returns. */
  Scope(HoldfastServerChannel server, Cause cause, Step step) {
    this(server, cause, step.connection());
    this.step = step;
  }

  /** The same, with a step that is begun only if it is needed. The connection may be zero. */
  Scope(HoldfastServerChannel server, Cause cause, long connection) {
    this.server = server;
    this.cause = cause;
    this.connection = connection;
  }

  /** Null if this thread is working on none. */
  static Scope current() { return CURRENT.get(); }

  /** A replay of one decoder's channelActive, in a pipeline that goes on. */
  static Scope forReload(HoldfastServerChannel server, long connection, Reload reload) {
    Scope scope = new Scope(server, Cause.REPLAY, connection);
    scope.reload = reload;
    return scope;
  }

  static boolean isReloading() { return current() != null && current().reload != null; }

  static boolean isReplaying() { return current() != null && current().cause == Cause.REPLAY; }

  /** Submits the task so that it runs in this thread's scope, if there is one. */
  static void submit(Executor executor, Runnable task) {
    Scope scope = current();
    if (scope == null) {
      executor.execute(task);
      return;
    }
    scope.lookForExceptionCaught();
    if (scope.cause == Cause.INPUT) Decoder.noteHidingPlace();
    synchronized (scope) { scope.holds++; }
    try {
      executor.execute(() -> scope.run(() -> Futures.runSubmitted(task)));
    } catch (RuntimeException refusal) {
      scope.run(scope::fail);
      throw refusal;
    }
  }

  HoldfastServerChannel server() { return server; }

  Reload reload() { return reload; }

  long number() { return number; }

  Cause cause() { return cause; }

  long connection() { return connection; }

  synchronized Step step() {
    if (step == null) step = server.steps().begin(connection);
    return step;
  }

  /**
   * Holds the scope until the executor has been given its one task. The application may never do
   * that, so a scope that has failed ends without it, and then does not run it.
   */
  synchronized Executor hold() {
    if (cause == Cause.INPUT) Decoder.noteHidingPlace();
    holds++;
    promised++;
    return new Hold();
  }

  /** Fails the step if it waits for a task from the application. For any thread. */
  void blameIfHeld(Throwable exception) { runIfOpen(() -> blameIfPromised(exception)); }

  private synchronized void blameIfPromised(Throwable exception) {
    if (promised > 0) blame(exception);
  }

  /**
   * Keeps the step open until the result is run, which must happen once, when the other has ended.
   * If the other waits for this one already, it does not wait.
   */
  Runnable waitFor(Scope other) {
    synchronized (Scope.class) {
      if (other.awaits(this)) return () -> {};
      awaited.add(other);
    }
    synchronized (this) { holds++; }
    return () -> {
      synchronized (Scope.class) { awaited.remove(other); }
      run(() -> {});
    };
  }

  private boolean awaits(Scope other) {
    return this == other || awaited.stream().anyMatch(each -> each.awaits(other));
  }

  /** Makes the step end as if it had lost a race. It was misled, so it is blamed for nothing. */
  void refuse() { refused = true; }

  /** It has been spared some of its work, so its commit does not speak for the release. */
  void discount() { provesNothing = true; }

  /** Runs the task in this scope, unless the scope has ended. For any thread. */
  void runIfOpen(Runnable task) {
    synchronized (this) {
      if (holds == 0) return;
      holds++;
    }
    run(task);
  }

  /** Makes the step roll back in the end, and blames nobody. */
  synchronized void fail() { failed = true; }

  /** The same, and blames the step's own connection, in whichever pipeline it has failed. */
  synchronized void blame(Throwable exception) {
    failed = true;
    if (fault == null) fault = exception;
  }

  synchronized boolean hasOneTask() { return holds == 1; }

  /** False once it has ended, and while it only waits for the application to give it a task. */
  synchronized boolean isAtWork() { return holds > promised; }

  synchronized boolean failed() { return failed; }

  /**
   * Whether a handler's exceptionCaught is doing the work, or has passed some on. Netty gives a
   * handler its own exception directly, so only the stack shows it. It looks only while it matters.
   */
  boolean lookForExceptionCaught() {
    boolean matters =
        cause == Cause.REPLAY || cause == Cause.INPUT && server.probation().doubtsInput();
    if (matters && !hasCaught) {
      boolean found = StackWalker.getInstance().walk(frames
          -> frames.limit(FRAMES_TO_SEARCH)
              .anyMatch(frame -> frame.getMethodName().equals("exceptionCaught")));
      if (found) hasCaught = true;
    }
    return hasCaught;
  }

  /** The action runs on the event loop once every task has run, unless the work has failed. */
  synchronized void beforeCommit(Runnable action) { beforeCommit.add(action); }

  /** The action runs just before those, and in a replay too. */
  synchronized void checkLast(Runnable action) { lastChecks.add(action); }

  /** The action learns whether the step committed, on the event loop and in no scope. */
  synchronized void whenOver(Consumer<Boolean> action) { whenOver.add(action); }

  /** The action runs if the work succeeded and the store refused the commit. */
  void whenRefused(Runnable action) {
    whenOver(committed -> {
      if (!committed && (refused || !failed()) && cause != Cause.REPLAY) action.run();
    });
  }

  /** A handler of that channel may have queued a write, so it is flushed before the end. */
  synchronized void touch(HoldfastChannel channel) { flushIsDue |= touched.add(channel); }

  /** A write has completed, and its listener may have made another. */
  synchronized void flushAgain() { flushIsDue = true; }

  /** Runs the task in this scope, and gives up one hold. */
  void run(Runnable task) {
    Scope outer = CURRENT.get();
    CURRENT.set(this);
    boolean done = false;
    try {
      task.run();
      done = true;
    } finally {
      CURRENT.set(null);
      try {
        release(done);
      } finally {
        CURRENT.set(outer);
      }
    }
  }

  private synchronized boolean keepPromise() {
    if (!gaveUp) promised--;
    return !gaveUp;
  }

  /**
   * The last hold passes to the event loop, and to each flush there, so that only the end has
   * none.
   */
  private void release(boolean done) {
    boolean isOnLoop = server.loop().inEventLoop();
    List<HoldfastChannel> toFlush = List.of();
    synchronized (this) {
      failed |= !done;
      if (--holds > (failed ? promised : 0)) return;
      gaveUp |= promised > 0;
      promised = 0;
      if (isOnLoop && flushIsDue) toFlush = List.copyOf(touched);
      flushIsDue &= !isOnLoop;
      holds = isOnLoop && toFlush.isEmpty() ? 0 : 1;
    }
    if (isOnLoop) {
      flushOrFinish(toFlush);
    } else {
      releaseOnLoop();
    }
  }

  private void releaseOnLoop() {
    try {
      server.loop().executeOutsideSteps(() -> release(true));
    } catch (RejectedExecutionException stopped) {
      if (step != null) step.rollBack();
    }
  }

  private void flushOrFinish(List<HoldfastChannel> channels) {
    if (channels.isEmpty()) {
      finish();
    } else {
      run(() -> channels.forEach(HoldfastChannel::flush));
    }
  }

  private void finish() {
    boolean committed = false;
    try {
      lastChecks.forEach(Runnable::run);
      committed = cause != Cause.REPLAY && commit();
    } finally {
      if (step != null) step.rollBack();
      judge(committed);
      if (committed && step != null) Closes.of(step).forEach(server.children()::abandon);
      for (Consumer<Boolean> action : whenOver) action.accept(committed);
    }
  }

  private boolean commit() {
    try {
      for (int i = 0; i < beforeCommit.size() && !failed; i++) beforeCommit.get(i).run();
      return !failed && !refused && (step == null || step.commit());
    } catch (RuntimeException exception) {
      blame(exception);
      return false;
    }
  }

  private void judge(boolean committed) {
    if (fault != null && !refused) {
      server.probation().failed(cause, connection, fault);
    } else if (committed && !provesNothing) {
      server.probation().passed(cause, connection);
    }
  }

  /** One that is collected unused can never be given its task, so its step fails. */
  private final class Hold implements Executor {
    private final AtomicBoolean used = new AtomicBoolean();
    private final Cleaner.Cleanable watch = CLEANER.register(this, failUnless(used));

    @Override
    public void execute(Runnable task) {
      if (used.getAndSet(true)) throw new IllegalStateException("a hold runs only one task");
      watch.clean();
      Reference.reachabilityFence(this);
      if (keepPromise()) run(task);
    }
  }

  private Runnable failUnless(AtomicBoolean used) {
    return () -> {
      if (!used.get())
        blameIfHeld(new IllegalStateException("a held step was never given its task"));
    };
  }
}
