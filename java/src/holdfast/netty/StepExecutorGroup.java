package holdfast.netty;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * For handlers that block, in place of DefaultEventExecutorGroup. A message's step commits only
 * when they have dealt with it.
 */
public final class StepExecutorGroup extends MultithreadEventLoopGroup {
  public StepExecutorGroup(int threads) { this(threads, null); }

  public StepExecutorGroup(int threads, ThreadFactory factory) { super(threads, factory); }

  @Override
  protected EventLoop newChild(Executor executor, Object... unused) {
    return new Member(this, executor);
  }

  private static final class Member extends StepExecutor {
    Member(EventLoopGroup group, Executor executor) { super(group, executor, true); }

    @Override
    void work() {
      do {
        Runnable task = takeTask();
        if (task == null) continue;
        safeExecute(task);
        updateLastExecutionTime();
      } while (!confirmShutdown());
    }
  }
}
