import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import holdfast.netty.CurrentStep;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.MessageToMessageCodec;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.util.AttributeKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Decoders that are easily misjudged, by variant of {@link Tills}. */
final class Misjudged {
  private Misjudged() {}

  static void addTo(ChannelPipeline pipeline, List<String> variants) {
    if (variants.contains("many-seen")) pipeline.addLast(new ManySeen());
    if (variants.contains("transient-timer")) pipeline.addLast(new TransientTimer());
    if (variants.contains("transient-watchdog")) pipeline.addLast(new TransientWatchdog());
    if (variants.contains("named")) pipeline.addLast(new Named());
    if (variants.contains("stamps")) pipeline.addLast(new Stamps());
    if (variants.contains("sum-and-note")) pipeline.addLast(new SumAndNote());
    if (variants.contains("answers-in-task")) pipeline.addLast(new AnswersInTask());
  }

  private static List<String> load() {
    return new String(CurrentStep.get().state(), UTF_8).lines().toList();
  }

  private static void save(Iterable<String> lines) {
    CurrentStep.get().setState(String.join("\n", lines).getBytes(UTF_8));
  }

  /** It refuses a line that it has had. It starts as if it had had 600. */
  private static final class ManySeen extends MessageToMessageDecoder<String> {
    private final Set<String> seen =
        new HashSet<>(IntStream.range(0, 600).mapToObj(Integer::toString).toList());

    @Override
    public void channelActive(ChannelHandlerContext context) {
      seen.addAll(load());
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      out.add(seen.add(line) ? line : "say repeated");
      save(seen);
    }
  }

  private abstract static class SavesLines extends MessageToMessageDecoder<String> {
    private List<String> lines;

    abstract void start(ChannelHandlerContext context);

    int count() { return lines.size(); }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      lines = new ArrayList<>(load());
      start(context);
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      lines.add(line);
      save(lines);
      out.add(line);
    }
  }

  private static final class TransientTimer extends SavesLines {
    private transient Future<?> timer;

    @Override
    void start(ChannelHandlerContext context) {
      if (timer != null) timer.cancel(false);
      timer = context.executor().scheduleWithFixedDelay(
          () -> System.out.println("reports " + count()), 50, 50, MILLISECONDS);
    }
  }

  private static final class TransientWatchdog extends SavesLines {
    private transient Future<?> watchdog;

    @Override
    void start(ChannelHandlerContext context) {
      watchdog = context.executor().schedule(() -> {}, 600_000, MILLISECONDS);
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      boolean cancels = line.equals("cancel");
      super.decode(context, cancels ? "say cancelled " + watchdog.cancel(false) : line, out);
    }
  }

  private static final class Named extends SavesLines {
    @Override
    void start(ChannelHandlerContext context) {
      context.channel().attr(AttributeKey.<String>valueOf("terminal")).set("till");
    }
  }

  /** It notes when it was last used, in either direction. */
  private static final class Stamps extends MessageToMessageCodec<String, String> {
    private long lastUsed;

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      lastUsed = System.nanoTime();
      save(List.of(line));
      out.add(line);
    }

    @Override
    protected void encode(ChannelHandlerContext context, String text, List<Object> out) {
      lastUsed = System.nanoTime();
      out.add(text);
    }
  }

  /** It adds up numbers until "sum". Any other line may go on in the next, after a comma. */
  private static final class SumAndNote extends MessageToMessageDecoder<String> {
    private final StringBuilder note = new StringBuilder();
    private int sum;

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (line.equals("sum")) {
        out.add("say " + sum);
        sum = 0;
      } else if (line.matches("[0-9]+")) {
        sum += Integer.parseInt(line);
      } else if (line.endsWith(",")) {
        note.append(line);
      } else {
        out.add(note + line);
        note.setLength(0);
      }
    }
  }

  /** It has no fields, and answers a sign-on itself, in a task of the step. */
  private static final class AnswersInTask extends MessageToMessageDecoder<String> {
    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (line.equals("sign-on")) {
        CurrentStep.execute(context.executor(), () -> context.writeAndFlush("welcome\n"));
      } else {
        out.add(line);
      }
    }
  }
}
