package payments;

import static java.nio.charset.StandardCharsets.US_ASCII;

import holdfast.Step;
import holdfast.netty.CurrentStep;
import holdfast.netty.HoldfastEventLoop;
import holdfast.netty.HoldfastServerChannel;
import holdfast.netty.Pipelines;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.SimpleUserEventChannelHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.string.LineEncoder;
import io.netty.handler.codec.string.StringDecoder;

/** The route "netty" of bench/switch. With -Dpipelines=EAGER it builds them all first. */
public final class OnNetty extends Rules {
  private final HoldfastServerChannel server = new HoldfastServerChannel();

  private OnNetty(String[] arguments) { super(arguments); }

  public static void main(String[] arguments) throws InterruptedException {
    OnNetty rules = new OnNetty(arguments);
    Pipelines pipelines = Pipelines.valueOf(System.getProperty("pipelines", "LAZY"));
    String[] address = arguments[0].split(":");
    rules.server.routeBy(Rules::keyOf);
    Channel server =
        new ServerBootstrap()
            .group(new HoldfastEventLoop(options(arguments), pipelines))
            .channelFactory(() -> rules.server)
            .handler(rules.new Others())
            .childHandler(new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new LineBasedFrameDecoder(LONGEST),
                    new StringDecoder(US_ASCII), new LineEncoder(US_ASCII), rules.new Messages());
              }
            })
            .bind(address[0], Integer.parseInt(address[1]))
            .sync()
            .channel();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> server.close().awaitUninterruptibly()));
    server.closeFuture().sync();
    server.eventLoop().shutdownGracefully();
  }

  @Override
  boolean toIssuer(Step step, String line) {
    return send(server.upstream(0), line);
  }

  @Override
  boolean toTerminal(Step step, long connection, String line) {
    return send(server.channel(connection), line);
  }

  private static boolean send(Channel channel, String line) {
    return channel != null && channel.writeAndFlush(line).isSuccess();
  }

  private final class Messages extends SimpleChannelInboundHandler<String> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, String line) {
      onMessage(CurrentStep.get(), line);
    }
  }

  private final class Others extends SimpleUserEventChannelHandler<Step> {
    @Override
    protected void eventReceived(ChannelHandlerContext context, Step step) {
      onOther(step);
    }
  }
}
