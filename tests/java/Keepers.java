import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import holdfast.netty.CurrentStep;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.handler.codec.json.JsonObjectDecoder;
import io.netty.util.AttributeKey;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiFunction;

/**
 * Decoders that keep input in various places, or seem to, by variant of {@link Tills}. For most, a
 * line that ends with a comma goes on in the next.
 */
final class Keepers {
  private static final Map<Channel, String> SHARED = new HashMap<>();
  private static final Settings SETTINGS = new Settings("");

  private record Settings(String keepAlive) {}

  private Keepers() {}

  /** These take the bytes of whole lines. */
  static void addDecodersOfBytesTo(ChannelPipeline pipeline, List<String> variants) {
    if (variants.contains("skips")) pipeline.addLast(new Skips());
    if (variants.contains("sums")) pipeline.addLast(new Sums());
    if (variants.contains("json")) pipeline.addLast(new JsonObjectDecoder(), new Acknowledges());
  }

  static void addTo(ChannelPipeline pipeline, List<String> variants) {
    if (variants.contains("attribute")) pipeline.addLast(new InAttribute());
    if (variants.contains("static-map")) pipeline.addLast(new InStaticMap());
    if (variants.contains("service")) pipeline.addLast(new InService());
    if (variants.contains("shared-map")) pipeline.addLast(new InSharedMap());
    if (variants.contains("writer")) pipeline.addLast(new InWriter());
    if (variants.contains("delays")) pipeline.addLast(new InTimer());
    if (variants.contains("holder")) pipeline.addLast(new InHolder());
    if (variants.contains("task")) pipeline.addLast(new InTask(0));
    if (variants.contains("slow-task")) pipeline.addLast(new InTask(1000));
    if (variants.contains("stuck-task")) pipeline.addLast(new InTask(600_000));
    if (variants.contains("embedded")) pipeline.addLast(new InChannel());
    addOthersTo(pipeline, variants);
  }

  private static void addOthersTo(ChannelPipeline pipeline, List<String> variants) {
    if (variants.contains("halves")) pipeline.addLast(new Halves());
    if (variants.contains("stale-list")) pipeline.addLast(new EmptiesLate());
    if (variants.contains("header")) pipeline.addLast(new WithHeader());
    if (variants.contains("string")) pipeline.addLast(new InString());
    if (variants.contains("lags")) pipeline.addLast(new Lags());
    if (variants.contains("list")) pipeline.addLast(new SavedList(variants.contains("adds")));
  }

  /** It drops empty lines. */
  private static final class Skips extends ByteToMessageDecoder {
    private final Settings settings = SETTINGS;
    private transient int skipped;

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      String line = in.readCharSequence(in.readableBytes(), UTF_8).toString().strip();
      if (line.equals(settings.keepAlive)) {
        System.out.println("skipped " + ++skipped);
      } else {
        out.add(line);
      }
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
    private int sum;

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
    @Override
    String swap(ChannelHandlerContext context, String text) {
      return context.channel().attr(AttributeKey.<String>valueOf("batch")).getAndSet(text);
    }
  }

  private static final class InStaticMap extends Gatherer {
    private static final Map<Channel, String> BATCHES = new HashMap<>();

    @Override
    String swap(ChannelHandlerContext context, String text) {
      return BATCHES.put(context.channel(), text);
    }
  }

  private static final class InService extends Gatherer {
    private static final BiFunction<Channel, String, String> SERVICE = SHARED::put;

    @Override
    String swap(ChannelHandlerContext context, String text) {
      return SERVICE.apply(context.channel(), text);
    }
  }

  private static final class InSharedMap extends Gatherer {
    private final Map<Channel, String> batches = SHARED;

    @Override
    String swap(ChannelHandlerContext context, String text) {
      return batches.put(context.channel(), text);
    }
  }

  /** The channel cannot look into this class of the JDK. */
  private static final class InWriter extends Gatherer {
    private final StringWriter batch = new StringWriter();

    @Override
    String swap(ChannelHandlerContext context, String text) {
      String earlier = batch.toString();
      batch.getBuffer().setLength(0);
      if (text != null) batch.write(text);
      return earlier;
    }
  }

  private static final class InTimer extends Gatherer {
    @Override
    String swap(ChannelHandlerContext context, String text) {
      if (text != null)
        context.executor().schedule(() -> context.fireChannelRead(text), 600_000, MILLISECONDS);
      return null;
    }
  }

  private static final class InString extends Gatherer {
    private String batch;

    @Override
    String swap(ChannelHandlerContext context, String text) {
      String earlier = batch;
      batch = text;
      return earlier;
    }
  }

  /** A keep-alive changes and saves another part of the object that has the batch. */
  private static final class InHolder extends Gatherer {
    private final String[] holder = {null, ""};

    @Override
    String swap(ChannelHandlerContext context, String text) {
      String earlier = holder[0];
      holder[0] = text;
      return earlier;
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (line.equals("ping")) CurrentStep.get().setState((holder[1] += "+").getBytes(UTF_8));
      super.decode(context, line, out);
    }
  }

  /** Its step stays open until the task has run, which is after that many milliseconds. */
  private static final class InTask extends Gatherer {
    private final int delay;
    private String batch;

    InTask(int delay) { this.delay = delay; }

    @Override
    String swap(ChannelHandlerContext context, String text) {
      Executor loop = context.executor();
      Executor pool = delay == 0 ? loop : delayedExecutor(delay, MILLISECONDS, loop);
      if (text != null) CurrentStep.execute(pool, () -> batch = text);
      return batch;
    }
  }

  private static final class InChannel extends Gatherer {
    private final EmbeddedChannel inner = new EmbeddedChannel();

    @Override
    String swap(ChannelHandlerContext context, String text) {
      String earlier = inner.readInbound();
      if (text != null) inner.writeInbound(text);
      return earlier;
    }
  }

  /** Its header stays until the next batch has one. */
  private static final class WithHeader extends Gatherer {
    private String header;
    private String batch;

    @Override
    String swap(ChannelHandlerContext context, String text) {
      if (text != null) header = text;
      String earlier = batch;
      batch = text;
      return earlier;
    }
  }

  /** It empties its list only when the next batch begins. */
  private static final class EmptiesLate extends MessageToMessageDecoder<String> {
    private final List<String> lines = new ArrayList<>();
    private boolean isOpen;

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (!isOpen) lines.clear();
      isOpen = line.endsWith(",");
      if (isOpen) {
        lines.add(line);
      } else {
        out.add(String.join("", lines) + line);
      }
    }
  }

  /** It gives the next decoder each line as a batch of two. */
  private static final class Halves extends MessageToMessageDecoder<String> {
    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      out.add("id,");
      out.add(line);
    }
  }

  /** It passes each line on when the next comes. */
  private static final class Lags extends MessageToMessageDecoder<String> {
    private String last;

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (last != null) out.add(last);
      last = line;
    }
  }

  /** It saves its list. One that "adds" loads the list without emptying it first. */
  private static final class SavedList extends MessageToMessageDecoder<String> {
    private final List<String> items = new ArrayList<>();
    private final boolean adds;
    private Future<?> timer;

    SavedList(boolean adds) { this.adds = adds; }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (!adds) items.clear();
      items.addAll(new String(CurrentStep.get().state(), UTF_8).lines().toList());
      timer = context.executor().schedule(() -> {}, 600_000, MILLISECONDS);
      context.channel().closeFuture().addListener(
          closed -> System.out.println("list closed, with a timer " + !timer.isDone()));
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      items.add(line);
      if (line.startsWith("now ")) {
        out.add(line.substring("now ".length()));
      } else if (!line.endsWith(",")) {
        out.add(String.join("", items));
        items.clear();
      }
      CurrentStep.get().setState(String.join("\n", items).getBytes(UTF_8));
    }
  }
}
