package holdfast.netty;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.MultithreadEventExecutorGroup;
import io.netty.util.concurrent.ScheduledFuture;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * For handlers that block, in place of DefaultEventExecutorGroup. A message's step commits only
 * when they have dealt with it.
 */
public final class StepExecutorGroup extends MultithreadEventExecutorGroup {
  public StepExecutorGroup(int threads) { this(threads, null); }

  public StepExecutorGroup(int threads, ThreadFactory factory) { super(threads, factory); }

  @Override
  protected EventExecutor newChild(Executor executor, Object... unused) {
    return new Member(this, executor);
  }

  private static final class Member extends SingleThreadEventExecutor {
    Member(EventExecutorGroup group, Executor executor) { super(group, executor, true); }

    @Override
    public void execute(Runnable task) {
      Scope.submit(super::execute, task);
    }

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
      return Timers.set(
          this, task, timer -> super.scheduleWithFixedDelay(timer, delay, pause, unit));
    }

    @Override
    protected void run() {
      do {
        Runnable task = takeTask();
        if (task == null) continue;
        safeExecute(task);
        updateLastExecutionTime();
      } while (!confirmShutdown());
    }
  }
}
