package holdfast.netty;

import java.io.Externalizable;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Where Java's serialization of a class differs from the fields that its {@link Layout} has. */
final class SerialForm {
  private static final Set<String> WRITERS = Set.of("writeObject", "writeReplace");
  private static final ClassValue<SerialForm> ALL = new ClassValue<>() {
    @Override
    protected SerialForm computeValue(Class<?> type) {
      return new SerialForm(type);
    }
  };

  /** Why a stored object would not come back whole. */
  private final List<String> flaws = new ArrayList<>(0);
  /** The transient fields of a class that writes itself, and so may store them after all. */
  final List<Field> hidden = new ArrayList<>(0);
  /** All the fields that serialization may leave out. */
  final List<Field> omitted = new ArrayList<>(0);
  /** The final ones of a base that is not Serializable, which its constructor sets at a load. */
  private final List<Field> remade = new ArrayList<>(0);
  /** An object as it came back, once one with such fields has been tried. */
  private volatile Object loaded;

  private SerialForm(Class<?> type) {
    List<Class<?>> own =
        Stream.<Class<?>>iterate(type, SerialForm::isOwn, Class::getSuperclass).toList();
    boolean isExternal = Externalizable.class.isAssignableFrom(type);
    boolean writesItself = isExternal || own.stream().anyMatch(each -> declares(each, WRITERS));
    for (Class<?> each : own) {
      for (Field field : each.getDeclaredFields()) sort(field, writesItself);
    }
    // A container's fields have its members, and those of a record or a lambda cannot be set.
    boolean isContainer =
        Stream.of(Collection.class, Map.class).anyMatch(each -> each.isAssignableFrom(type));
    if (writesItself && isContainer || type.isRecord() || type.isHidden()) omitted.clear();
    if (own.stream().anyMatch(each -> declares(each, Set.of("writeReplace")))) return;
    if (isExternal) {
      if (Stream.of(type.getConstructors()).allMatch(each -> each.getParameterCount() > 0))
        flaws.add("it needs a public constructor without arguments");
    } else {
      own.stream()
          .filter(each -> !isSerializable(each))
          .findFirst()
          .filter(base -> !canConstruct(type, base))
          .ifPresent(base -> flaws.add(base.getName() + " needs a constructor without arguments"));
    }
  }

  static SerialForm of(Object object) { return ALL.get(object.getClass()); }

  /** The flaws of the class, or else of that object of it. */
  List<String> flawsOf(Object object) {
    if (!flaws.isEmpty() || remade.isEmpty()) return flaws;
    if (loaded == null) loaded = Stored.read(Stored.write(Map.of("it", object))).get("it");
    return remade.stream()
        .filter(field -> !comesBack(object, field))
        .map(SerialForm::lost)
        .toList();
  }

  private boolean comesBack(Object object, Field field) {
    Object value = Slot.read(object, field);
    return field.getDeclaringClass().isInstance(loaded) && Fields.isConstant(value)
        && Objects.equals(value, Slot.read(loaded, field));
  }

  private static String lost(Field field) {
    return field.getName() + " is in " + field.getDeclaringClass().getName()
        + ", which is not Serializable";
  }

  private void sort(Field field, boolean writesItself) {
    if (Modifier.isStatic(field.getModifiers())) return;
    boolean isTransient = Modifier.isTransient(field.getModifiers());
    boolean isInBase = !isSerializable(field.getDeclaringClass());
    if (!field.trySetAccessible()) return;
    if (isTransient || isInBase || writesItself) omitted.add(field);
    if (writesItself) {
      if (isTransient) hidden.add(field);
    } else if (isInBase && !isTransient) {
      if (Modifier.isFinal(field.getModifiers())) {
        remade.add(field);
      } else {
        flaws.add(lost(field));
      }
    }
  }

  private static boolean isOwn(Class<?> type) {
    return type != null && type.getClassLoader() != null;
  }

  private static boolean isSerializable(Class<?> type) {
    return Serializable.class.isAssignableFrom(type);
  }

  private static boolean declares(Class<?> type, Set<String> methods) {
    return Stream.of(type.getDeclaredMethods()).anyMatch(each -> methods.contains(each.getName()));
  }

  private static boolean canConstruct(Class<?> type, Class<?> base) {
    boolean isNear = type.getPackageName().equals(base.getPackageName());
    return Stream.of(base.getDeclaredConstructors())
        .filter(each -> each.getParameterCount() == 0)
        .map(
            each -> each.getModifiers() & (Modifier.PUBLIC | Modifier.PROTECTED | Modifier.PRIVATE))
        .anyMatch(access -> access == 0 ? isNear : access != Modifier.PRIVATE);
  }
}
