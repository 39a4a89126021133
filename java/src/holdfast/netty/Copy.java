package holdfast.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCounted;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Copies a message that waits for an encoder, since its writer may use the object again. Java's
 * serialization does the work, and the fields that it leaves out follow in the same stream.
 */
final class Copy {
  /** Stands in the stream for an object that the copy shares with the original. */
  private record Shared(int index) implements Serializable {}

  private final Object message;
  private final SharedParts parts;
  private final List<Object> shared = new ArrayList<>(0);
  /** The objects that have fields which serialization leaves out. */
  private final List<Object> partial = new ArrayList<>(0);
  private final Map<String, Class<?>> classes = new HashMap<>();
  private boolean isAtOmitted;

  private Copy(Object message, SharedParts parts) {
    this.message = message;
    this.parts = parts;
  }

  /** Whether the message cannot change, or has nothing that a copy could take apart from it. */
  static boolean isNeedless(Object message) {
    return Layout.isValue(message)
        || Fields.isConstant(message)
        && !(message instanceof Serializable && !SerialForm.of(message).omitted.isEmpty());
  }

  /**
   * The parts that the copy has to share with the message are given to {@code parts}.
   *
   * @throws Refusal if it cannot be copied whole
   */
  static Object of(Object message, SharedParts parts) {
    if (message instanceof ByteBuf bytes) return bytes.copy();
    if (message instanceof ByteBufHolder holder) return ofHolder(holder);
    boolean isHttp = message.getClass().getName().startsWith("io.netty.handler.codec.http.");
    Object head = isHttp ? Http.copyHead(message) : null;
    if (head != null) return head;
    try {
      return new Copy(message, parts).make();
    } catch (IOException | ClassNotFoundException unfit) {
      throw new Refusal("a mutable message for an encoder that has @Kept fields must be"
              + " Serializable",
          unfit);
    }
  }

  /** An inherited copy() gives an object of the base class. */
  private static Object ofHolder(ByteBufHolder holder) {
    ByteBufHolder copy = holder.copy();
    Class<?> type = holder.getClass();
    if (copy.getClass() == type || type.getName().startsWith("io.netty.")) return copy;
    Object whole = copy.getClass().isInstance(holder) ? withItsClass(holder, copy) : null;
    if (whole != null) return whole;
    copy.release();
    throw new Refusal("a message for an encoder that has @Kept fields would change its class,"
        + " since copy() does not give a " + type.getName() + ". Override replace()");
  }

  /** Null if the subclass adds anything that can change. */
  private static Object withItsClass(Object original, Object base) {
    Object whole = References.allocate(original.getClass());
    for (Class<?> type = original.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) continue;
        if (!field.trySetAccessible()) return null;
        Object value = Slot.read(type.isInstance(base) ? base : original, field);
        if (!type.isInstance(base) && !Fields.isConstant(value)) return null;
        new Slot(field.getName(), whole, field).set(value);
      }
    }
    return whole;
  }

  private Object make() throws IOException, ClassNotFoundException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new Writer(bytes)) {
      out.writeObject(message);
      // The writer sees only the stand-in of an object that has writeReplace().
      if (partial.isEmpty() || partial.get(0) != message) notePartial(message);
      isAtOmitted = true;
      for (int i = 0; i < partial.size(); i++) {
        Object original = partial.get(i);
        out.writeObject(original);
        for (Field field : SerialForm.of(original).omitted)
          out.writeObject(Slot.read(original, field));
      }
    }
    try (var in = new Reader(bytes.toByteArray())) {
      Object copy = in.readObject();
      for (Object original : partial) mend(original, in);
      return copy;
    }
  }

  private void mend(Object original, Reader in) throws IOException, ClassNotFoundException {
    Object copy = in.readObject();
    for (Field field : SerialForm.of(original).omitted) {
      Object value = in.readObject();
      if (copy != original && original.getClass().isInstance(copy))
        new Slot(field.getName(), copy, field).set(value);
    }
  }

  /** For what cannot be serialized. */
  private Object copyOrShare(Object object) {
    if (object instanceof ByteBuffer bytes) {
      ByteBuffer copy = ByteBuffer.allocate(bytes.capacity()).put(bytes.duplicate().clear());
      return copy.order(bytes.order()).limit(bytes.limit()).position(bytes.position());
    }
    // The original is about to be released, with its buffers.
    if (object instanceof ByteBuf bytes && message instanceof ReferenceCounted)
      return Unpooled.copiedBuffer(bytes);
    parts.add(object);
    return object;
  }

  private void notePartial(Object object) {
    if (!Layout.isValue(object) && !SerialForm.of(object).omitted.isEmpty()) partial.add(object);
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
    protected Object replaceObject(Object object) {
      if (object instanceof Serializable) {
        notePartial(object);
        return object;
      }
      if (!isAtOmitted && !Fields.isConstant(object)) return object;
      shared.add(copyOrShare(object));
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
