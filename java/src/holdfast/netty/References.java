package holdfast.netty;

import io.netty.buffer.ByteBuf;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The fields by which an object of any class refers to others, whatever their access. */
final class References {
  /** These lead into the JVM or a pool of buffers, and not to what a program has captured. */
  private static final List<Class<?>> ENDS = List.of(Thread.class, ClassLoader.class, Module.class,
      Reference.class, Throwable.class, ByteBuf.class);
  private static final ClassValue<Map<Boolean, List<Field>>> BY_IS_NUMBER = new ClassValue<>() {
    @Override
    protected Map<Boolean, List<Field>> computeValue(Class<?> type) {
      boolean isEnd = ENDS.stream().anyMatch(end -> end.isAssignableFrom(type));
      return Stream.<Class<?>>iterate(isEnd ? null : type, Objects::nonNull, Class::getSuperclass)
          .flatMap(each -> Stream.of(each.getDeclaredFields()))
          .filter(each -> !Modifier.isStatic(each.getModifiers()))
          .collect(Collectors.partitioningBy(each -> each.getType().isPrimitive()));
    }
  };

  static { System.loadLibrary("holdfast-jni"); }

  private References() {}

  static List<Field> of(Object owner) { return BY_IS_NUMBER.get(owner.getClass()).get(false); }

  /** The bits of its other fields. */
  static long[] numbersOf(Object owner) {
    List<Field> fields = BY_IS_NUMBER.get(owner.getClass()).get(true);
    return fields.stream()
        .mapToLong(each -> readBits(owner, each, each.getType().descriptorString().charAt(0)))
        .toArray();
  }

  /** About how many fields could be read in the time that it takes to read this object. */
  static int sizeOf(Object object) {
    if (object instanceof Object[] array) return 1 + array.length;
    return 1 + (object.getClass().isArray() ? Array.getLength(object) / 64 : of(object).size());
  }

  /** An object whose fields are all unset, for which no constructor has run. */
  static native Object allocate(Class<?> type);

  /** The field must be among those {@link #of} the owner. */
  static native Object read(Object owner, Field field);

  /** The value must also have the class of the one that it replaces. */
  static native void write(Object owner, Field field, Object value);

  private static native long readBits(Object owner, Field field, char type);
}
