import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import holdfast.netty.CurrentStep;
import holdfast.netty.Declare;
import holdfast.netty.Kept;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToMessageCodec;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.handler.codec.compression.JdkZlibEncoder;
import io.netty.handler.codec.json.JsonObjectDecoder;
import io.netty.util.AttributeKey;
import java.io.Serializable;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Handlers that keep something, by variant of {@link Tills}. For most, a line that ends with a
 * comma goes on in the next.
 */
final class Keepers {
  private static final Map<String, Supplier<ChannelHandler>> BY_VARIANT = new HashMap<>();

  static {
    BY_VARIANT.put("string", InString::new);
    BY_VARIANT.put("object", InObject::new);
    BY_VARIANT.put("attribute", () -> new InAttribute(Declare.keptAttribute("batch")));
    BY_VARIANT.put("undeclared-attribute", () -> new InAttribute(AttributeKey.valueOf("batch")));
    BY_VARIANT.put("undeclared", Undeclared::new);
    BY_VARIANT.put("unstorable", Unstorable::new);
    BY_VARIANT.put("zlib", JdkZlibEncoder::new);
    BY_VARIANT.put("mutable-at-first", MutableAtFirst::new);
    BY_VARIANT.put("mutable-when-active", MutableWhenActive::new);
    BY_VARIANT.put("mutable-later", MutableLater::new);
    BY_VARIANT.put("exposed", Exposed::new);
    BY_VARIANT.put("lags", Lags::new);
    BY_VARIANT.put("reports", Reports::new);
    BY_VARIANT.put("numbering", Numbering::new);
    BY_VARIANT.put("parser", Parses::new);
    Totals.addTo(BY_VARIANT);
  }

  private Keepers() {}

  static void meddle() { Exposed.last.line = null; }

  /** These take the bytes of whole lines. */
  static void addDecodersOfBytesTo(ChannelPipeline pipeline, List<String> variants) {
    if (variants.contains("sums")) pipeline.addLast(new Sums());
    if (variants.contains("json")) pipeline.addLast(new JsonObjectDecoder(), new Acknowledges());
  }

  static void addTo(ChannelPipeline pipeline, List<String> variants) {
    if (variants.contains("drops-string")) Declare.dropped("Keepers$InString.batch");
    Ledgers.addTo(pipeline, variants);
    for (String variant : variants) {
      if (BY_VARIANT.containsKey(variant)) pipeline.addLast(BY_VARIANT.get(variant).get());
    }
  }

  private static final class Acknowledges extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf object) {
      context.writeAndFlush("ok\n");
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      System.out.println("read a line");
    }
  }

  /** It is the whole application, and adds up numbers until an empty line. */
  private static final class Sums extends ByteToMessageDecoder {
    @Kept private int sum;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush("hello\n");
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      String line = in.readCharSequence(in.readableBytes(), UTF_8).toString().strip();
      if (line.isEmpty()) {
        context.writeAndFlush(sum + "\n");
        sum = 0;
      } else {
        sum += Integer.parseInt(line);
        System.out.println("kept " + sum);
      }
    }
  }

  private abstract static class Gatherer extends MessageToMessageDecoder<String> {
    /** Keeps the text, and returns what it kept before, or null. */
    abstract String swap(ChannelHandlerContext context, String text);

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (line.equals("ping")) {
        System.out.println("dropped");
        return;
      }
      String earlier = swap(context, null);
      String batch = earlier == null ? line : earlier + line;
      if (line.endsWith(",")) {
        swap(context, batch);
        System.out.println("kept " + batch);
      } else {
        out.add(batch);
      }
    }
  }

  private static final class InAttribute extends Gatherer {
    private final AttributeKey<String> key;

    InAttribute(AttributeKey<String> key) { this.key = key; }

    @Override
    String swap(ChannelHandlerContext context, String text) {
      return context.channel().attr(key).getAndSet(text);
    }
  }

  private static class InString extends Gatherer {
    @Kept private String batch;

    @Override
    String swap(ChannelHandlerContext context, String text) {
      String earlier = batch;
      batch = text;
      return earlier;
    }
  }

  private static final class Undeclared extends InString {
    private final List<String> forgotten = new ArrayList<>();
  }

  private static final class Unstorable extends InString {
    @Kept private StringWriter writer;
  }

  private static final class MutableAtFirst extends InString {
    @Kept private List<String> lines = new ArrayList<>();
  }

  private static final class MutableWhenActive extends InString {
    @Kept private List<String> lines;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      lines = new ArrayList<>();
      context.fireChannelActive();
    }
  }

  private static final class MutableLater extends MessageToMessageDecoder<String> {
    @Kept private List<String> lines;

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (line.equals("say mutable")) lines = Collections.unmodifiableList(new ArrayList<>());
      out.add(line);
    }
  }

  /** Finished batches stay in its list, and the last is the open one. */
  private static final class InObject extends Gatherer {
    private record Batch(String text) implements Serializable {}

    @Kept private List<Batch> all = List.of(new Batch(""));

    @Override
    String swap(ChannelHandlerContext context, String text) {
      String earlier = all.get(all.size() - 1).text;
      all = Totals.plus(all, new Batch(text == null ? "" : text));
      return earlier;
    }
  }

  /** Any thread can reach its field. */
  private static final class Exposed extends MessageToMessageDecoder<String> {
    private static volatile Exposed last;
    @Kept private volatile String line;

    @Override
    protected void decode(ChannelHandlerContext context, String next, List<Object> out) {
      last = this;
      line = next;
      out.add(next);
    }
  }

  /** It passes each line on when the next comes. */
  private static final class Lags extends MessageToMessageDecoder<String> {
    @Kept private String last;

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (last != null) out.add(last);
      last = line;
    }
  }

  /** It drops a repeated line. Its timer reads the field. */
  private static final class Reports extends MessageToMessageDecoder<String> {
    @Kept private List<String> lines = List.of();

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.executor().scheduleWithFixedDelay(
          () -> System.out.println("reports " + lines.size()), 50, 50, MILLISECONDS);
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (lines.contains(line)) return;
      lines = Totals.plus(lines, line);
      out.add(line);
    }
  }

  /** It numbers what it sends after the greeting, and says how many lines it has received. */
  private static final class Numbering extends MessageToMessageCodec<String, CharSequence> {
    @Kept private int received;
    @Kept private int sent;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      sent = 0;
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      received++;
      out.add(line);
    }

    @Override
    protected void encode(ChannelHandlerContext context, CharSequence text, List<Object> out) {
      out.add(text.equals("hello\n") ? text : ++sent + "/" + received + " " + text);
    }
  }

  /** It keeps no input, although it has a cache and an attribute, and answers from a task. */
  private static final class Parses extends MessageToMessageDecoder<String> {
    private static final AttributeKey<Object> TRACE = Declare.transientAttribute("trace");
    private final transient StringWriter cache = new StringWriter();

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      cache.write(line);
      context.channel().attr(TRACE).set(cache);
      if (line.equals("sign-on")) {
        CurrentStep.execute(context.executor(), () -> context.writeAndFlush("welcome\n"));
      } else if (!line.equals("ping")) {
        out.add(line);
      }
    }
  }
}
