package holdfast.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.DefaultByteBufHolder;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The {@link Rules} for classes on which reflection and serialization differ. */
final class Forms {
  private Forms() {}

  static void check(String rule) throws Exception {
    switch (rule) {
      case "sound-classes" -> soundClasses();
      case "captures" -> captures();
      case "wrapped" -> wrapped();
      case "aliases" -> aliases();
      case "origins" -> origins();
      case "copies" -> copies();
      case "dropped" -> dropped();
      default -> throw new IllegalArgumentException(rule);
    }
  }

  static void soundClasses() {
    Rules.assertSetBack(new Locked(), each -> each.sum++);
    Rules.assertSetBack(new Locked(), each -> each.items.add(1));
    Rules.assertSetBack(new OnScale(2), each -> each.sum++);
    Rules.assertRefuses(() -> Rules.snapshotOf(new OnScale(3)), "scale is in");

    Locked locked = new Locked();
    Snapshot snapshot = Rules.snapshotOf(locked);
    assert !snapshot.objects().containsKey(Locked.SERVICE) : "other channels may have it too";
    Locked.SERVICE.add("another session's");
    assert snapshot.change() == null;
    for (int i = 0; i < 99; i++) locked.table.put(i, i);
    snapshot.setBack();
    assert locked.table.isEmpty() && !Locked.SERVICE.isEmpty();

    snapshot = Rules.snapshotOf(locked);
    locked.text.append("unseen by reflection");
    assert snapshot.change() != null;
    Rules.assertRefuses(snapshot::setBack, "cannot be set back");
  }

  static void copies() {
    Payment payment = new Payment();
    payment.card = "4111";
    payment.tags.add("chip");
    payment.refund = new Payment();
    payment.refund.card = "5500";
    payment.refund.refund = payment;
    payment.terminal = 7;
    SharedParts parts = new SharedParts();
    Payment copy = (Payment) Copy.of(payment, parts);
    payment.tags.clear();
    payment.refund.card = null;
    assert "4111".equals(copy.card) && copy.terminal == 7 && copy.tags.equals(List.of("chip"));
    assert "5500".equals(copy.refund.card) && copy.refund.refund == copy;
    assert copy.service == payment.service;
    payment.track.put(0, (byte) 1);
    assert copy.track.get(0) == 0 && !parts.haveChanged();
    Copy.of(payment, parts);
    payment.owner.terminal++;
    assert parts.haveChanged();
    var stream = new ByteArrayOutputStream();
    CharBuffer text = CharBuffer.allocate(1);
    assertWatched(stream, () -> stream.write(1));
    assertWatched(text, () -> text.put(0, 'B'));
    assertWatched(Optional.of(payment), () -> payment.terminal++);
    Frame frame = new Frame("sale");
    Frame second = (Frame) Copy.of(frame, parts);
    frame.content().setByte(0, 2);
    assert second.label.equals("sale") && second.content().getByte(0) == 1;
    Rules.assertRefuses(() -> Copy.of(new Frame(new ArrayList<>()), parts), "Override replace()");
  }

  private static void assertWatched(Object part, Runnable change) {
    SharedParts parts = new SharedParts();
    parts.add(part);
    assert !parts.haveChanged();
    parts.add(part);
    change.run();
    assert parts.haveChanged() : part.getClass();
  }

  /** A lambda cannot be changed, and the service has a field whose class cannot be loaded. */
  static void captures() throws ReflectiveOperationException, IOException {
    Object service = new Lacking().load().getConstructor().newInstance();
    Captures captures = new Captures();
    for (int session = 0; session < 3; session++) {
      Payment made = new Payment();
      Payment stored = new Payment();
      Supplier<Object> listener = () -> made;
      Object[] holder = {service, listener};
      captures.redirect(List.of((Object) holder), new IdentityHashMap<>(Map.of(made, stored)));
      assert ((Supplier<?>) holder[1]).get() == stored;
    }
  }

  /** The JDK's objects are closed to reflection, and some of them hash what they hold. */
  static void wrapped() {
    assertGiven(List::of, list -> list.get(0));
    assertGiven(Optional::of, Optional::get);
    assertGiven(made -> Map.of("open", made, "other", 1), map -> map.get("open"));
    assertGiven(made -> Collections.nCopies(99, made).toArray(), array -> array[98]);
    assertGiven(made -> Function.identity().andThen(unused -> made), chain -> chain.apply(0));
    assertGiven(made -> new HashSet<>(Set.of(made, 1, 2)), Forms::foundByItsHash);
    assertGiven(made -> new HashMap<>(Map.of(made, 1)), map -> foundByItsHash(map.keySet()));
    assertGiven(made
        -> Stream.iterate(made, Optional::of).skip(20).findFirst().get(),
        deep
        -> Stream.iterate(deep, each -> ((Optional<?>) each).get()).skip(20).findFirst().get());
    assertGiven(made -> new ArrayBlockingQueue<>(2000, false, List.of(made)), Queue::peek);
    Object key = new ArrayList<>(List.of(2));
    Map<Object, Object> otherHash = new IdentityHashMap<>(Map.of(key, new ArrayList<>(List.of(4))));
    Rules.assertRefuses(
        () -> new Captures().redirect(List.of(Set.of(key, 0, 1)), otherHash), "SetN");

    Payment terms = new Payment();
    Map<Object, Object> settings = new HashMap<>(Map.of("terms", terms));
    for (int i = 0; i < 50_000; i++) settings.put(i, "issuer");
    Map<Object, Object> table = new HashMap<>(Map.of("terms", terms));
    Object till =
        new ChannelInboundHandlerAdapter() { private final transient Object service = table; };
    Object[] deep = {terms};
    Payment storedTerms = new Payment();
    Object listener = List.of(till, settings, Optional.of(Optional.of(List.of(Optional.of(deep)))));
    new Captures().redirect(List.of(listener), new IdentityHashMap<>(Map.of(terms, storedTerms)));
    assert deep[0] == storedTerms && table.get("terms") == terms;
    Object cache = new ChannelInboundHandlerAdapter() { private final Object tree = treeOf(4); };
    assertGiven(made
        -> List.of(cache, Stream.iterate(made, Optional::of).skip(20).findFirst().get()),
        both
        -> Stream.iterate(both.get(1), it -> ((Optional<?>) it).get()).skip(20).findFirst().get());

    // The first session's search passes through a service to the second's task.
    Captures captures = new Captures();
    List<Object> service = new ArrayList<>();
    List<Object> made = List.of(new Payment(), new Payment());
    made.forEach(each -> service.add(Optional.of(each)));
    for (int i = 0; i < made.size(); i++) {
      Payment stored = new Payment();
      Object holder = Map.entry(service, List.of(List.of(service.get(i))));
      captures.redirect(List.of(holder), new IdentityHashMap<>(Map.of(made.get(i), stored)));
      assert ((Optional<?>) service.get(i)).get() == stored;
    }
  }

  /** A handler's service may be the program's settings, so only a record or lambda is changed. */
  static void aliases() {
    Payment made = new Payment();
    Payment stored = new Payment();
    Payment account = new Payment();
    account.refund = made;
    Terms terms = new Terms(5000, made);
    var till = new ChannelInboundHandlerAdapter() {
      private final transient Object inClass = account;
      private final transient Terms inRecord = terms;
      private final transient Supplier<Object> inLambda = supplierOf(made);
    };
    new Captures().redirect(List.of(till), new IdentityHashMap<>(Map.of(made, stored)));
    assert account.refund == made && till.inClass == account;
    assert till.inRecord == terms && terms.payment == stored && till.inLambda.get() == stored;
  }

  private static Supplier<Object> supplierOf(Object object) { return () -> object; }

  private static Object[] treeOf(int depth) {
    return Stream.generate(() -> treeOf(depth - 1)).limit(depth == 0 ? 0 : 16).toArray();
  }

  private static Object foundByItsHash(Set<Object> set) {
    return set.stream().filter(Payment.class ::isInstance).filter(set::contains).findAny().get();
  }

  private static <T> void assertGiven(Function<Object, T> wrap, Function<T, Object> unwrap) {
    Payment made = new Payment();
    Payment stored = new Payment();
    T wrapper = wrap.apply(made);
    Supplier<Object> listener = () -> unwrap.apply(wrapper);
    new Captures().redirect(List.of(listener), new IdentityHashMap<>(Map.of(made, stored)));
    assert listener.get() == stored : wrapper.getClass();
  }

  /** A replay adds to a collection that has been loaded, or under a key that it computes. */
  static void origins() {
    assertFound(new HashSet<Object>(), Set::add);
    assertFound(new ArrayDeque<Object>(), Deque::push);
    assertFound(new ArrayList<Object>(), List::add);
    assertFound(new HashMap<Integer, Object>(), (map, item) -> map.put(map.size(), item));
    assertFound(new HashMap<String, Object>(), (map, item) -> map.put("no. " + map.size(), item));
    assert isSureOfBothUnder("sales", "refunds");
    assert !isSureOfBothUnder(1, 2) && !isSureOfBothUnder("a".repeat(2), "b".repeat(2));
    List<Object> kept = new ArrayList<>();
    List<Slot> slots = Rules.slotsOf(kept);
    Origins origins = new Origins();
    origins.note(Origins.MADE, slots, Set.of());
    Collections.addAll(kept, new OnScale(2), new OnScale(2));
    origins.note(Origins.OPENED, slots, Set.of());
    assert origins.lacking(new Snapshot().add(slots).objects().keySet()).size() == 2;
    origins.note(Origins.OPENED, Rules.slotsOf(kept.get(0)), Set.of());
    assert origins.lacking(new Snapshot().add(slots).objects().keySet()).size() == 1;
    Lacking loader = new Lacking();
    String description = Declarer.ofCaller();
    assert !Declarer.mayDeclareLater(description, List.of(loader));
    assert Declarer.mayDeclareLater(description, List.of(loader, Forms.class.getClassLoader()));
  }

  private static boolean isSureOfBothUnder(Object one, Object other) {
    List<Slot> slots =
        Rules.slotsOf(new HashMap<>(Map.of(one, new OnScale(2), other, new OnScale(2))));
    Origins origins = new Origins();
    origins.note(Origins.OPENED, slots, Set.of());
    return origins.lacking(new Snapshot().add(slots).objects().keySet()).isEmpty();
  }

  private static <T> void assertFound(T container, BiConsumer<T, Object> add) {
    Object stored = new OnScale(2);
    Object made = new OnScale(2);
    List<Slot> slots = Rules.slotsOf(container);
    Origins first = new Origins();
    add.accept(container, stored);
    first.note(Origins.OPENED, slots, Set.of());
    Set<Object> loaded = new Snapshot().add(slots).objects().keySet();
    Origins second = new Origins();
    add.accept(container, made);
    second.note(Origins.OPENED, slots, loaded);
    assert second.load(first.among(loaded)).get(made) == stored : container;
  }

  static void dropped() {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("mode", new ArrayList<>(List.of(Mode.STRIPE)));
    values.put("scaled", new OnScale(2));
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

  /** It can load the service, and none of the other classes here. */
  private static final class Lacking extends ClassLoader {
    Lacking() { super(null); }

    Class<?> load() throws IOException {
      byte[] code = Forms.class.getResourceAsStream("Forms$Service.class").readAllBytes();
      return defineClass(null, code, 0, code.length);
    }
  }

  public static final class Service {
    private Mode optional;
  }

  private record Terms(long limit, Payment payment) {}

  private enum Mode { STRIPE }

  private static final class Locked implements Serializable {
    private static final long serialVersionUID = 1;
    private static final List<String> SERVICE = new ArrayList<>();
    private final Map<Integer, Integer> table = new HashMap<>();
    private long sum;
    private transient Object monitor = new Object();
    private transient ReentrantLock lock = new ReentrantLock();
    private transient List<String> service = SERVICE;
    private transient List<Integer> items = new ArrayList<>();
    private transient StringBuffer text = new StringBuffer();

    private void writeObject(ObjectOutputStream out) throws IOException {
      synchronized (monitor) {
        out.defaultWriteObject();
        out.writeObject(items.toArray(Integer[] ::new));
        out.writeUTF(text.toString());
      }
    }

    private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
      in.defaultReadObject();
      monitor = new Object();
      lock = new ReentrantLock();
      service = SERVICE;
      items = new ArrayList<>(List.of((Integer[]) in.readObject()));
      text = new StringBuffer(in.readUTF());
    }
  }

  private static class Scale {
    private final int scale;

    Scale() { this(2); }

    Scale(int scale) { this.scale = scale; }
  }

  private static final class OnScale extends Scale implements Serializable {
    private static final long serialVersionUID = 1;
    private long sum;

    OnScale(int scale) { super(scale); }
  }

  static class Message {
    int terminal;
  }

  private static final class Payment extends Message implements Serializable {
    private static final long serialVersionUID = 1;
    private final transient Object service = Thread.currentThread();
    private final transient List<String> tags = new ArrayList<>();
    private final transient ByteBuffer track = ByteBuffer.allocate(1);
    private final transient Message owner = new Message();
    private transient String card;
    private Payment refund;
  }

  private static final class Frame extends DefaultByteBufHolder {
    private final Object label;

    Frame(Object label) {
      super(Unpooled.wrappedBuffer(new byte[] {1}));
      this.label = label;
    }
  }
}
