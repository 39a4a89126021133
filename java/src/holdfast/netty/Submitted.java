package holdfast.netty;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GenericFutureListener;
import io.netty.util.concurrent.Promise;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of a task from submit(). If the task throws, its step is undone, and in the next
 * attempt the future fails without it. That attempt fails too, unless by its end someone has
 * listened to the future or been given the exception.
 */
final class Submitted<V> extends Listeners.OfTask<V> {
  private volatile boolean isHeeded;

  private Submitted(EventExecutor executor) { super(executor); }

  static <V> Future<V> to(EventExecutor executor, Class<?> site, Callable<V> task) {
    Submitted<V> future = new Submitted<>(executor);
    Thrown.Call call = Scope.current() == null ? null : Scope.current().thrown().next(site);
    executor.execute(() -> future.run(call, task));
    return future;
  }

  @Override
  public Promise<V> addListener(GenericFutureListener<? extends Future<? super V>> listener) {
    isHeeded = true;
    return super.addListener(listener);
  }

  /** sync() and its kin ask this too. */
  @Override
  public Throwable cause() {
    if (isDone()) isHeeded = true;
    return super.cause();
  }

  @Override
  public V get() throws InterruptedException, ExecutionException {
    await();
    cause();
    return super.get();
  }

  @Override
  public V get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (await(timeout, unit)) return get();
    throw new TimeoutException();
  }

  private void run(Thrown.Call call, Callable<V> task) {
    if (!setUncancellable()) return;
    Scope scope = Scope.current();
    Throwable earlier = scope == null ? null : scope.thrown().by(call);
    if (earlier != null) {
      fail(scope, earlier);
      return;
    }
    try {
      setSuccess(task.call());
    } catch (Exception | Error failure) {
      if (scope != null) scope.undoFor(call, failure);
      fail(scope, failure);
    }
  }

  private void fail(Scope scope, Throwable failure) {
    if (scope != null) {
      scope.beforeCommit(() -> {
        if (!isHeeded) scope.blame(failure);
      });
    }
    setFailure(failure);
  }
}
