package holdfast.netty;

import io.netty.channel.ChannelHandler;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * The variables that timers and listeners have captured themselves. Unlike what those lead to, they
 * are one session's, so even a constant that others may share can give way there.
 */
final class Closures {
  private static final Class<?> ADAPTER = Executors.callable(() -> {}).getClass();

  private final List<Object> closures;

  Closures(List<Object> captors) { closures = captors.stream().flatMap(Closures::within).toList(); }

  /** But for those that unrelated variables may have too, such as enums and literal texts. */
  Set<Object> captured() {
    Set<Object> all = Captures.identitySet();
    closures.stream().flatMap(Closures::partsOf).filter(Closures::isUnique).forEach(all::add);
    return all;
  }

  /** If the replay has captured both of a pair, it has told them apart by itself. */
  void redirect(Map<Object, Object> storedFor) {
    if (storedFor.isEmpty()) return;
    Set<Object> captured = captured();
    for (Object closure : closures) {
      for (Field field : References.of(closure)) {
        Object made = References.read(closure, field);
        Object stored = captured.contains(made) ? storedFor.get(made) : null;
        if (stored != null && stored.getClass() == made.getClass() && !captured.contains(stored))
          References.write(closure, field, stored);
      }
    }
  }

  private static Stream<Object> within(Object captor) {
    return partsOf(captor).flatMap(part -> {
      Class<?> type = part.getClass();
      if (type == ADAPTER) return within(part);
      boolean isClosure = type.isHidden() || type.isAnonymousClass();
      return isClosure && Captures.mayHoldAny(part) && !(part instanceof ChannelHandler)
          ? Stream.of(part)
          : Stream.empty();
    });
  }

  private static Stream<Object> partsOf(Object owner) {
    return References.of(owner)
        .stream()
        .map(it -> References.read(owner, it))
        .filter(Objects::nonNull);
  }

  private static boolean isUnique(Object object) {
    boolean isPooled = object instanceof Number || object instanceof Boolean
        || object instanceof Character || object instanceof Class;
    return !isPooled && !"".equals(object) && !Origins.isLiteral(object);
  }
}
