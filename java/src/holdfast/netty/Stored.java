package holdfast.netty;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InvalidClassException;
import java.io.InvalidObjectException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.ObjectStreamField;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The stored form of named values: one stream of Java's serialization, with their number and then
 * each name and value. Remarks on the attributes follow in the same form, and 0.6.0 had others.
 * Release 0.5.0 neither writes nor reads those.
 *
 * @param remarks null if release 0.5.0 wrote the values
 */
record Stored(Map<String, Object> values, Map<String, Object> remarks) {
  /** Stands for a value whose class has gone, or has changed too much. */
  record Unreadable(Exception why) {}

  static byte[] write(Map<String, ?> values) { return write(values, Map.of()); }

  static byte[] write(Map<String, ?> values, Map<String, ?> remarks) {
    var bytes = new ByteArrayOutputStream();
    String name = "";
    try (var out = new ObjectOutputStream(bytes)) {
      for (Map<String, ?> part : List.of(values, remarks)) {
        out.writeInt(part.size());
        for (var entry : part.entrySet()) {
          name = entry.getKey();
          out.writeUTF(name);
          out.writeObject(entry.getValue());
        }
      }
    } catch (IOException unfit) {
      throw new Refusal(name + " must be Serializable", unfit);
    }
    return bytes.toByteArray();
  }

  /** Null gives no values. */
  static Map<String, Object> read(byte[] bytes) { return withoutDropped(parse(bytes).values); }

  /** @throws Refusal if a value is unreadable, and this release has not dropped it */
  static Map<String, Object> withoutDropped(Map<String, Object> values) {
    values.forEach((name, value) -> {
      if (value instanceof Unreadable lost && !Declare.isDropped(name))
        throw new Refusal("this release cannot read " + name, lost.why);
    });
    values.values().removeIf(Unreadable.class ::isInstance);
    return values;
  }

  /**
   * Java can read on after a class that has gone, and after no other trouble. So a class that does
   * not fit is taken for gone in a further attempt.
   */
  static Stored parse(byte[] bytes) {
    if (bytes == null) return new Stored(new HashMap<>(), Map.of());
    Map<String, IOException> unfit = new HashMap<>(0);
    while (true) {
      List<String> classes = new ArrayList<>();
      try (var in = new Reader(bytes, new ByteArrayInputStream(bytes), unfit, classes)) {
        Map<String, Object> values = in.readNamed();
        return new Stored(values, in.available() > 0 ? in.readNamed() : null);
      } catch (IOException trouble) {
        String type = blame(trouble, classes);
        if (type == null || unfit.put(type, trouble) != null)
          throw new Refusal("this release cannot read what a session has kept", trouble);
      }
    }
  }

  private static String blame(IOException trouble, List<String> classes) {
    if (!(trouble instanceof InvalidClassException || trouble instanceof InvalidObjectException))
      return null;
    return classes.stream()
        .filter(String.valueOf(trouble.getMessage())::contains)
        .max(Comparator.comparing(String::length))
        .orElse(null);
  }

  /** The application's classes may have another loader than this jar. */
  private static final class Reader extends ObjectInputStream {
    private final Map<String, IOException> unfit;
    private final List<String> classes;
    private final byte[] bytes;
    private final ByteArrayInputStream source;
    private int descriptorAt;

    Reader(byte[] bytes, ByteArrayInputStream source, Map<String, IOException> unfit,
        List<String> classes) throws IOException {
      super(source);
      this.bytes = bytes;
      this.source = source;
      this.unfit = unfit;
      this.classes = classes;
    }

    Map<String, Object> readNamed() throws IOException {
      Map<String, Object> values = new HashMap<>();
      for (int left = readInt(); left > 0; left--) {
        String name = readUTF();
        try {
          values.put(name, readObject());
        } catch (ClassNotFoundException gone) {
          values.put(name, new Unreadable(gone));
        }
      }
      return values;
    }

    @Override
    protected ObjectStreamClass readClassDescriptor() throws IOException, ClassNotFoundException {
      descriptorAt = position();
      return super.readClassDescriptor();
    }

    @Override
    protected Class<?> resolveClass(ObjectStreamClass type)
        throws IOException, ClassNotFoundException {
      if (unfit.containsKey(type.getName()))
        throw new ClassNotFoundException(type.getName(), unfit.get(type.getName()));
      classes.add(type.getName());
      Class<?> found = find(type);
      String loss = found.isRecord() ? lossIn(found, type) : null;
      if (loss == null) return found;
      throw new ClassNotFoundException("the record " + type.getName() + " would lose " + loss);
    }

    /**
     * Java skips whatever a record has no component for. Only the bytes show all of that: see the
     * grammar in chapter 6 of the Java Object Serialization Specification. Null if there is none.
     */
    private String lossIn(Class<?> record, ObjectStreamClass stored) {
      int nameSize = Short.toUnsignedInt(ByteBuffer.wrap(bytes).getShort(descriptorAt));
      if (bytes[descriptorAt + Short.BYTES + nameSize + Long.BYTES] != SC_SERIALIZABLE)
        return "what its class has written by itself";
      if (bytes[position()] != TC_ENDBLOCKDATA || bytes[position() + 1] != TC_NULL)
        return "what its class has inherited";
      for (ObjectStreamField field : stored.getFields()) {
        String name = stored.getName() + "." + field.getName();
        if (ObjectStreamClass.lookupAny(record).getField(field.getName()) == null
            && !Declare.isDropped(name))
          return name + ". To discard that, give its name to Declare.dropped()";
      }
      return null;
    }

    private int position() { return bytes.length - source.available(); }

    private Class<?> find(ObjectStreamClass type) throws IOException, ClassNotFoundException {
      try {
        return Class.forName(type.getName(), false, Thread.currentThread().getContextClassLoader());
      } catch (ClassNotFoundException notThere) {
        return super.resolveClass(type);
      }
    }
  }
}
