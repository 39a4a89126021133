import holdfast.netty.Declare;
import holdfast.netty.Kept;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.util.AttributeKey;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** One handler as it was written for release 0.6.0, and as the changelog has it rewritten. */
final class Ledgers {
  private static final String NAME = "ledger";

  private Ledgers() {}

  static void addTo(ChannelPipeline pipeline, List<String> variants) {
    if (variants.contains("with-function"))
      Declare.migration(NAME + ".shift", old -> new Shift(((OldShift) old).sales));
    if (variants.contains("objects")) pipeline.addLast(NAME, new WithObjects());
    if (variants.contains("values")) pipeline.addLast(NAME, new WithValues());
  }

  private static String report(Object... parts) {
    return "say " + List.of(parts).toString().replace(",", "");
  }

  private static final class OldShift implements Serializable {
    private static final long serialVersionUID = 1;
    private int sales;
  }

  private record Shift(int sales) implements Serializable {}

  private static final class WithObjects extends MessageToMessageDecoder<String> {
    private static final AttributeKey<List<String>> SEEN = Declare.keptAttribute("seen");
    @Kept private final AtomicLong count = new AtomicLong();
    @Kept private final StringBuilder text = new StringBuilder();
    @Kept private final Map<String, List<String>> byKind = new HashMap<>();
    @Kept private final OldShift shift = new OldShift();

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.channel().attr(SEEN).set(new ArrayList<>());
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      List<String> seen = context.channel().attr(SEEN).get();
      seen.add(line);
      byKind.computeIfAbsent("sale", unused -> new ArrayList<>()).add(line);
      out.add(report(count.incrementAndGet(), text.append(line), byKind, ++shift.sales, seen));
    }
  }

  private static final class WithValues extends MessageToMessageDecoder<String> {
    private static final AttributeKey<List<String>> SEEN = Declare.keptAttribute("seen");
    @Kept private long count;
    @Kept private String text = "";
    @Kept private Map<String, List<String>> byKind = Map.of("sale", List.of());
    @Kept private Shift shift = new Shift(0);

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.channel().attr(SEEN).set(List.of());
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      var seen = context.channel().attr(SEEN);
      seen.set(Totals.plus(seen.get(), line));
      text += line;
      byKind = Map.of("sale", Totals.plus(byKind.get("sale"), line));
      shift = new Shift(shift.sales + 1);
      out.add(report(++count, text, byKind, shift.sales, seen.get()));
    }
  }
}
