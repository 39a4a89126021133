package holdfast.netty;

import holdfast.internal.Log;
import io.netty.channel.ChannelHandler;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The kept objects that a handler's other fields lead to. Whatever lies between may be the
 * program's settings, which a restart must not change. So only the fields of the handler itself,
 * and of its records and lambdas, are set.
 */
final class Aliases {
  private static final int DEEPEST = 6;
  /** A service is looked into for each session, but only this far. */
  private static final int MOST_OBJECTS = 64;
  private static final Set<Field> REPORTED = ConcurrentHashMap.newKeySet();

  private Aliases() {}

  static void redirect(Object handler, Map<Object, Object> storedFor) {
    for (Field field : ownFields(handler)) {
      replace(handler, field, each -> storedFor.getOrDefault(each, each), DEEPEST);
      if (leadsToAny(References.read(handler, field), storedFor.keySet()) && REPORTED.add(field)) {
        Log.warn(field + " leads to an object that is also kept, and that it has not been given"
                + " back after the restart. Declare that field as @Kept, or keep a copy",
            null);
      }
    }
  }

  /** Gives {@code check} each object that {@link #redirect} could replace, outside kept fields. */
  static void visit(Object handler, UnaryOperator<Object> check) {
    for (Field field : ownFields(handler)) {
      if (!field.isAnnotationPresent(Kept.class)) replace(handler, field, check, DEEPEST);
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

  private static void replace(
      Object owner, Field field, UnaryOperator<Object> replacement, int depth) {
    Object value = References.read(owner, field);
    Object next = value == null ? null : replacement.apply(value);
    if (next != value) {
      References.write(owner, field, next);
    } else if (depth > 0 && isWrapper(value)) {
      ownFields(value).forEach(each -> replace(value, each, replacement, depth - 1));
    }
  }

  private static boolean isWrapper(Object object) {
    return Captures.mayHoldAny(object)
        && (object.getClass().isRecord() || object.getClass().isHidden());
  }

  private static List<Field> ownFields(Object object) {
    return References.of(object).stream().filter(each -> isOwn(each.getDeclaringClass())).toList();
  }

  private static boolean isOwn(Class<?> type) {
    return type.getClassLoader() != null && !type.getName().startsWith("io.netty.");
  }
}
