package holdfast.netty;

import java.io.Externalizable;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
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
  final List<String> flaws = new ArrayList<>(0);
  /** The transient fields of a class that writes itself, and so may store them after all. */
  final List<Field> hidden = new ArrayList<>(0);

  private SerialForm(Class<?> type) {
    List<Class<?>> own =
        Stream.<Class<?>>iterate(type, SerialForm::isOwn, Class::getSuperclass).toList();
    boolean isExternal = Externalizable.class.isAssignableFrom(type);
    boolean writesItself = isExternal || own.stream().anyMatch(each -> declares(each, WRITERS));
    for (Class<?> each : own) {
      for (Field field : each.getDeclaredFields()) sort(field, writesItself);
    }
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

  private void sort(Field field, boolean writesItself) {
    if (Modifier.isStatic(field.getModifiers())) return;
    Class<?> home = field.getDeclaringClass();
    if (Modifier.isTransient(field.getModifiers())) {
      if (writesItself && field.trySetAccessible()) hidden.add(field);
    } else if (!writesItself && !isSerializable(home)) {
      flaws.add(field.getName() + " is in " + home.getName() + ", which is not Serializable");
    }
  }

  private static boolean isOwn(Class<?> type) { return type.getClassLoader() != null; }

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
