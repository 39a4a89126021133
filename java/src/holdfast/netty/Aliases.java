package holdfast.netty;

import holdfast.internal.Log;
import io.netty.channel.ChannelHandler;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The kept objects that a handler's other fields lead to. Whatever lies between may be the
 * program's settings, which a restart must not change. So only the handler's own field is set, and
 * a record or lambda in it is made again.
 */
final class Aliases {
  private static final int DEEPEST = 6;
  /** A service is looked into for each session, but only this far. */
  private static final int MOST_OBJECTS = 64;
  private static final Set<Field> REPORTED = ConcurrentHashMap.newKeySet();

  private Aliases() {}

  static void redirect(Object handler, Map<Object, Object> storedFor) {
    for (Field field : ownFields(handler)) {
      Object value = References.read(handler, field);
      Object next = remade(value, each -> storedFor.getOrDefault(each, each), DEEPEST);
      if (next != value) References.write(handler, field, next);
      if (leadsToAny(next, storedFor.keySet()) && REPORTED.add(field)) {
        Log.warn(field + " leads to an object that is also kept, and that it has not been given"
                + " back after the restart. Declare that field as @Kept, or keep a copy",
            null);
      }
    }
  }

  /** Gives {@code check} each object that {@link #redirect} could replace, outside kept fields. */
  static void visit(Object handler, UnaryOperator<Object> check) {
    for (Field field : ownFields(handler)) {
      if (!field.isAnnotationPresent(Kept.class))
        remade(References.read(handler, field), check, DEEPEST);
    }
  }

  private static boolean leadsToAny(Object root, Set<Object> objects) {
    List<Object> found = new ArrayList<>(partsOf(root).toList());
    for (int i = 0; i < found.size() && found.size() < MOST_OBJECTS; i++)
      partsOf(found.get(i)).forEach(found::add);
    return found.stream().anyMatch(objects::contains);
  }

  private static Stream<Object> partsOf(Object object) {
    if (!Captures.mayHoldAny(object) || object instanceof ChannelHandler
        || object instanceof Future)
      return Stream.empty();
    Stream<Object> parts = object instanceof Object[] array
        ? Stream.of(array).limit(MOST_OBJECTS)
        : ownFields(object).stream().map(field -> References.read(object, field));
    return parts.filter(Captures::mayHoldAny);
  }

  private static Object remade(Object object, UnaryOperator<Object> replacement, int depth) {
    Object next = object == null ? null : replacement.apply(object);
    if (next != object || depth == 0 || !canBeRemade(object)) return next;
    Field[] fields = Stream.of(object.getClass().getDeclaredFields())
                         .filter(each -> !Modifier.isStatic(each.getModifiers()))
                         .toArray(Field[] ::new);
    Field.setAccessible(fields, true);
    Object[] before = Stream.of(fields).map(each -> Slot.read(object, each)).toArray();
    Object[] after = Stream.of(before).map(each -> remade(each, replacement, depth - 1)).toArray();
    if (Arrays.equals(before, after, (one, other) -> one == other ? 0 : 1)) return object;
    try {
      Constructor<?> constructor = object.getClass().getDeclaredConstructor(
          Stream.of(fields).map(Field::getType).toArray(Class<?>[] ::new));
      constructor.setAccessible(true);
      return constructor.newInstance(after);
    } catch (ReflectiveOperationException unfit) {
      throw new Refusal("a " + object.getClass().getName() + " cannot take a stored object", unfit);
    }
  }

  private static boolean canBeRemade(Object object) {
    return Captures.mayHoldAny(object) && Layout.of(object).closed.isEmpty()
        && (object.getClass().isRecord() || object.getClass().isHidden());
  }

  private static List<Field> ownFields(Object object) {
    return References.of(object).stream().filter(each -> isOwn(each.getDeclaringClass())).toList();
  }

  private static boolean isOwn(Class<?> type) {
    return type.getClassLoader() != null && !type.getName().startsWith("io.netty.");
  }
}
