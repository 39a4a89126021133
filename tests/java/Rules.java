package holdfast.netty;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.DelimiterBasedFrameDecoder;
import io.netty.handler.codec.Delimiters;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.codec.base64.Base64Decoder;
import io.netty.handler.codec.bytes.ByteArrayEncoder;
import io.netty.handler.codec.compression.JdkZlibDecoder;
import io.netty.handler.codec.compression.JdkZlibEncoder;
import io.netty.handler.codec.compression.SnappyFrameEncoder;
import io.netty.handler.codec.http.HttpContentCompressor;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.extensions.WebSocketExtensionData;
import io.netty.handler.codec.http.websocketx.extensions.compression.PerMessageDeflateServerExtensionHandshaker;
import io.netty.handler.codec.http.websocketx.extensions.compression.WebSocketServerCompressionHandler;
import io.netty.handler.codec.string.StringDecoder;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.logging.LoggingHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.handler.timeout.WriteTimeoutHandler;
import io.netty.handler.traffic.ChannelTrafficShapingHandler;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** Checks the channel's rules that need no store. Usage: the name of one. Run it with -ea. */
public final class Rules {
  private Rules() {}

  public static void main(String[] arguments) throws Exception {
    switch (arguments[0]) {
      case "stock" -> stock();
      case "declarations" -> declarations();
      case "snapshots" -> snapshots();
      case "fingerprints" -> fingerprints();
      case "turns" -> turns();
      default -> Forms.check(arguments[0]);
    }
    System.out.println("passed");
  }

  private static void stock() throws Exception {
    Stream
        .of(new DelimiterBasedFrameDecoder(9, Delimiters.lineDelimiter()),
            new FixedLengthFrameDecoder(1), new LengthFieldBasedFrameDecoder(9, 0, 2),
            new LengthFieldPrepender(2), new Base64Decoder(), new ByteArrayEncoder(),
            new HttpServerCodec(), new HttpObjectAggregator(9),
            new WebSocket13FrameDecoder(true, false, 9), new WebSocket13FrameEncoder(false),
            new FlowControlHandler(), new FlushConsolidationHandler(), new LoggingHandler(),
            new ReadTimeoutHandler(1), new WriteTimeoutHandler(1))
        .forEach(Rules::fieldsOf);
    var deflate = new PerMessageDeflateServerExtensionHandshaker().handshakeExtension(
        new WebSocketExtensionData("permessage-deflate", Map.of()));
    assertRefused(deflate.newExtensionEncoder(), "DeflateEncoder.encoder");
    assertRefused(deflate.newExtensionDecoder(), "DeflateDecoder.decoder");
    assertRefused(new WebSocketServerCompressionHandler(), "validExtensions");
    assertRefused(new HttpContentCompressor(), "HttpContentEncoder.encoder");
    assertRefused(new JdkZlibDecoder(), "inflater");
    assertRefused(new SnappyFrameEncoder(), "started");
    assertRefused(new SslHandler(SSLContext.getDefault().createSSLEngine()), "SslHandler.engine");
    assertRefused(new ChannelTrafficShapingHandler(1), "messagesQueue");
    assertRefused(
        new CombinedChannelDuplexHandler<>(new StringDecoder(), new JdkZlibEncoder()), "deflater");
  }

  private static void declarations() {
    int[] captured = {0};
    Stream
        .of("text", Duration.ZERO, List.of(1, 2, 3), Map.of("a", new Pair("b", 1)),
            (Runnable) Rules::turns)
        .forEach(constant -> fieldsOf(new Final(constant)));
    Stream
        .of(new ArrayList<>(), new HashSet<>(), captured, new AtomicInteger(), new Date(),
            new Cell(), List.of(new Cell()), new Pair("b", captured),
            (Runnable) ()
                -> captured[0]++,
            new Keeps(0), new EmbeddedChannel(), new DefaultChannelGroup(null))
        .forEach(mutable -> assertRefused(new Final(mutable), "Final.value"));
    assertRefused(new ChannelInboundHandlerAdapter() {
      @Override
      public void channelActive(ChannelHandlerContext context) {
        captured[0]++;
      }
    }, "val$captured");
    assertRefused(new Shared(), "@Sharable");
    Keeps neighbour = new Keeps(0);
    assert new Fields("it", new Final(neighbour), List.of(neighbour)).usesState();
  }

  private static void snapshots() {
    Keeps handler = new Keeps(new Alike(1));
    Object first = handler.value;
    Snapshot snapshot = new Snapshot().add(fieldsOf(handler).kept());
    assert snapshot.change() == null;
    handler.value = new Alike(2);
    assert "it.value".equals(snapshot.change()) : "equals() must not hide a change";
    snapshot.setBack();
    assert handler.value == first;
  }

  private static void fingerprints() {
    List<Function<Integer, ChannelHandler>> makers = List.of(Final::new,
        width
        -> new Final(Map.of("a", new Pair("b", width), "c", Set.of(1, 2, 3))),
        width
        -> new Final((Supplier<Integer>) () -> width),
        HttpObjectAggregator::new,
        width
        -> new LengthFieldBasedFrameDecoder(9, 0, width),
        width
        -> new HttpServerCodec(9, 9, width),
        width -> new DelimiterBasedFrameDecoder(9, Unpooled.copyInt(width)));
    for (var maker : makers) {
      Function<Integer, String> print = width -> Fingerprint.of(List.of(maker.apply(width)));
      assert print.apply(2).equals(print.apply(2)) : maker.apply(2);
      assert !print.apply(2).equals(print.apply(4)) : maker.apply(2);
    }
  }

  private static void turns() {
    Turn left = new Turn();
    Turn right = new Turn();
    Turn.User[] users = Stream.generate(Turn.User::new).limit(3).toArray(Turn.User[] ::new);
    Runnable task = () -> {};
    assert left.ask(users[0], task) == Turn.Answer.TAKEN;
    assert left.ask(users[0], task) == Turn.Answer.HAD_IT;
    assert right.ask(users[2], task) == Turn.Answer.TAKEN;
    assert left.ask(users[1], null) == Turn.Answer.REFUSED;
    assert left.ask(users[1], task) == Turn.Answer.QUEUED;
    assert left.ask(users[2], task) == Turn.Answer.QUEUED;
    assert right.ask(users[0], task) == Turn.Answer.REFUSED : "a circle of owners";
    assert right.ask(users[1], task) == Turn.Answer.REFUSED : "a circle once the turn passes on";
    assert left.passOn() == users[1];
    assert left.ask(users[1], task) == Turn.Answer.QUEUED : "no task overtakes one that waited";
    assert left.collect().size() == 2 && left.isHeldBy(users[1]);
    assert left.passOn() == users[2] && left.collect().size() == 1;
    assert left.passOn() == null && left.isFree();
  }

  private static Fields fieldsOf(ChannelHandler handler) {
    return new Fields("it", handler, List.of());
  }

  static void assertRefused(ChannelHandler handler, String field) {
    assertRefuses(() -> fieldsOf(handler), field);
  }

  static void assertRefuses(Runnable task, String field) {
    try {
      task.run();
      throw new AssertionError("nothing was said of " + field);
    } catch (Refusal refusal) {
      assert refusal.getMessage().contains(field) : refusal;
    }
  }

  static Snapshot snapshotOf(Object value) {
    return new Snapshot().add(fieldsOf(new Keeps(value)).kept());
  }

  private record Alike(int count) implements Serializable {
    @Override
    public boolean equals(Object other) {
      return other instanceof Alike;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  private record Pair(String name, Object value) implements Serializable {}

  private static final class Cell implements Serializable {
    private static final long serialVersionUID = 1;
    private int count;
    private Object next;
  }

  private static final class Final extends ChannelInboundHandlerAdapter {
    private final Object value;

    Final(Object value) { this.value = value; }
  }

  private static final class Keeps extends ChannelInboundHandlerAdapter {
    @Kept private Object value;

    Keeps(Object value) { this.value = value; }
  }

  @ChannelHandler.Sharable
  private static final class Shared extends ChannelInboundHandlerAdapter {
    @Kept private int count;
  }
}
