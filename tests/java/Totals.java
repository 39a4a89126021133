import static java.util.concurrent.TimeUnit.MILLISECONDS;

import holdfast.netty.Declare;
import holdfast.netty.Kept;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.util.AttributeKey;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Handlers that answer "sell" with a total, by variant of {@link Tills}. */
final class Totals {
  private Totals() {}

  static void addTo(Map<String, Supplier<ChannelHandler>> byVariant) {
    byVariant.put("captures", () -> new Captures(new Batch()));
    byVariant.put("one-set", InOneSet::new);
    byVariant.put("adds-set", AddsOneSet::new);
    byVariant.put("variables", Variables::new);
    byVariant.put("lazy-key", () -> new InAttribute(Totals::lazyKey));
    byVariant.put("late-key", () -> new InAttribute(() -> Declare.keptAttribute("total")));
  }

  private static AttributeKey<Integer> lazyKey() {
    return System.getProperty("moved") == null ? Lazy.KEY : Moved.KEY;
  }

  private static final class Batch implements Serializable {
    private static final long serialVersionUID = 1;
    private int sum;
  }

  private record Receipt(Batch batch) {}

  private static final class Lazy {
    private static final AttributeKey<Integer> KEY =
        Declare.keptAttribute(System.getProperty("key", "total"));
  }

  private static final class Moved {
    private static final AttributeKey<Integer> KEY =
        Declare.keptAttribute(System.getProperty("moved", "unused"));
  }

  private static final class InAttribute extends MessageToMessageDecoder<String> {
    private final Supplier<AttributeKey<Integer>> key;

    InAttribute(Supplier<AttributeKey<Integer>> key) { this.key = key; }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      var total = context.channel().attr(key.get());
      total.set(total.get() == null ? 1 : total.get() + 1);
      out.add("say total " + total.get());
    }
  }

  /** Nothing but the listener tells its two batches apart. */
  private static class InOneSet extends ChannelInboundHandlerAdapter {
    @Kept private final Set<Batch> batches = new HashSet<>();

    @Override
    public void channelActive(ChannelHandlerContext context) {
      open(context);
      context.fireChannelActive();
    }

    void open(ChannelHandlerContext context) {
      Batch sales = new Batch();
      batches.addAll(List.of(sales, new Batch()));
      context.channel().closeFuture().addListener(closed -> System.out.println(batches.size()));
      if (Boolean.getBoolean("captures"))
        context.channel().closeFuture().addListener(closed -> System.out.println(sales.sum));
    }
  }

  private static final class AddsOneSet extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object line) {
      context.pipeline().addLast(new Added());
    }

    private static final class Added extends InOneSet {
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        open(context);
      }
    }
  }

  /** A replay gives each of its listener's variables another object than the opening did. */
  private static final class Variables extends MessageToMessageDecoder<String> {
    @Kept private final List<Batch> batches = new ArrayList<>(List.of(new Batch(), new Batch()));
    @Kept private int used;
    @Kept private Batch batch;
    @Kept private Shift shift;

    private record Shift(int number) implements Serializable {}

    @Override
    public void channelActive(ChannelHandlerContext context) {
      Batch next = batches.get(used++);
      Shift counted = new Shift(Tills.count());
      batch = next;
      shift = counted;
      context.channel().closeFuture().addListener(
          closed -> System.out.println("settled " + next.sum + " " + counted.number));
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      out.add("say total " + ++batch.sum);
    }
  }

  /** Its listener and timer have the objects themselves. A sale also replaces one of them. */
  private static final class Captures extends MessageToMessageDecoder<String> {
    private static final AttributeKey<Batch> BATCH = Declare.keptAttribute("batch");
    @Kept private final Batch made;
    @Kept private Batch replaced;
    private final transient Receipt receipt;

    Captures(Batch made) {
      this.made = made;
      receipt = new Receipt(made);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      Batch opened = new Batch();
      Batch first = new Batch();
      context.channel().attr(BATCH).set(opened);
      replaced = first;
      context.channel().closeFuture().addListener(closed -> {
        System.out.println(
            "settled " + opened.sum + " " + receipt.batch.sum + " " + (replaced == first));
      });
      context.executor().scheduleWithFixedDelay(
          () -> System.out.println("sees " + opened.sum), 50, 50, MILLISECONDS);
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      context.channel().attr(BATCH).get().sum++;
      replaced = new Batch();
      out.add("say total " + ++made.sum);
    }
  }
}
