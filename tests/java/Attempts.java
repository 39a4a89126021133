import static java.util.concurrent.TimeUnit.MILLISECONDS;

import holdfast.netty.CurrentStep;
import holdfast.netty.HoldfastEventLoop;
import holdfast.netty.Kept;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/** Adds to the commands of Tills those whose effects in memory must follow their step's fate. */
final class Attempts extends SimpleChannelInboundHandler<String> {
  private static List<String> variants;

  @Kept private int unsettled;
  @Kept private List<Integer> sales = List.of();
  private transient Future<?> timer;

  static void addTo(ChannelPipeline pipeline, EventExecutorGroup group, List<String> chosen) {
    variants = chosen;
    if (variants.contains("flow")) pipeline.addLast(new FlowControlHandler());
    if (variants.contains("first-idle"))
      pipeline.addLast(new IdleStateHandler(50, 0, 0, MILLISECONDS));
    if (variants.contains("inner")) pipeline.addLast(new Outer());
    if (variants.contains("keyed")) pipeline.addLast(new Keyed());
    if (CurrentStep.get().state().length > 0) signOn(pipeline);
    pipeline.addLast(group, new Attempts());
  }

  /** Numbers each notice in a row. */
  static void broadcast(HoldfastEventLoop loop) {
    Runnable notice = () -> Tills.everyone.writeAndFlush(Tills.count() + "\n");
    loop.begin(() -> loop.scheduleWithFixedDelay(notice, 0, 20, MILLISECONDS));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (variants.contains("settles"))
      timer =
          context.executor().scheduleWithFixedDelay(() -> settle(context), 20, 20, MILLISECONDS);
    if (variants.contains("flow")) {
      context.channel().config().setAutoRead(false);
      context.read();
    }
    context.fireChannelActive();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    System.out.println("left with " + unsettled + " unsettled");
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (unsettled == 0) return;
    unsettled = 0;
    Tills.obey(context, "count+wait gate+say first " + ((IdleStateEvent) event).isFirst());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, String line)
      throws InterruptedException {
    for (String command : line.split(",")) {
      switch (command) {
        case "sell" -> sales = Totals.plus(sales, 7 * ++unsettled);
        case "sales" -> context.write("sales " + sales.size() + "\n");
        case "key" -> context.write(context.pipeline().get(Keyed.class).key + "\n");
        case "sync" -> context.writeAndFlush("booked\n").sync();
        case "listen" -> context.channel().closeFuture().addListener(closed -> Tills.count());
        case "shut-down" -> context.channel().parent().close();
        case "sign-on" -> signOn(context.pipeline());
        case "greet" -> context.pipeline().addLast(new Greeter());
        default -> look(context, command);
      }
    }
  }

  private void look(ChannelHandlerContext context, String command) {
    switch (command) {
      case "insist" -> {
        if (isFirstToCount()) throw new IllegalStateException("a row is missing");
      }
      case "pause-if-first" -> {
        if (isFirstToCount()) Tills.obey(context, "pause");
      }
      case "peek" -> {
        System.out.println("peeking");
        Tills.everyone.forEach(each -> each.pipeline().get(Attempts.class));
      }
      default -> time(context, command);
    }
  }

  private void time(ChannelHandlerContext context, String command) {
    switch (command) {
      case "arm" -> timer = context.executor().schedule(() -> {}, 3_600_000, MILLISECONDS);
      case "disarm" -> timer.cancel(false);
      case "armed" -> context.write("armed " + (timer != null && !timer.isDone()) + "\n");
      case "stray" -> new Thread(this::stray).start();
      default -> Tills.obey(context, command);
    }
  }

  private void stray() {
    Tills.waitAt("stray");
    unsettled++;
    System.out.println("strayed");
  }

  private void settle(ChannelHandlerContext context) {
    if (unsettled == 0 || !context.channel().isActive()) return;
    unsettled = 0;
    timer.cancel(false);
    int count = Tills.count();
    Tills.waitAt("gate");
    if (variants.contains("outlasts")) awaitEnd(context.channel());
    context.write("count " + count + "\n");
  }

  private static void awaitEnd(Channel channel) {
    while (channel.isActive()) LockSupport.parkNanos(5_000_000);
  }

  private static boolean isFirstToCount() {
    int count = Tills.count();
    Tills.waitAt("gate");
    return count == 1;
  }

  private static void signOn(ChannelPipeline pipeline) {
    String name = variants.contains("renamed") ? "purse" : "account";
    pipeline.addFirst(name, new Account(variants.contains("other-limit") ? 2 : 1));
  }

  private static final class Account extends ChannelInboundHandlerAdapter {
    private final int limit;
    @Kept private int sum;

    Account(int limit) { this.limit = limit; }
  }

  private static final class Outer extends ChannelInitializer<Channel> {
    private int built;

    @Override
    protected void initChannel(Channel channel) {
      channel.pipeline().addLast(new Inner());
    }

    private final class Inner extends ChannelInboundHandlerAdapter {
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        built++;
      }
    }
  }

  private static final class Keyed extends ChannelInboundHandlerAdapter {
    @Kept private UUID key = UUID.randomUUID();
  }

  private static final class Greeter extends ChannelInboundHandlerAdapter {
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      context.executor().schedule(() -> context.writeAndFlush("welcome\n"), 1, MILLISECONDS);
    }
  }
}
