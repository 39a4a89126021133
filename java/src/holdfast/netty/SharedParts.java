package holdfast.netty;

import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * What waiting messages hold in transient fields and cannot be copied. It may be a service, or data
 * that the writer must leave alone until the encoder has seen it. Fields that are made for several
 * threads are taken for a service's, and may change.
 */
final class SharedParts {
  private static final int DEEPEST = 3;

  private final List<BooleanSupplier> unchanged = new ArrayList<>(0);

  void add(Object part) { add(part, 0); }

  /** Also forgets them. */
  boolean haveChanged() {
    boolean any = !unchanged.stream().allMatch(BooleanSupplier::getAsBoolean);
    unchanged.clear();
    return any;
  }

  private void add(Object part, int depth) {
    if (part instanceof ByteBuf bytes) {
      int hash = bytes.hashCode();
      unchanged.add(() -> bytes.refCnt() > 0 && bytes.hashCode() == hash);
    } else if (part instanceof Buffer buffer) {
      Buffer all = buffer.duplicate().clear();
      int hash = all.hashCode();
      unchanged.add(() -> all.hashCode() == hash);
    } else if (part instanceof ByteArrayOutputStream stream) {
      byte[] bytes = stream.toByteArray();
      unchanged.add(() -> Arrays.equals(stream.toByteArray(), bytes));
    } else if (part instanceof Optional<?> cell) {
      cell.ifPresent(value -> add(value, depth));
    } else if (depth < DEEPEST && Captures.mayHoldAny(part)) {
      for (Field field : Layout.of(part).readable) {
        Object value = Slot.read(part, field);
        if (isForThreads(field, value)) continue;
        Snapshot was =
            new Snapshot(new ArrayList<>()).add(List.of(new Slot(field.getName(), part, field)));
        unchanged.add(() -> was.change() == null);
        if (!(value instanceof Serializable)) add(value, depth + 1);
      }
    }
  }

  private static boolean isForThreads(Field field, Object value) {
    return Modifier.isVolatile(field.getModifiers())
        || value != null && value.getClass().getName().startsWith("java.util.concurrent.");
  }
}
