package holdfast.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.DefaultByteBufHolder;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** The {@link Rules} for what is stored or copied. */
final class Forms {
  private Forms() {}

  static void check(String rule) throws Exception {
    switch (rule) {
      case "values" -> values();
      case "types" -> types();
      case "migrations" -> migrations();
      case "declarers" -> declarers();
      case "copies" -> copies();
      case "dropped" -> dropped();
      default -> throw new IllegalArgumentException(rule);
    }
  }

  static void values() {
    for (Object value : List.of("text", 1, BigDecimal.TEN, Instant.EPOCH, Mode.STRIPE, List.of(),
             Map.of(1, Set.of(2, 3, 4)), Stream.of(1, null).toList(), new Tally(1, List.of("a")),
             new Card("4111"))) {
      Rules.snapshotOf(value);
      assert Stored.read(Stored.write(Map.of("it", value))).get("it").equals(value) : value;
    }
    assertNotKept(new ArrayList<>(), "java.util.ArrayList");
    assertNotKept(Collections.unmodifiableList(new ArrayList<>()), "Unmodifiable");
    assertNotKept(Arrays.asList(1), "Arrays$ArrayList");
    assertNotKept(List.of(new Date()), "java.util.Date");
    assertNotKept(Map.of(1, new byte[1]), "an array can change");
    assertNotKept(new Tally(1, new ArrayList<>()), "java.util.ArrayList");
    assertNotKept(new Count(), "Forms$Count.sum is not final");
    assertNotKept(new Label("a"), "Forms$Label is not a plain Serializable");
    assertNotKept(new Cached(), "Cached.text would not be stored");
    assertNotKept(new OnScale(), "OnScale.scale would not be stored");
    assertNotKept(new OnNamed(), "Forms$Named is not Serializable");
    assertNotKept((Runnable & Serializable) Forms::values, "is not a plain Serializable");
  }

  private static void assertNotKept(Object value, String why) {
    Rules.assertRefuses(() -> Rules.snapshotOf(value), "it.value cannot be kept");
    Rules.assertRefuses(() -> Rules.snapshotOf(value), why);
  }

  /** None of these fields has a value yet. */
  static void types() {
    Rules.assertRefused(new ChannelInboundHandlerAdapter() {
      @Kept private final List<String> lines = null;
    }, "it.lines cannot be kept, since it is final");
    Rules.assertRefused(new ChannelInboundHandlerAdapter() {
      @Kept private byte[] key;
    }, "it.key cannot");
    Rules.assertRefused(new ChannelInboundHandlerAdapter() {
      @Kept private AtomicLong sum;
    }, "it.sum cannot");
    Rules.assertRefused(new ChannelInboundHandlerAdapter() {
      @Kept private Count count;
    }, "Count.sum is not");
  }

  static void migrations() throws NoSuchFieldException {
    assertBecomes(new AtomicLong(7), 7L);
    assertBecomes(new AtomicReference<>(new StringBuilder("a")), "a");
    assertBecomes(new Date(9), Instant.ofEpochMilli(9));
    assertBecomes(new int[] {1, 2}, List.of(1, 2));
    assertBecomes(new ArrayDeque<>(List.of(2, 1)), List.of(2, 1));
    assertBecomes(new ArrayList<>(Arrays.asList(1, null)), Arrays.asList(1, null));
    assertBecomes(new TreeMap<>(Map.of(1, new HashSet<>(Set.of(2)))), Map.of(1, Set.of(2)));
    Type names = Tally.class.getDeclaredField("names").getGenericType();
    Object inOrder = new LinkedHashSet<>(List.of("b", "c", "a"));
    assert Migration.toValue("it", inOrder, names).equals(List.of("b", "c", "a"));

    // The class has become a record of the same name.
    assertBecomes(asTally(new Count()), new Tally(3, List.of("a")));
    assertWouldLose(new Child(), "what its class has inherited");
    assertWouldLose(new Owned(), "what its class has written by itself");
    assertWouldLose(new Wider(), "Forms$Tally.tips");
    Declare.dropped(Tally.class.getName() + ".tips");
    assert asTally(new Wider()).equals(new Tally(3, null));

    assertNeedsAFunction(new Count(), Object.class);
    assertNeedsAFunction(new ArrayList<>(List.of(1)), names);
    assertNeedsAFunction(new HashMap<>(Collections.singletonMap(1, null)), Object.class);
    Object alike = new HashSet<>(List.of(new StringBuilder("a"), new StringBuilder("a")));
    assertNeedsAFunction(alike, Object.class);
    Declare.migration("it", old -> ((Count) old).sum);
    assertBecomes(new Count(), 3L);
  }

  /** The name of its class must be as long as that of the record. */
  private static Object asTally(Object old) {
    String text = new String(Stored.write(Map.of("it", old)), ISO_8859_1);
    String renamed = text.replace(old.getClass().getName(), Tally.class.getName());
    return Stored.parse(renamed.getBytes(ISO_8859_1)).values().get("it");
  }

  private static void assertWouldLose(Object old, String what) {
    Object loaded = asTally(old);
    assert loaded instanceof Stored.Unreadable lost && lost.why().getMessage().contains(what);
  }

  private static void assertBecomes(Object stored, Object wanted) {
    Object value = Migration.toValue("it", stored, Object.class);
    assert Values.canBeKept(value) && value.equals(wanted) : value;
  }

  private static void assertNeedsAFunction(Object stored, Type wanted) {
    Rules.assertRefuses(() -> Migration.toValue("it", stored, wanted), "it was stored as a");
  }

  static void copies() {
    Payment payment = new Payment();
    payment.tags.add("chip");
    payment.part = new Label("not Serializable");
    payment.refund = new Payment();
    payment.refund.refund = payment;
    Payment copy = (Payment) Copy.of(payment);
    payment.tags.clear();
    assert copy.tags.equals(List.of("chip")) && copy.refund.refund == copy;
    assert copy.part == payment.part;
    for (Object part : List.of(new Half(), new Cached(), new Hiding(), Thread.currentThread())) {
      payment.part = part;
      boolean isShared = part instanceof Cached;  // It is immutable, transient field and all.
      if (isShared) assert ((Payment) Copy.of(payment)).part == part;
      if (!isShared) Rules.assertRefuses(() -> Copy.of(payment), part.getClass().getName());
    }
    assert !Values.isImmutable(new Hiding());
    Rules.assertRefuses(() -> Copy.of(new Frame()), "Override replace()");
  }

  static void declarers() {
    ClassLoader lacking = new ClassLoader(null) {};
    String description = Declarer.ofCaller();
    assert !Declarer.mayDeclareLater(description, List.of(lacking));
    assert Declarer.mayDeclareLater(description, List.of(lacking, Forms.class.getClassLoader()));
  }

  static void dropped() {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("mode", new ArrayList<>(List.of(Mode.STRIPE)));
    values.put("scaled", new OnScale());
    values.put("count", 7);
    String text = new String(Stored.write(values), ISO_8859_1);
    // The version follows the name of its class.
    byte[] changed =
        text.replace("STRIPE", "SWIPED").replace("OnScale\0", "OnScale\1").getBytes(ISO_8859_1);
    Declare.dropped("mode");
    Rules.assertRefuses(() -> Stored.read(changed), "cannot read scaled");
    Declare.dropped("scaled");
    assert Stored.read(changed).equals(Map.of("count", 7));
  }

  private enum Mode { STRIPE }

  private record Label(String text) {}

  private record Tally(long sum, List<String> names) implements Serializable {}

  private static class Period implements Serializable {
    private static final long serialVersionUID = 1;
    private long sum = 3;
  }

  private static final class Child extends Period {
    private static final long serialVersionUID = 1;
  }

  private static final class Owned implements Serializable {
    private static final long serialVersionUID = 1;

    private void writeObject(ObjectOutputStream out) throws IOException { out.writeLong(3); }
  }

  private static final class Wider implements Serializable {
    private static final long serialVersionUID = 1;
    private long sum = 3;
    private long tips = 1;
  }

  private static final class Count implements Serializable {
    private static final long serialVersionUID = 1;
    private long sum = 3;
    private final List<String> names = new ArrayList<>(List.of("a"));
  }

  private static final class Card implements Serializable {
    private static final long serialVersionUID = 1;
    private final String number;

    Card(String number) { this.number = number; }

    @Override
    public boolean equals(Object other) {
      return other instanceof Card card && card.number.equals(number);
    }

    @Override
    public int hashCode() {
      return number.hashCode();
    }
  }

  private static final class Cached implements Serializable {
    private static final long serialVersionUID = 1;
    private final transient String text = String.valueOf(1);
  }

  private static final class Half implements Serializable {
    private static final long serialVersionUID = 1;
    private transient String card;
  }

  private static final class Hiding {
    private transient String card;
  }

  private static class Scale {
    private final int scale = Integer.SIZE;
  }

  private static final class OnScale extends Scale implements Serializable {
    private static final long serialVersionUID = 1;
  }

  private static class Named {
    Named(String name) {}
  }

  private static final class OnNamed extends Named implements Serializable {
    private static final long serialVersionUID = 1;

    OnNamed() { super("till"); }
  }

  private static final class Payment implements Serializable {
    private static final long serialVersionUID = 1;
    private final List<String> tags = new ArrayList<>();
    private Object part;
    private Payment refund;
  }

  private static final class Frame extends DefaultByteBufHolder {
    Frame() { super(Unpooled.wrappedBuffer(new byte[] {1})); }
  }
}
