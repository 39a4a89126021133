package holdfast.netty;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * One object's field, which has been made accessible, and the name that it is known by. The queue
 * of HttpServerCodec cannot be serialized, so its value is a text.
 */
record Slot(String name, Object owner, Field field) {
  static String nameOf(String handler, Field field) {
    return handler.concat(".").concat(field.getName()).intern();
  }

  static Object read(Object owner, Field field) {
    return new Slot(field.getName(), owner, field).get();
  }

  /** The objects in those of its fields that can be read. */
  static List<Object> readAll(Object owner) {
    return Layout.of(owner)
        .all.stream()
        .filter(Field::trySetAccessible)
        .map(field -> read(owner, field))
        .filter(Objects::nonNull)
        .toList();
  }

  /** What changes in them until the result is run is undone with that step, if there is one. */
  static Runnable watch(List<Slot> slots, Scope scope) {
    if (scope == null || slots.isEmpty()) return () -> {};
    Object[] before = slots.stream().map(Slot::get).toArray();
    return () -> {
      for (int i = 0; i < before.length; i++) {
        Slot slot = slots.get(i);
        Object old = before[i];
        if (!Objects.equals(slot.get(), old)) scope.whenUndone(() -> slot.set(old));
      }
    };
  }

  /** @throws Refusal if it has something that cannot be kept */
  void requireValue() { forEachValue(Values::require); }

  /** Gives its name and value, or those of each attribute. */
  void forEachValue(BiConsumer<String, Object> action) {
    if (owner instanceof Attributes attributes) {
      attributes.forEach(action);
    } else {
      action.accept(name, get());
    }
  }

  /** Gives it what was stored. Returns true if that had to be migrated. */
  boolean load(Object stored) {
    if (owner instanceof Attributes attributes) return attributes.load(stored);
    Object value = Migration.toValue(name, stored, field.getGenericType());
    set(value);
    return value != stored;
  }

  boolean isHttpQueue() {
    return field.getType() == Queue.class
        && field.getDeclaringClass().getName().equals(
            "io.netty.handler.codec.http.HttpServerCodec");
  }

  Object get() {
    try {
      return isHttpQueue() ? Http.describe((Queue<?>) field.get(owner)) : field.get(owner);
    } catch (IllegalAccessException closed) {
      throw new Refusal(name + " cannot be read", closed);
    }
  }

  void set(Object value) {
    try {
      if (isHttpQueue()) {
        Http.refill((Queue<?>) field.get(owner), (String) value);
      } else {
        field.set(owner, value);
      }
    } catch (IllegalAccessException | IllegalArgumentException unfit) {
      throw new Refusal(name + " cannot take its stored value", unfit);
    }
  }
}
