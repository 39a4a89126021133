package holdfast.netty;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns a mutable object that a release up to 0.6.0 has stored into the value that replaces it. */
final class Migration {
  private Migration() {}

  /** @throws Refusal if that would lose anything, or gives no value of the wanted type */
  static Object toValue(String name, Object stored, Type wanted) {
    if (Values.canBeKept(stored)) return stored;
    try {
      UnaryOperator<Object> own = Declare.migrationOf(name);
      Object value = own != null ? own.apply(stored) : convert(stored, wanted);
      Values.require(name, value);
      return value;
    } catch (RuntimeException | ReflectiveOperationException | StackOverflowError unfit) {
      throw new Refusal(name + " was stored as a " + stored.getClass().getName() + ", which this"
              + " release cannot turn into a value. Give Declare.migration() a function for it",
          unfit);
    }
  }

  private static Object convert(Object stored, Type wanted) throws ReflectiveOperationException {
    if (stored == null) return null;
    Class<?> raw = rawOf(wanted);
    Object value = counterpartOf(stored, wanted);
    return raw.isPrimitive() ? value : raw.cast(value);
  }

  private static Object counterpartOf(Object old, Type wanted) throws ReflectiveOperationException {
    if (old instanceof AtomicBoolean flag) return flag.get();
    if (old instanceof AtomicInteger number) return number.get();
    if (old instanceof AtomicLong number) return number.get();
    if (old instanceof AtomicReference<?> cell) return convert(cell.get(), wanted);
    if (old instanceof StringBuilder text) return text.toString();
    if (old instanceof Date date) return date.toInstant();
    return old instanceof Record ? toRecord(old) : toContainer(old, wanted);
  }

  /** Anything that is no container stays as it is. */
  private static Object toContainer(Object old, Type wanted) {
    // A container of the program's own may have more than its members.
    if (old.getClass().getClassLoader() != null && !old.getClass().isArray()) return old;
    if (old instanceof Map<?, ?> map) return toMap(map, wanted);
    if (old instanceof Collection<?> items) {
      Class<?> raw = rawOf(wanted);
      return toItems(
          items.stream(), raw == Set.class || old instanceof Set && raw != List.class, wanted);
    }
    if (!old.getClass().isArray()) return old;
    IntStream places = IntStream.range(0, Array.getLength(old));
    return toItems(places.mapToObj(place -> Array.get(old, place)), false, wanted);
  }

  /** Set.of() throws if two members that were distinct objects are equal as values. */
  private static Object toItems(Stream<?> items, boolean isSet, Type wanted) {
    List<Object> list = items.map(each -> member(each, wanted, 0)).toList();
    return isSet ? Set.of(list.toArray()) : list;
  }

  private static Object toMap(Map<?, ?> map, Type wanted) {
    return map.entrySet().stream().collect(Collectors.toUnmodifiableMap(
        each -> member(each.getKey(), wanted, 0), each -> member(each.getValue(), wanted, 1)));
  }

  private static Object member(Object stored, Type container, int index) {
    try {
      return convert(stored,
          container instanceof ParameterizedType type ? type.getActualTypeArguments()[index]
                                                      : Object.class);
    } catch (ReflectiveOperationException unfit) {
      throw new IllegalArgumentException(unfit);
    }
  }

  /** Java itself loads the fields of a class into the record that has taken its name. */
  private static Object toRecord(Object old) throws ReflectiveOperationException {
    RecordComponent[] components = old.getClass().getRecordComponents();
    Object[] values = new Object[components.length];
    for (int i = 0; i < values.length; i++) {
      components[i].getAccessor().setAccessible(true);
      values[i] = convert(components[i].getAccessor().invoke(old), components[i].getGenericType());
    }
    Constructor<?> canonical = old.getClass().getDeclaredConstructor(
        Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[] ::new));
    canonical.setAccessible(true);
    return canonical.newInstance(values);
  }

  private static Class<?> rawOf(Type type) {
    if (type instanceof ParameterizedType generic) return rawOf(generic.getRawType());
    return type instanceof Class<?> plain ? plain : Object.class;
  }
}
