import static java.util.concurrent.TimeUnit.DAYS;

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

/** Handlers as they were written for release 0.6.0, and as the changelog has them rewritten. */
final class Ledgers {
  private static final String NAME = "ledger";

  private Ledgers() {}

  static void addTo(ChannelPipeline pipeline, List<String> variants) {
    if (variants.contains("with-function"))
      Declare.migration(NAME + ".shift", old -> new Shift(((OldShift) old).sales));
    if (variants.contains("keys")) pipeline.addLast("keys", new WithKeyAsBytes());
    if (variants.contains("keys-as-text")) pipeline.addLast("keys", new WithKeyAsText());
    if (variants.contains("shifts")) pipeline.addLast("shifts", new WithShift(variants));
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

  /** Its keys are still empty. */
  private static final class WithKeyAsBytes extends MessageToMessageDecoder<String> {
    private static final AttributeKey<byte[]> KEY = Declare.keptAttribute("key");
    @Kept private byte[] key;

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      context.channel().attr(KEY).set(key = new byte[0]);
      out.add(report());
    }
  }

  private static final class WithKeyAsText extends MessageToMessageDecoder<String> {
    private static final AttributeKey<List<Byte>> KEY = Declare.keptAttribute("key");
    @Kept private String key;

    static { Declare.migration("keys.key", old -> "bytes:" + ((byte[]) old).length); }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      out.add(report(key, context.channel().attr(KEY).get().size()));
    }
  }

  /** Each run of channelActive makes another shift. */
  private static final class WithShift extends MessageToMessageDecoder<String> {
    private static final AttributeKey<String> ID = Declare.keptAttribute("id");
    private final transient List<String> variants;
    @Kept private Shift shift;
    @Kept private String mood;

    WithShift(List<String> variants) { this.variants = variants; }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      Shift made = shift = new Shift((int) ProcessHandle.current().pid());
      String id = "shift-" + made.sales;
      String literal = mood = new StringBuilder("calm").toString().intern();
      context.channel().attr(ID).set(id);
      var closed = context.channel().closeFuture();
      closed.addListener(done -> System.out.println("ends " + literal + " " + shift.sales));
      if (variants.contains("listener")) closed.addListener(done -> System.out.println(made));
      Runnable prints = () -> System.out.println(id);
      if (variants.contains("timer")) context.executor().schedule(() -> prints.run(), 1, DAYS);
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      out.add(report(shift.sales));
    }
  }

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
