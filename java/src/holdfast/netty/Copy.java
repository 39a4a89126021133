package holdfast.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.NotSerializableException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Copies a message that waits for an encoder, since its writer may use the object again. The copy
 * is whole, and shares only what can never change. Any other message is refused.
 */
final class Copy {
  /** Stands in the stream for an immutable object. */
  private record Shared(int index) implements Serializable {}

  private final List<Object> shared = new ArrayList<>(0);
  private final Map<String, Class<?>> classes = new HashMap<>();

  private Copy() {}

  /** @throws Refusal if it cannot be copied whole */
  static Object of(Object message) {
    if (message instanceof ByteBuf bytes) return bytes.copy();
    if (message instanceof ByteBufHolder holder) return ofHolder(holder);
    boolean isHttp = message.getClass().getName().startsWith("io.netty.handler.codec.http.");
    Object head = isHttp ? Http.copyHead(message) : null;
    if (head != null) return head;
    try {
      return new Copy().make(message);
    } catch (IOException | ClassNotFoundException unfit) {
      throw new Refusal("a message for an encoder that has @Kept fields must be immutable, or"
              + " Serializable in all its parts, unlike " + unfit.getMessage(),
          unfit);
    }
  }

  /** An inherited copy() gives an object of the base class. */
  private static Object ofHolder(ByteBufHolder holder) {
    ByteBufHolder copy = holder.copy();
    Class<?> type = holder.getClass();
    if (copy.getClass() == type || type.getName().startsWith("io.netty.")) return copy;
    copy.release();
    throw new Refusal("a message for an encoder that has @Kept fields would change its class,"
        + " since copy() does not give a " + type.getName() + ". Override replace()");
  }

  /** The JDK's classes write what their transient fields have. Another class's word is no proof. */
  private static void requireWhole(Object object) throws NotSerializableException {
    for (Field field : Layout.of(object).all) {
      if (field.getDeclaringClass().getClassLoader() != null && Values.isOmitted(field)) {
        throw new NotSerializableException(
            field.getDeclaringClass().getName() + "." + field.getName());
      }
    }
  }

  private Object make(Object message) throws IOException, ClassNotFoundException {
    requireWhole(message);  // The writer sees only the stand-in of one that has writeReplace().
    var bytes = new ByteArrayOutputStream();
    try (var out = new Writer(bytes)) {
      out.writeObject(message);
    }
    try (var in = new Reader(bytes.toByteArray())) {
      return in.readObject();
    }
  }

  private final class Writer extends ObjectOutputStream {
    Writer(ByteArrayOutputStream bytes) throws IOException {
      super(bytes);
      enableReplaceObject(true);
    }

    @Override
    protected void annotateClass(Class<?> type) {
      classes.put(type.getName(), type);
    }

    @Override
    protected Object replaceObject(Object object) throws NotSerializableException {
      if (Layout.isValue(object)) return object;
      if (!Values.isImmutable(object)) {
        requireWhole(object);
        return object;
      }
      shared.add(object);
      return new Shared(shared.size() - 1);
    }
  }

  private final class Reader extends ObjectInputStream {
    Reader(byte[] bytes) throws IOException {
      super(new ByteArrayInputStream(bytes));
      enableResolveObject(true);
    }

    @Override
    protected Class<?> resolveClass(ObjectStreamClass type) {
      return classes.get(type.getName());
    }

    @Override
    protected Object resolveObject(Object object) {
      return object instanceof Shared stand ? shared.get(stand.index) : object;
    }
  }
}
