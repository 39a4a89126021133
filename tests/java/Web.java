import static java.nio.charset.StandardCharsets.UTF_8;

import holdfast.Framing;
import holdfast.Options;
import holdfast.netty.CurrentStep;
import holdfast.netty.HoldfastEventLoop;
import holdfast.netty.HoldfastServerChannel;
import holdfast.netty.Kept;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Answers GET and HEAD requests, and echoes short WebSocket messages. Usage: HOST PORT STORE. */
public final class Web extends SimpleChannelInboundHandler<Object> {
  @Kept private String fragments = "";

  private Web() {}

  public static void main(String[] arguments) throws InterruptedException {
    Options options =
        new Options().directory(Path.of(arguments[2])).framing(Framing.function(Web::measure));
    new ServerBootstrap()
        .group(new HoldfastEventLoop(options))
        .channel(HoldfastServerChannel.class)
        .childHandler(new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (CurrentStep.get().state().length == 0) {
              channel.pipeline().addLast(new HttpServerCodec(), new HttpObjectAggregator(1000));
            } else {
              channel.pipeline().addLast("wsencoder", new WebSocket13FrameEncoder(false));
              channel.pipeline().addLast(
                  "wsdecoder", new WebSocket13FrameDecoder(true, false, 125));
            }
            channel.pipeline().addLast(new Web());
          }
        })
        .bind(arguments[0], Integer.parseInt(arguments[1]))
        .sync();
    System.out.println("started");
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) {
    if (message instanceof WebSocketFrame frame) {
      fragments += frame.content().toString(UTF_8);
      context.writeAndFlush(new TextWebSocketFrame(fragments));
      if (frame.isFinalFragment()) fragments = "";
    } else if (message instanceof FullHttpRequest request && request.uri().equals("/socket")) {
      CurrentStep.get().setState(new byte[1]);
      new WebSocketServerHandshaker13("/socket", null, false, 125)
          .handshake(context.channel(), request);
    } else if (message instanceof FullHttpRequest request && request.uri().equals("/wait")) {
      long connection = CurrentStep.get().connection();
      CurrentStep.get().put("waiting", Long.toString(connection).getBytes(UTF_8), null);
      System.out.println("waiting");
    } else {
      if (((FullHttpRequest) message).uri().equals("/answer")) answer(context);
      context.writeAndFlush(new DefaultFullHttpResponse(
          ((FullHttpRequest) message).protocolVersion(), HttpResponseStatus.NO_CONTENT));
    }
  }

  private static void answer(ChannelHandlerContext context) {
    long connection = Long.parseLong(new String(CurrentStep.get().take("waiting"), UTF_8));
    Channel waiting = ((HoldfastServerChannel) context.channel().parent()).channel(connection);
    HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    HttpUtil.setTransferEncodingChunked(head, true);
    waiting.write(head);
    head.setStatus(HttpResponseStatus.GONE);
    waiting.writeAndFlush(new DefaultLastHttpContent(Unpooled.copiedBuffer("late", UTF_8)));
  }

  private static int measure(ByteBuffer input) {
    if (input.remaining() < 2) return 0;
    if (input.get(0) != 'G' && input.get(0) != 'H') return 6 + (input.get(1) & 0x7f);
    int end = UTF_8.decode(input).toString().indexOf("\r\n\r\n");
    return end < 0 ? 0 : end + 4;
  }
}
