import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import holdfast.Framing;
import holdfast.Options;
import holdfast.Step;
import holdfast.netty.CurrentStep;
import holdfast.netty.HoldfastChannel;
import holdfast.netty.HoldfastEventLoop;
import holdfast.netty.HoldfastServerChannel;
import holdfast.netty.StepExecutorGroup;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.string.LineEncoder;
import io.netty.handler.codec.string.StringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import io.netty.util.concurrent.EventExecutorGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** A server of stock Netty handlers that obeys lines. Usage: HOST PORT FOLDER [VARIANT...]. */
public final class Pipelines extends SimpleChannelInboundHandler<String> {
  private static List<String> variants;
  private static Path folder;
  private static HoldfastEventLoop loop;
  private static ChannelGroup everyone;

  /** The count that channelActive saw. */
  private transient int found;

  private Pipelines() {}

  /** Leaves out the messages that the library has kept. */
  static long countOwnRows(Step step) {
    return step.rows("")
        .stream()
        .map(row -> new String(row.key(), UTF_8))
        .filter(key -> !key.startsWith("holdfast/undelivered/"))
        .count();
  }

  public static void main(String[] arguments) throws InterruptedException {
    variants = List.of(arguments);
    folder = Path.of(arguments[2]);
    byte[] delimiter = {(byte) (variants.contains("wrong-framing") ? ';' : '\n')};
    loop = new HoldfastEventLoop(new Options()
            .directory(folder.resolve("store"))
            .framing(Framing.delimiter(delimiter))
            .halfClose(true)
            .ifTaken(Options.IfTaken.TAKE_OVER));
    everyone = new DefaultChannelGroup(loop);
    EventExecutorGroup group = variants.contains("group") ? new StepExecutorGroup(2)
        : variants.contains("foreign-group")              ? new DefaultEventExecutorGroup(2)
                                                          : null;
    Channel server =
        new ServerBootstrap()
            .group(loop, variants.contains("foreign-loop") ? new DefaultEventLoop() : loop)
            .channel(HoldfastServerChannel.class)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .handler(new Events())
            .childHandler(new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (variants.contains("cannot-init"))
                  throw new IllegalStateException("no pipeline");
                if (variants.contains("idle")) {
                  channel.pipeline().addLast(new IdleStateHandler(50, 0, 0, MILLISECONDS));
                }
                channel.pipeline().addLast(new LineBasedFrameDecoder(100), new StringDecoder());
                channel.pipeline().addLast(group, new LineEncoder(), new Pipelines());
              }
            })
            .bind(arguments[0], Integer.parseInt(arguments[1]))
            .sync()
            .channel();
    Runtime.getRuntime().addShutdownHook(new Thread(
        () -> { loop.shutdownGracefully(0, 60_000, MILLISECONDS).awaitUninterruptibly(); }));
    System.out.println("started");
    server.closeFuture().sync();
    System.out.println("server closed");
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (variants.contains("throws-at-once")) throw new IllegalStateException("a bad release");
    everyone.add(context.channel());
    context.writeAndFlush("hello");
    System.out.println("active " + context.channel().remoteAddress());
    if (variants.contains("foreign-group")) return;
    found = CurrentStep.get().state().length;
    CurrentStep.get().setState(new byte[0]);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    System.out.println("inactive");
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle && idle.isFirst()) context.writeAndFlush("idle");
    if (event instanceof ChannelInputShutdownEvent) {
      context.writeAndFlush("farewell").addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, String line) {
    if (variants.contains("throws-later")) throw new IllegalStateException("a bad release");
    Runnable count = () -> context.write(Integer.toString(countOne()));  // Never flushed.
    Runnable gated = () -> {
      count.run();
      waitAtGate();
      context.writeAndFlush("passed");
    };
    switch (line) {
      case "count" -> count.run();
      case "found" -> context.writeAndFlush("found " + found);
      case "block" -> gated.run();
      case "execute" -> CurrentStep.execute(task -> new Thread(task).start(), gated);
      case "await" -> awaitGate(context, count);
      case "claim" -> claim(context);
      case "stray-thread" -> new Thread(() -> context.writeAndFlush("stray")).start();
      case "stray-timer" -> loop.schedule(() -> context.writeAndFlush("stray"), 1, MILLISECONDS);
      default -> obey(context, line);
    }
  }

  private static void obey(ChannelHandlerContext context, String line) {
    long connection = ((HoldfastChannel) context.channel()).connection();
    Step step = CurrentStep.get();
    switch (line) {
      case "begin" -> new Thread(() -> loop.begin(() -> context.writeAndFlush("begun"))).start();
      case "all" -> everyone.writeAndFlush("to all");
      case "remind" -> step.put(Long.toString(connection), new byte[0], Duration.ZERO);
      case "offer" -> step.put("prize", new byte[0], null);
      case "rows" -> context.writeAndFlush("rows " + countOwnRows(step));
      case "pause" -> context.writeAndFlush("paused").channel().config().setAutoRead(false);
      case "read" -> everyone.forEach(Channel::read);
      case "bye" -> context.writeAndFlush("bye").addListener(ChannelFutureListener.CLOSE);
      default -> {
        step.put("undone", new byte[0], null);
        everyone.writeAndFlush("undone");
        throw new IllegalArgumentException(line);
      }
    }
  }

  private static void claim(ChannelHandlerContext context) {
    if (CurrentStep.get().take("prize") == null) {
      context.writeAndFlush("lost");
      return;
    }
    waitAtGate();
    context.writeAndFlush("won").addListener(ChannelFutureListener.CLOSE);
  }

  private static void awaitGate(ChannelHandlerContext context, Runnable count) {
    count.run();
    CurrentStep.await(CompletableFuture.runAsync(Pipelines::waitAtGate), Duration.ofMinutes(5),
        (none, failure) -> context.writeAndFlush("passed"));
  }

  private static int countOne() {
    Step step = CurrentStep.get();
    int count = step.state().length + 1;
    step.setState(new byte[count]);
    return count;
  }

  private static void waitAtGate() {
    System.out.println("at the gate");
    while (!Files.exists(folder.resolve("gate"))) LockSupport.parkNanos(5_000_000);
  }

  private static final class Events extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      Step step = (Step) event;
      if (step.kind() == Step.Kind.CLOSED) {
        System.out.println("closed with " + step.reason().code());
      } else {
        long connection = Long.parseLong(new String(step.key(), UTF_8));
        ((HoldfastServerChannel) context.channel()).channel(connection).writeAndFlush("due");
      }
    }
  }
}
