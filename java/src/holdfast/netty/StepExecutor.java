package holdfast.netty;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A thread whose tasks run in the step that submitted them, and whose timers have their own. */
abstract class StepExecutor extends SingleThreadEventLoop {
  StepExecutor(EventLoopGroup group, Executor threads, boolean addingATaskWakesIt) {
    super(group, threads, addingATaskWakesIt);
  }

  @Override
  public void execute(Runnable task) {
    Scope.submit(super::execute, Objects.requireNonNull(task));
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
    return submit(Executors.callable(task, result));
  }

  @Override
  public <V> Future<V> submit(Callable<V> task) {
    return Submitted.to(this, task);
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return Timers.set(this, task, timer -> super.schedule(timer, delay, unit));
  }

  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
    return Timers.setCall(this, task, timer -> super.schedule(timer, delay, unit));
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable task, long delay, long period, TimeUnit unit) {
    return Timers.set(this, task, timer -> super.scheduleAtFixedRate(timer, delay, period, unit));
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long delay, long pause, TimeUnit unit) {
    return Timers.set(this, task, timer -> super.scheduleWithFixedDelay(timer, delay, pause, unit));
  }

  void executeOutsideSteps(Runnable task) { super.execute(task); }
}
