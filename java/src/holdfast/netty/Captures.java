package holdfast.netty;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Gives the stored objects to the handlers, timers and listeners that have captured new ones while
 * a pipeline was built again. It follows fields and arrays, and stays out of the JDK's classes.
 */
final class Captures {
  private static final int DEEPEST = 6;
  private static final int LONGEST_ARRAY = 16;
  private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
    @Override
    protected List<Field> computeValue(Class<?> type) {
      return Stream.<Class<?>>iterate(type, Captures::isOpen, Class::getSuperclass)
          .flatMap(each -> Stream.of(each.getDeclaredFields()))
          .filter(each -> !Modifier.isStatic(each.getModifiers()) && each.trySetAccessible())
          .toList();
    }
  };

  private Map<Object, Object> replacements;
  /** The least depth at which each object has been searched. */
  private Map<Object, Integer> searched = new IdentityHashMap<>();
  /** What the last session led to as well is a service, which is not searched for each of them. */
  private Map<Object, Integer> searchedBefore;

  /** For the event loop. */
  void redirect(List<Object> holders, Map<Object, Object> storedFor) {
    if (storedFor.isEmpty()) return;
    replacements = new IdentityHashMap<>(storedFor);
    storedFor.values().forEach(stored -> replacements.put(stored, stored));
    searchedBefore = searched;
    searched = new IdentityHashMap<>();
    holders.forEach(holder -> redirect(holder, 0));
  }

  /** Whether its fields are worth a look. */
  static boolean mayHoldAny(Object object) {
    try {
      return !Layout.isValue(object) && !Layout.of(object).isFixture && !(object instanceof Scope);
    } catch (LinkageError lacking) {
      return false;  // A library's class may have a field whose type is not installed.
    }
  }

  private static boolean isOpen(Class<?> type) {
    return type != null && type.getClassLoader() != null && !type.getName().startsWith("io.netty.");
  }

  /** Returns what is to take the object's place, which is itself if it could be changed. */
  private Object redirect(Object object, int depth) {
    if (replacements.containsKey(object)) return replacements.get(object);
    if (!mayHoldAny(object) || depth >= searched.getOrDefault(object, DEEPEST)) return object;
    searched.put(object, depth);
    if (searchedBefore.containsKey(object)) return object;
    if (object instanceof Object[] array && array.length <= LONGEST_ARRAY) {
      for (int i = 0; i < array.length; i++) {
        Object item = array[i];
        Object next = redirect(item, depth + 1);
        if (next != item) array[i] = next;
      }
    }
    return redirectFields(object, depth);
  }

  private Object redirectFields(Object object, int depth) {
    Class<?> type = object.getClass();
    boolean isFrozen = type.isHidden() || type.isRecord();
    boolean isChanged = false;
    List<Object> values = new ArrayList<>();
    for (Field field : FIELDS.get(type)) {
      Object value = Slot.read(object, field);
      Object next = redirect(value, depth + 1);
      values.add(next);
      isChanged |= next != value;
      if (next != value && !isFrozen) new Slot(field.getName(), object, field).set(next);
    }
    if (!isChanged || !isFrozen) return object;
    Object rebuilt = rebuild(type, values);
    replacements.put(object, rebuilt);
    return rebuilt;
  }

  /** A lambda or a record has a constructor that takes its fields in their order. */
  private static Object rebuild(Class<?> type, List<Object> values) {
    try {
      Constructor<?> constructor = type.getDeclaredConstructor(
          FIELDS.get(type).stream().map(Field::getType).toArray(Class<?>[] ::new));
      constructor.setAccessible(true);
      return constructor.newInstance(values.toArray());
    } catch (ReflectiveOperationException unfit) {
      throw new Refusal(type.getName() + " has captured a kept object, and cannot be given the"
              + " stored one. Have it read the kept field",
          unfit);
    }
  }
}
