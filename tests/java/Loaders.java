import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import holdfast.netty.CurrentStep;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.MessageToMessageCodec;
import io.netty.handler.codec.MessageToMessageDecoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Future;

/** Decoders that use the state or rows, and are hard to set back, by variant of {@link Tills}. */
final class Loaders {
  private Loaders() {}

  static void addTo(ChannelPipeline pipeline, List<String> variants) {
    if (variants.contains("reports")) pipeline.addLast(new Reports(variants.contains("captures")));
    if (variants.contains("numbering")) pipeline.addLast(new Numbering());
    if (variants.contains("bits")) pipeline.addLast(new DropsRepeats());
    if (variants.contains("two-counts"))
      pipeline.addLast(new Counts(), new Overtaking(), new Counts());
    if (variants.contains("parser")) pipeline.addLast(new Parses());
    Misjudged.addTo(pipeline, variants);
  }

  /** It logs how many lines it has had, from a timer that may keep the list of its own time. */
  private static final class Reports extends MessageToMessageDecoder<String> {
    private final boolean captures;
    private List<String> lines;
    private Future<?> timer;

    Reports(boolean captures) { this.captures = captures; }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      List<String> loaded =
          new ArrayList<>(new String(CurrentStep.get().state(), UTF_8).lines().toList());
      lines = loaded;
      if (timer != null && !captures) timer.cancel(false);
      Runnable report = captures ? () -> report(loaded) : () -> report(lines);
      timer = context.executor().scheduleWithFixedDelay(report, 50, 50, MILLISECONDS);
      context.fireChannelActive();
    }

    private static void report(List<String> lines) {
      System.out.println("reports " + lines.size());
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      lines.add(line);
      CurrentStep.get().setState(String.join("\n", lines).getBytes(UTF_8));
      out.add(line);
    }
  }

  /** It numbers what it sends after the greeting, and keeps that number in a row. */
  private static final class Numbering extends MessageToMessageCodec<String, String> {
    private String key;
    private int received;
    private int sent;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      key = "sent " + CurrentStep.get().connection();
      byte[] row = CurrentStep.get().get(key);
      sent = row == null ? 0 : row.length;
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      received++;
      out.add(line);
    }

    @Override
    protected void encode(ChannelHandlerContext context, String text, List<Object> out) {
      if (text.equals("hello\n")) {
        out.add(text);
      } else {
        CurrentStep.get().put(key, new byte[++sent], null);
        out.add(sent + " " + text);
      }
    }
  }

  /** It drops a line if it has had one of that length. */
  private static final class DropsRepeats extends MessageToMessageDecoder<String> {
    private final BitSet seen = new BitSet();

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (!seen.get(line.length())) out.add(line);
      seen.set(line.length());
      CurrentStep.get().setState(seen.toByteArray());
    }
  }

  private static final class Counts extends MessageToMessageDecoder<String> {
    private int count;

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      CurrentStep.get().put(context.name() + line, new byte[++count], null);
      out.add(line);
    }
  }

  /** It passes every first line on after the second. */
  private static final class Overtaking extends ChannelInboundHandlerAdapter {
    private Runnable first;

    @Override
    public void channelRead(ChannelHandlerContext context, Object line) {
      if (first == null) {
        first = CurrentStep.carry(() -> context.fireChannelRead(line));
      } else {
        context.fireChannelRead(line);
        first.run();
        first = null;
      }
    }
  }

  /** It keeps no input, but its parser has a cache and a part that cannot be read. */
  private static final class Parses extends MessageToMessageDecoder<String> {
    private final List<Object> parser = new ArrayList<>(List.of(new ThreadLocal<String>()));

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      parser.add(line.length());
      CurrentStep.get().setState(line.getBytes(UTF_8));
      out.add(line);
    }
  }
}
