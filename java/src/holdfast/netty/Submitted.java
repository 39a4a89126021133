package holdfast.netty;

import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GenericFutureListener;
import io.netty.util.concurrent.Promise;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of a task from submit(). It takes the task's exception, so the step would be committed
 * half done. The step fails unless by its end someone has listened to the future or been given the
 * exception.
 */
final class Submitted<V> extends DefaultPromise<V> {
  private volatile boolean isHeeded;

  private Submitted(EventExecutor executor) { super(executor); }

  static <V> Future<V> to(EventExecutor executor, Callable<V> task) {
    Submitted<V> future = new Submitted<>(executor);
    executor.execute(() -> future.run(task));
    return future;
  }

  @Override
  public Promise<V> addListener(GenericFutureListener<? extends Future<? super V>> listener) {
    isHeeded = true;
    return super.addListener(listener);
  }

  @Override
  @SafeVarargs
  public final Promise<V> addListeners(GenericFutureListener<? extends Future<? super V>>... all) {
    for (var listener : all) addListener(listener);
    return this;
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

  private void run(Callable<V> task) {
    if (!setUncancellable()) return;
    try {
      setSuccess(task.call());
    } catch (Exception | Error failure) {
      Scope scope = Scope.current();
      if (scope != null) {
        scope.checkLast(() -> {
          if (!isHeeded) scope.blame(failure);
        });
      }
      setFailure(failure);
    }
  }
}
