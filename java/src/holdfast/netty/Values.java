package holdfast.netty;

import java.io.Externalizable;
import java.io.Serializable;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The objects that can never change. Such an object needs no copy to be set back, and a program
 * cannot tell it from the one that a restart loads. See journal/netty-values.md.
 */
final class Values {
  /** Views such as Collections.unmodifiableList() are not among these, since their base changes. */
  private static final Set<Class<?>> FIXED_COLLECTIONS =
      Stream
          .of(List.of(), List.of(0), Set.of(), Set.of(0), Map.of(), Map.of(0, 0),
              Collections.emptyList(), Collections.emptySet(), Collections.emptyMap(),
              Collections.singletonList(0), Collections.singleton(0),
              Collections.singletonMap(0, 0))
          .map(Object::getClass)
          .collect(Collectors.toSet());
  private static final String ADVICE = ". Keep numbers, text, times, enums, List.of() and its kin,"
      + " or Serializable records of those, and assign a new value for each change";

  private final boolean mustStore;
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(2));

  private Values(boolean mustStore) { this.mustStore = mustStore; }

  static boolean isImmutable(Object object) {
    return Layout.isValue(object) || new Values(false).flawIn(object) == null;
  }

  static boolean canBeKept(Object object) {
    return Layout.isValue(object) || new Values(true).flawIn(object) == null;
  }

  /** @throws Refusal with that name, unless the object can be kept */
  static void require(String name, Object object) {
    if (!Layout.isValue(object)) refuse(name, new Values(true).flawIn(object));
  }

  /** Refuses a field whose declaration shows that it cannot have a value, before it has any. */
  static void requireType(String name, Field field) {
    Class<?> type = field.getType();
    if (Modifier.isFinal(field.getModifiers())) refuse(name, "it is final");
    if (type.isArray()) refuse(name, "an array can change");
    boolean isOpen = type.isPrimitive() || type.isInterface()
        || type == Object.class || Modifier.isAbstract(type.getModifiers());
    if (!isOpen && !Layout.ofClass(type).isValue) refuse(name, flawOf(type, true));
  }

  static boolean isFixedCollection(Object object) {
    return FIXED_COLLECTIONS.contains(object.getClass());
  }

  /** A collection's items, or a map's keys and values in turn. */
  static Object[] members(Object container) {
    if (container instanceof Collection<?> items) return items.toArray();
    List<Object> members = new ArrayList<>();
    ((Map<?, ?>) container).forEach((key, value) -> Collections.addAll(members, key, value));
    return members.toArray();
  }

  /** Those of its objects, with the inherited and the transient ones. */
  static Stream<Field> fieldsOf(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .flatMap(each -> Stream.of(each.getDeclaredFields()))
        .filter(field -> !Modifier.isStatic(field.getModifiers()));
  }

  /** Whether Java's serialization may leave that field out. */
  static boolean isOmitted(Field field) {
    return Modifier.isTransient(field.getModifiers())
        || !Serializable.class.isAssignableFrom(field.getDeclaringClass());
  }

  private static void refuse(String name, String flaw) {
    if (flaw != null) throw new Refusal(name + " cannot be kept, since " + flaw + ADVICE);
  }

  /** Null if the class has only final fields, which can be read, and stored if need be. */
  private static String flawOf(Class<?> type, boolean mustStore) {
    String name = type.getName();
    for (Field field : Layout.ofClass(type).all) {
      if (!field.trySetAccessible()) return "a " + name + " may change";
      if (!Modifier.isFinal(field.getModifiers()))
        return name + "." + field.getName() + " is not final";
    }
    return mustStore ? flawInFormOf(type) : null;
  }

  private static String flawInFormOf(Class<?> type) {
    String name = type.getName();
    if (!Serializable.class.isAssignableFrom(type) || type.isHidden()
        || Externalizable.class.isAssignableFrom(type)) {
      return name + " is not a plain Serializable class";
    }
    for (Field field : Layout.ofClass(type).all) {
      if (isOmitted(field)) return name + "." + field.getName() + " would not be stored";
    }
    Class<?> base = type.getSuperclass();
    while (Serializable.class.isAssignableFrom(base)) base = base.getSuperclass();
    boolean loads = base == Object.class || base == Record.class;
    return loads ? null : base.getName() + " is not Serializable";
  }

  private String flawIn(Object object) {
    if (Layout.isValue(object) || !seen.add(object)) return null;
    if (!mustStore && Layout.of(object).isFixture) return null;
    if (object.getClass().isArray())
      return !mustStore && Array.getLength(object) == 0 ? null : "an array can change";
    Stream<Object> parts;
    if (isFixedCollection(object)) {
      parts = Stream.of(members(object));
    } else {
      String flaw = flawOf(object.getClass(), mustStore);
      if (flaw != null) return flaw;
      parts = Layout.of(object).all.stream().map(field -> Slot.read(object, field));
    }
    return parts.map(this::flawIn).filter(Objects::nonNull).findFirst().orElse(null);
  }
}
