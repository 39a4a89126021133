import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.List;

/** Handlers that log "silent" for a peer that seems so, by variant of {@link Tills}. */
final class Idlers {
  private static final int MILLIS = 300;

  private Idlers() {}

  static void addTo(ChannelPipeline pipeline, List<String> variants) {
    if (variants.contains("reader-idle")) pipeline.addLast(new Stock(MILLIS, 0));
    if (variants.contains("all-idle")) pipeline.addLast(new Stock(0, MILLIS));
    if (variants.contains("slow-idle")) pipeline.addLast(new Stock(2000, 0));
    if (variants.contains("times-idle")) pipeline.addLast(new Timed());
    if (variants.contains("own-idle")) pipeline.addLast(new Own());
  }

  private static final class Stock extends IdleStateHandler {
    Stock(int reader, int all) { super(reader, 0, all, MILLISECONDS); }

    @Override
    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
      System.out.println("silent");
    }
  }

  /** It says how long after the last approval each idle event has come. */
  private static final class Timed extends IdleStateHandler {
    private transient long approvedNanos;
    private transient int writes;

    Timed() { super(MILLIS, 0, 0, MILLISECONDS); }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      approvedNanos = System.nanoTime();
      writes++;
      context.write(message, promise);
    }

    @Override
    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
      if (writes > 1) System.out.println("idle " + (System.nanoTime() - approvedNanos) / 1_000_000);
    }
  }

  private static final class Own extends ChannelInboundHandlerAdapter {
    private transient boolean hasRead;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.executor().scheduleWithFixedDelay(() -> {
        if (!hasRead) System.out.println("silent");
        hasRead = false;
      }, MILLIS, MILLIS, MILLISECONDS);
      context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      hasRead = true;
      context.fireChannelRead(message);
    }
  }
}
