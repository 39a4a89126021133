import holdfast.ClientCertificate;
import holdfast.Framing;
import holdfast.Options;
import holdfast.Tls;
import holdfast.netty.HoldfastChannel;
import holdfast.netty.HoldfastEventLoop;
import holdfast.netty.HoldfastServerChannel;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Tells each client its certificate. Usage: HOST PORT FOLDER CERTIFICATE KEY [AUTHORITY]. */
@Sharable
public final class Identities extends SimpleChannelInboundHandler<ByteBuf> {
  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
    ClientCertificate client = ((HoldfastChannel) context.channel()).clientCertificate();
    String answer = client == null ? "none" : client.subject() + " " + client.fingerprint();
    context.writeAndFlush(Unpooled.copiedBuffer(answer + "\n", StandardCharsets.UTF_8));
  }

  public static void main(String[] arguments) throws InterruptedException {
    Tls tls = Tls.server(Path.of(arguments[3]), Path.of(arguments[4]));
    if (arguments.length > 5) tls = tls.authorities(Path.of(arguments[5]));
    Path store = Path.of(arguments[2], "store");
    Path key = Path.of(arguments[2], "store.key");
    Options options =
        new Options().directory(store).storeKey(key).framing(Framing.lines()).tls(tls);
    new ServerBootstrap()
        .group(new HoldfastEventLoop(options))
        .channel(HoldfastServerChannel.class)
        .childHandler(new Identities())
        .bind(arguments[0], Integer.parseInt(arguments[1]))
        .sync();
    System.out.println("bound");
    Thread.currentThread().join();
  }
}
