import static java.nio.charset.StandardCharsets.UTF_8;

import holdfast.Framing;
import holdfast.Options;
import holdfast.Step;
import holdfast.netty.CurrentStep;
import holdfast.netty.HoldfastChannel;
import holdfast.netty.HoldfastEventLoop;
import holdfast.netty.HoldfastServerChannel;
import holdfast.netty.Kept;
import holdfast.netty.Pipelines;
import holdfast.netty.StepExecutorGroup;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.SimpleUserEventChannelHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.string.LineEncoder;
import io.netty.handler.codec.string.StringDecoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** One of a gateway's workers, on Netty. Arguments: HOST PORT DIRECTORY ISSUER WORKER WORKERS. */
public final class Worker extends SimpleChannelInboundHandler<String> {
  private static final HoldfastServerChannel SERVER = new HoldfastServerChannel();

  public static void main(String[] arguments) throws InterruptedException {
    Path directory = Path.of(arguments[2]);
    int number = Integer.parseInt(arguments[4]);
    Options options =
        new Options()
            .directory(directory.resolve("worker-" + number))
            .upstream(arguments[3])
            .framing(Framing.lines())
            .gateway(directory.resolve("gateway"), number, Integer.parseInt(arguments[5]));
    StepExecutorGroup threads = number == 1 ? new StepExecutorGroup(2) : null;
    if (Boolean.getBoolean("routes")) SERVER.routeBy(Worker::keyOf);
    new ServerBootstrap()
        .group(new HoldfastEventLoop(options, number == 2 ? Pipelines.EAGER : Pipelines.LAZY))
        .channelFactory(() -> SERVER)
        .handler(new Undelivered())
        .childHandler(new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (((HoldfastChannel) channel).connection() == 0) System.out.println("rehearsing");
            channel.pipeline()
                .addLast(new LineBasedFrameDecoder(100), new StringDecoder(), new LineEncoder())
                .addLast(threads, new Worker());
          }
        })
        .bind(arguments[0], Integer.parseInt(arguments[1]))
        .sync();
    System.out.println("started");
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (isStandIn(context))
      context.executor().schedule(() -> System.out.println("stray timer"), 0, TimeUnit.SECONDS);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (isStandIn(context)) System.out.println("stray channelActive");
    context.writeAndFlush("hello");
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    String name = text(CurrentStep.get().state());
    if (!name.isEmpty() && CurrentStep.get().take("login " + name) != null)
      send(SERVER.upstream(0), "logout " + name);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, String line) {
    Step step = CurrentStep.get();
    String name = line.split(" ")[1];
    byte[] own = Long.toString(step.connection()).getBytes(UTF_8);
    switch (line.split(" ")[0]) {
      case "link" -> context.writeAndFlush(SERVER.upstream(0) == null ? "down" : "up");
      case "pay" -> {
        send(SERVER.upstream(0), "debit " + name);
        step.put("open " + name, own, Duration.ofHours(1));
      }
      case "debited" -> {
        System.out.println("decoded " + name + ";");
        byte[] terminal = step.take("open " + name);
        if (terminal != null) approve(channelOf(terminal), name);
      }
      case "login" -> {
        byte[] earlier = step.get("login " + name);
        if (earlier != null) send(channelOf(earlier), "replaced");
        step.put("login " + name, own, null);
        step.setState(name.getBytes(UTF_8));
        context.writeAndFlush("welcome after " + text(step.state()));
      }
      case "throw" -> {
        if (step.get("login " + name) != null) throw new IllegalStateException("as asked");
      }
      case "add" -> context.pipeline().addLast(new ChannelInboundHandlerAdapter());
      default -> throw new IllegalArgumentException(line);
    }
  }

  /** It throws for a line with one word. */
  private static String keyOf(Step step) {
    String[] words = text(step.body()).split(" ");
    String key = "open " + words[1];
    return words[0].equals("debited") ? key : null;
  }

  private static boolean isStandIn(ChannelHandlerContext context) {
    return ((HoldfastChannel) context.channel()).isStandIn();
  }

  private static Channel channelOf(byte[] row) { return SERVER.channel(Long.parseLong(text(row))); }

  private static void approve(Channel terminal, String name) {
    Runnable reverse = () -> send(SERVER.upstream(0), "reverse " + name);
    if (terminal == null) {
      reverse.run();
    } else {
      terminal.writeAndFlush("approved " + name).addListener(write -> {
        if (!write.isSuccess()) reverse.run();
      });
    }
  }

  private static void send(Channel channel, String line) {
    if (channel != null) channel.writeAndFlush(line);
  }

  private static String text(byte[] bytes) { return new String(bytes, UTF_8); }

  private static final class Undelivered extends SimpleUserEventChannelHandler<Step> {
    @Override
    public void channelRead(ChannelHandlerContext context, Object child) {
      if (Boolean.getBoolean("keeps")) ((Channel) child).pipeline().addLast(new Keeper());
      context.fireChannelRead(child);
    }

    @Override
    protected void eventReceived(ChannelHandlerContext context, Step step) {
      String line = text(step.bytes()).strip();
      if (step.kind() == Step.Kind.UNDELIVERED && line.startsWith("approved"))
        send(SERVER.upstream(0), line.replace("approved", "reverse"));
    }
  }

  private static final class Keeper extends ChannelInboundHandlerAdapter {
    @Kept private int count;
  }
}
