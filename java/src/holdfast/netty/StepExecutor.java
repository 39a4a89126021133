package holdfast.netty;

import holdfast.internal.Log;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A thread whose tasks run in the step that submitted them, and whose timers have their own. */
abstract class StepExecutor extends SingleThreadEventLoop {
  private static final FastThreadLocal<StepExecutor> CURRENT = new FastThreadLocal<>();

  StepExecutor(EventLoopGroup group, Executor threads, boolean addingATaskWakesIt) {
    super(group, threads, addingATaskWakesIt);
  }

  @Override
  public void execute(Runnable task) {
    Scope.submit(this::executeOutsideSteps, Objects.requireNonNull(task));
  }

  /** A task that holds a step must not wait for something else to wake the loop. */
  @Override
  public void lazyExecute(Runnable task) {
    execute(task);
  }

  @Override
  public Future<?> submit(Runnable task) {
    return submit(task, null);
  }

  @Override
  public <V> Future<V> submit(Runnable task, V result) {
    return Submitted.to(this, task.getClass(), Executors.callable(task, result));
  }

  @Override
  public <V> Future<V> submit(Callable<V> task) {
    return Submitted.to(this, task.getClass(), task);
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return schedule(callable(task), delay, unit);
  }

  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
    if (!Timer.isNeeded()) return super.schedule(task, delay, unit);
    Captors.note(task);
    return Timer.set(
        this, task, unit.toNanos(delay), false, timer -> super.schedule(timer, delay, unit));
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable task, long delay, long period, TimeUnit unit) {
    if (!Timer.isNeeded()) return super.scheduleAtFixedRate(task, delay, period, unit);
    return Timer.set(this, callable(task), unit.toNanos(period), true,
        timer -> super.scheduleAtFixedRate(timer, delay, period, unit));
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long delay, long pause, TimeUnit unit) {
    if (!Timer.isNeeded()) return super.scheduleWithFixedDelay(task, delay, pause, unit);
    return Timer.set(this, callable(task), unit.toNanos(pause), true,
        timer -> super.scheduleWithFixedDelay(timer, delay, pause, unit));
  }

  @Override
  public <V> Promise<V> newPromise() {
    return new Listeners.OfTask<>(this);
  }

  @Override
  public <V> Future<V> newSucceededFuture(V result) {
    return this.<V>newPromise().setSuccess(result);
  }

  @Override
  public <V> Future<V> newFailedFuture(Throwable cause) {
    return this.<V>newPromise().setFailure(cause);
  }

  @Override
  protected final void run() {
    CURRENT.set(this);
    work();
  }

  /** For a timer. The JDK's wrapper hides the task. */
  private static Callable<Object> callable(Runnable task) {
    Captors.note(task);
    return Executors.callable(task);
  }

  /** Runs tasks until it is shut down. */
  abstract void work();

  /** Null if this is another kind of thread. */
  static StepExecutor current() { return CURRENT.get(); }

  /** Netty would log its exception on this thread, which a log that nobody reads then stops. */
  void executeOutsideSteps(Runnable task) {
    super.execute(() -> {
      try {
        task.run();
      } catch (Exception | Error failure) {
        Log.warn("A task has failed", failure);
      }
    });
  }
}
