import static java.util.concurrent.TimeUnit.MILLISECONDS;

import holdfast.netty.CurrentStep;
import holdfast.netty.Declare;
import holdfast.netty.HoldfastChannel;
import holdfast.netty.Kept;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.AttributeKey;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Adds to the commands of Tills those that stop the server, or reach into other channels. */
final class Strains extends SimpleChannelInboundHandler<String> {
  private static final AttributeKey<Integer> GONE = Declare.keptAttribute("gone");
  private static final AtomicInteger ATTEMPTS = new AtomicInteger();
  private static volatile Channel newest;

  @Kept private int unsettled;
  private transient Future<?> deadline;
  private transient boolean stopsIfCaught;

  @Override
  public void channelActive(ChannelHandlerContext context) {
    newest = context.channel();
    context.fireChannelActive();
  }

  /** It needs the other channels' turns. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    System.out.println("leaving");
    for (Channel other : Tills.everyone) other.attr(GONE).set(1);
    System.out.println("left with " + unsettled + " unsettled");
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event.equals("settle")) {
      unsettled = 0;
      return;
    }
    int attempt = ATTEMPTS.incrementAndGet();
    context.write("attempt " + attempt + " finds " + (deadline == null ? "none\n" : "one\n"));
    deadline = context.executor().schedule(() -> {}, 3_600_000, MILLISECONDS);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (stopsIfCaught) {
      context.channel().parent().close();
    } else {
      context.fireExceptionCaught(cause);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, String line) {
    for (String command : line.split(",")) {
      switch (command) {
        case "sell" -> unsettled++;
        case "fail-and-stop", "fail-to-be-caught" -> fail(context, command);
        case "shut-down" -> shutDown(context);
        case "guard" -> other(context).pipeline().addFirst(new ReadTimeoutHandler(1, MILLISECONDS));
        case "arm-other" -> other(context).pipeline().fireUserEventTriggered("approved");
        case "settle-leaver" -> settleLeaver(context);
        case "contend" -> contend(context);
        case "flood" -> other(context).writeAndFlush("x".repeat(1 << 20) + "\n");
        default -> Tills.obey(context, command);
      }
    }
  }

  private void fail(ChannelHandlerContext context, String how) {
    if (Tills.isOpen("database")) return;
    stopsIfCaught = how.endsWith("caught");
    if (!stopsIfCaught) context.channel().parent().close();
    throw new IllegalStateException("the database is down");
  }

  private static void shutDown(ChannelHandlerContext context) {
    context.channel().parent().close().syncUninterruptibly();
    context.channel().eventLoop().shutdownGracefully();
    LockSupport.parkNanos(200_000_000);
  }

  /** The row that it has read has always changed by the time that it throws. */
  private static void contend(ChannelHandlerContext context) {
    CurrentStep.get().get("count");
    Tills.obey(context, "wait call-" + ATTEMPTS.incrementAndGet() + "+nonsense");
  }

  /** The newest channel is the one that a closed step's next attempt has been given. */
  private static void settleLeaver(ChannelHandlerContext context) {
    while (newest == context.channel() || newest.isActive()) LockSupport.parkNanos(5_000_000);
    newest.pipeline().fireUserEventTriggered("settle");
  }

  private static Channel other(ChannelHandlerContext context) {
    return Tills.everyone.stream()
        .filter(each -> each != context.channel() && ((HoldfastChannel) each).upstream() < 0)
        .findAny()
        .orElseThrow();
  }
}
