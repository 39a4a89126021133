package holdfast.netty;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/**
 * One object's field, which has been made accessible, and the name that it is known by. The queue
 * of HttpServerCodec cannot be serialized, so its value is a text.
 */
record Slot(String name, Object owner, Field field) {
  static Object read(Object owner, Field field) {
    return new Slot(field.getName(), owner, field).get();
  }

  /** By name. Each attribute counts as a field. */
  static Map<String, Object> valuesOf(List<Slot> slots) {
    Map<String, Object> values = new HashMap<>();
    for (Slot slot : slots) {
      if (slot.owner instanceof Attributes) {
        ((Map<?, ?>) slot.get()).forEach((name, value) -> values.put("[" + name + "]", value));
      } else {
        values.put(slot.name, slot.get());
      }
    }
    return values;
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

  boolean isFinal() { return Modifier.isFinal(field.getModifiers()); }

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
