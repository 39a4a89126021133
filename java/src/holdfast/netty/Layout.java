package holdfast.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.ByteToMessageCodec;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToMessageCodec;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.handler.codec.ReplayingDecoder;
import io.netty.util.AttributeKey;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAmount;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The fields of a class in which a decoder could keep input. It never opens the JDK's classes. */
final class Layout {
  private static final int DEEPEST_CONSTANT = 4;

  /** Their own fields hold no whole message. */
  private static final Set<Class<?>> BASES = Set.of(Object.class, ChannelHandlerAdapter.class,
      ChannelInitializer.class, ByteToMessageDecoder.class, ByteToMessageCodec.class,
      MessageToMessageDecoder.class, MessageToMessageCodec.class);
  /** No input can be added to one of these, so it is compared with equals(). */
  private static final List<Class<?>> VALUES =
      List.of(String.class, Long.class, Integer.class, Short.class, Byte.class, Double.class,
          Float.class, Character.class, Boolean.class, BigDecimal.class, BigInteger.class,
          Enum.class, UUID.class, Temporal.class, TemporalAmount.class, ZoneId.class,
          ByteOrder.class, Charset.class, Pattern.class, Class.class, Future.class,
          HoldfastChannel.class, HoldfastServerChannel.class, ChannelHandlerContext.class);

  private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
    @Override
    protected Layout computeValue(Class<?> type) {
      return new Layout(type);
    }
  };

  private final List<Slot> slots = new ArrayList<>();
  private final List<Slot> slotsAndTimers = new ArrayList<>();
  private final boolean isValue;
  private boolean isWhole;

  private Layout(Class<?> type) {
    isValue = isValueType(type);
    // Netty's other objects, such as attributes and allocators, lead to those of all channels.
    isWhole = !isJdks(type) && !type.isArray()
        && (!type.getName().startsWith("io.netty.")
            || type.getName().startsWith("io.netty.handler.codec."));
    isWhole |= ChannelHandler.class.isAssignableFrom(type);
    if (isValue || !isWhole) return;
    try {
      for (Class<?> each = type; !BASES.contains(each); each = each.getSuperclass()) {
        for (Field field : each.getDeclaredFields()) add(field);
      }
    } catch (LinkageError typeOfAFieldIsMissing) {
      isWhole = false;
    }
  }

  static Layout of(Object object) { return LAYOUTS.get(object.getClass()); }

  static boolean isValue(Object object) { return object == null || of(object).isValue; }

  static boolean isJdks(Class<?> type) { return type.getClassLoader() == null; }

  /** The first items of an array of any type. */
  static List<Object> itemsOf(Object array, int most) {
    int count = Math.min(Array.getLength(array), most);
    return IntStream.range(0, count).mapToObj(i -> Array.get(array, i)).toList();
  }

  /** Whether it leads, through final fields alone, to nothing but values. */
  static boolean isConstant(Object object) { return isConstant(object, DEEPEST_CONSTANT); }

  /** Whether a task has captured anything but values and handlers. */
  static boolean refersToData(Object task) {
    return !of(task).isWhole
        || of(task)
               .slots.stream()
               .map(slot -> slot.get(task))
               .anyMatch(object -> !isValue(object) && !(object instanceof ChannelHandler));
  }

  /** Learns which fields of a new decoder lead to an object that another channel's has too. */
  static void findShared(ChannelHandler decoder) {
    for (Slot slot : of(decoder).slots) {
      Object object = slot.get(decoder);
      if (isValue(object) || object instanceof ByteBuf) continue;
      if (slot.last.get() == object) slot.shared = slot.last;
      slot.last = new WeakReference<>(object);
    }
  }

  List<Slot> slots() { return slots; }

  /** With the transient fields for timers, which hold no input but which a reload may replace. */
  List<Slot> slotsAndTimers() { return slotsAndTimers; }

  /** False if it has other places for input, which cannot be read. */
  boolean isWhole() { return isWhole; }

  private static boolean isConstant(Object object, int depth) {
    if (isValue(object)) return true;
    Layout layout = of(object);
    return depth > 0 && layout.isWhole
        && layout.slots.stream().allMatch(
            slot -> slot.isFinal() && isConstant(slot.get(object), depth - 1));
  }

  private void add(Field field) {
    // All but its state are about the message in hand.
    if (field.getDeclaringClass() == ReplayingDecoder.class && field.getType() != Object.class)
      return;
    if (Modifier.isStatic(field.getModifiers())) {
      isWhole &= !mayHaveEachChannel(field);
    } else if (isJdks(field.getDeclaringClass()) || !field.trySetAccessible()) {
      isWhole = false;
    } else {
      Slot slot = new Slot(field);
      boolean isTransient = Modifier.isTransient(field.getModifiers());
      if (!isTransient) slots.add(slot);
      if (!isTransient || slot.isTimer()) slotsAndTimers.add(slot);
    }
  }

  /** Whether a static field could keep something for each channel, as a map or a service can. */
  private static boolean mayHaveEachChannel(Field field) {
    Class<?> type = field.getType().isArray() ? field.getType().componentType() : field.getType();
    boolean isHarmless = type.isPrimitive() || isValueType(type) || type == AttributeKey.class
        || type == ByteBuf.class || type.getSimpleName().endsWith("Logger");
    return !isHarmless && !Modifier.isTransient(field.getModifiers())
        && !field.getDeclaringClass().getName().startsWith("io.netty.");
  }

  private static boolean isValueType(Class<?> type) {
    return VALUES.stream().anyMatch(value -> value.isAssignableFrom(type));
  }

  /** One field. */
  static final class Slot {
    private final Field field;
    private volatile WeakReference<Object> last = new WeakReference<>(null);
    private volatile WeakReference<Object> shared = last;

    private Slot(Field field) { this.field = field; }

    String name() { return field.getName(); }

    boolean isTimer() {
      return Future.class.isAssignableFrom(field.getType())
          && !CompletionStage.class.isAssignableFrom(field.getType());
    }

    boolean isShared(Object object) { return object != null && shared.get() == object; }

    Object get(Object owner) {
      try {
        return field.get(owner);
      } catch (IllegalAccessException impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    void set(Object owner, Object object) {
      try {
        if (!isFinal()) field.set(owner, object);
      } catch (IllegalAccessException impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    private boolean isFinal() { return Modifier.isFinal(field.getModifiers()); }
  }
}
