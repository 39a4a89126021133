package holdfast.netty;

import io.netty.buffer.ByteBuf;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The fields by which an object of any class refers to others, whatever their access. */
final class References {
  /** These lead into the JVM or a pool of buffers, and not to what a program has captured. */
  private static final List<Class<?>> ENDS = List.of(Thread.class, ClassLoader.class, Module.class,
      Reference.class, Throwable.class, ByteBuf.class);
  private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
    @Override
    protected List<Field> computeValue(Class<?> type) {
      if (ENDS.stream().anyMatch(end -> end.isAssignableFrom(type))) return List.of();
      return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
          .flatMap(each -> Stream.of(each.getDeclaredFields()))
          .filter(each -> !Modifier.isStatic(each.getModifiers()) && !each.getType().isPrimitive())
          .toList();
    }
  };

  static { System.loadLibrary("holdfast-jni"); }

  private References() {}

  static List<Field> of(Object owner) { return FIELDS.get(owner.getClass()); }

  /** An object whose fields are all unset, for which no constructor has run. */
  static native Object allocate(Class<?> type);

  /** The field must be among those {@link #of} the owner. */
  static native Object read(Object owner, Field field);

  /** The value must also have the class of the one that it replaces. */
  static native void write(Object owner, Field field, Object value);
}
