import static java.util.concurrent.TimeUnit.MILLISECONDS;

import holdfast.netty.Declare;
import holdfast.netty.Kept;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.util.AttributeKey;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Handlers that answer "sell" with a total, by variant of {@link Tills}. */
final class Totals {
  private Totals() {}

  static void addTo(Map<String, Supplier<ChannelHandler>> byVariant) {
    byVariant.put("shared-terms", Settles::new);
    byVariant.put("lazy-key", () -> new InAttribute(Totals::lazyKey));
    byVariant.put("late-key", () -> new InAttribute(() -> Declare.keptAttribute("total")));
  }

  static <T> List<T> plus(List<T> list, T item) {
    return Stream.concat(list.stream(), Stream.of(item)).toList();
  }

  private static AttributeKey<Integer> lazyKey() {
    return System.getProperty("moved") == null ? Lazy.KEY : Moved.KEY;
  }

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

  /** It starts from terms that sessions share. Its timer and its listener read the fields. */
  private static final class Settles extends MessageToMessageDecoder<String> {
    private record Terms(int price) implements Serializable {}

    private static final Map<String, Terms> TABLE =
        new HashMap<>(Map.of("till", new Terms(Integer.getInteger("price", 1))));
    private final transient Map<String, Terms> table = TABLE;
    @Kept private Terms terms = TABLE.get("till");
    @Kept private int sum;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.channel().closeFuture().addListener(
          closed -> System.out.println("settled " + sum + ", and now " + table.get("till")));
      context.executor().scheduleWithFixedDelay(
          () -> System.out.println("sees " + sum), 50, 50, MILLISECONDS);
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      sum += terms.price;
      out.add("say total " + sum);
    }
  }
}
