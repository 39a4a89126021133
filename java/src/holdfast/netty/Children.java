package holdfast.netty;

import holdfast.Step;
import holdfast.internal.Log;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The channels of a store, whose life cycle its steps alone drive: OPENED or a replay makes one,
 * and CLOSED closes it. For the event loop alone, but where it says otherwise.
 *
 * <p>No step is taken while a pipeline is being built again, since a broadcast would miss it,
 * unless its connection has ended.
 */
final class Children {
  /** A replay's writes are dropped, so one that waits for an answer would wait for ever. */
  private static final int PATIENCE_SECONDS = 10;

  private final HoldfastServerChannel server;
  private final Map<Long, HoldfastChannel> channels = new HashMap<>();
  /** Those that are registered, and whose OPENED step is committed. */
  private final Map<Long, HoldfastChannel> published = new ConcurrentHashMap<>();
  private final Map<Long, Output> outputs = new HashMap<>();
  private final Set<Scope> replays = ConcurrentHashMap.newKeySet();
  private final Queue<Runnable> postponed = new ArrayDeque<>();
  /** The stored sessions that restore() has yet to come to. */
  private final Set<Long> lacking = new HashSet<>();
  /** When the replays of ended connections began. Only their own steps wait for those. */
  private final Map<Long, Long> loadingSince = new HashMap<>();
  private Future<?> patience;
  private boolean restored;

  Children(HoldfastServerChannel server) { this.server = server; }

  /** Safe from any thread. */
  HoldfastChannel published(long connection) { return published.get(connection); }

  /** Null if it has none, which includes connection zero. */
  HoldfastChannel get(long connection) { return channels.get(connection); }

  /** Null if it has ended, or if it is still opening and this is not the step that opens it. */
  HoldfastChannel find(long connection) {
    restore();
    if (!channels.containsKey(connection) && isStored(connection)) build(connection);
    Scope scope = Scope.current();
    boolean isOwn = scope != null && scope.connection() == connection;
    return (isOwn ? channels : published).get(connection);
  }

  /** Builds every stored session's channel, once. Returns false while standing by. */
  boolean restore() {
    long[] stored = restored ? null : server.steps().connections();
    if (stored == null) return restored;
    restored = true;
    loadNotes();
    for (long connection : stored) {
      lacking.add(connection);
      try (Step step = server.steps().begin(connection)) {
        server.probation().addStored(connection, step.upstream());
      }
    }
    for (long connection : stored) build(connection);
    lacking.clear();
    whenReady(() -> List.copyOf(outputs.values()).forEach(Output::sendRows));
    return true;
  }

  /** Safe from any thread. */
  boolean isReady() { return replays.isEmpty(); }

  void whenReady(Runnable task) {
    if (server.isActive()) restore();
    if (isReady()) {
      task.run();
    } else {
      postponed.add(task);
    }
  }

  void dispatch(Step step) {
    long connection = step.connection();
    HoldfastChannel child = channels.get(connection);
    if (mustWait(connection, child)) {
      step.rollBack();
    } else if (server.probation().hasNoPipeline(connection)) {
      serveWithNoPipeline(step);
    } else if (step.kind() == Step.Kind.OPENED) {
      open(step);
    } else if (child == null) {
      build(connection);
      step.rollBack();
    } else if (step.kind() == Step.Kind.CLOSED) {
      close(step, child);
    } else if (output(connection).isClosedFor(null)) {
      step.commit();  // Input after a close is discarded.
    } else if (step.kind() == Step.Kind.ENDED && !server.allowsHalfClose()) {
      Scope scope = new Scope(server, Scope.Cause.CLOSING, step);
      scope.run(() -> output(connection).close(scope));
    } else {
      child.input().receive(step);
    }
  }

  /** Gives a connection a new pipeline, as a restart would. */
  void rebuild(HoldfastChannel child) {
    child.markReplaced();
    replay(child.connection(), () -> {
      child.flush();  // Open steps may have writes in a handler's queue.
      retire(child);
      Scope.current().whenOver(committed -> build(child.connection()));
    });
  }

  void replay(long connection, Runnable task) {
    Scope scope = new Scope(server, Scope.Cause.REPLAY, connection);
    if (output(connection).hasEnded()) {
      Long since = System.nanoTime();
      loadingSince.put(connection, since);
      scope.whenOver(committed -> loadingSince.remove(connection, since));
    } else {
      replays.add(scope);
    }
    scope.run(() -> {
      scope.whenOver(committed -> server.loop().executeOutsideSteps(() -> endReplay(scope)));
      task.run();
    });
  }

  /** Resets the connection. Its channel closes with the CLOSED step. */
  void abort(long connection) {
    if (!server.isActive() || server.steps().peer(connection) == null) return;
    try (Step step = server.steps().begin()) {
      step.abort(connection);
      step.commit();
    }
    output(connection).abandon();
    discardInput(connection);
  }

  /** A step has closed or reset the connection, and not through its channel. */
  void abandon(long connection) {
    if (outputs.containsKey(connection)) outputs.get(connection).abandon();
    discardInput(connection);
  }

  void discardInput(long connection) {
    if (channels.containsKey(connection)) channels.get(connection).input().rollBackUnread();
  }

  void outputWasUndone(long connection) {
    if (published.containsKey(connection)) published.get(connection).resetIfStreamCodec();
  }

  /** Leaves no write in a row, which only a successor with this channel would send. */
  void prepareToStop() {
    outputs.forEach((connection, output) -> {
      HoldfastChannel child = channels.get(connection);
      if (output.hasRows() && child != null && !child.resetIfStreamCodec()) output.sendRowsAtStop();
    });
  }

  /** Serving has ended. */
  void stop() { channels.values().forEach(child -> child.input().rollBackUnread()); }

  private boolean mustWait(long connection, HoldfastChannel child) {
    Long since = loadingSince.get(connection);
    boolean isLoading =
        since != null && System.nanoTime() - since < TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    return isLoading || server.probation().isSetAside(connection)
        || child != null && child.isRetired();
  }

  private Output output(long connection) {
    return outputs.computeIfAbsent(connection, unused -> new Output(server, connection));
  }

  /** The library may learn of a stored session late, if the daemon was away at the start. */
  private boolean isStored(long connection) {
    if (!lacking.isEmpty()) return lacking.contains(connection);
    long[] stored = server.steps().peer(connection) == null ? null : server.steps().connections();
    return stored != null && Arrays.stream(stored).anyMatch(each -> each == connection);
  }

  /** A session that a stale store has lost gets no CLOSED step, which would remove its notes. */
  private void loadNotes() {
    try (Step step = server.steps().begin()) {
      for (Notes kind : Notes.values()) {
        for (long connection : kind.connections(step)) {
          if (server.steps().peer(connection) == null) {
            kind.takeAll(step, connection);
          } else if (kind == Notes.QUEUED) {
            output(connection).load(step);
          } else if (kind == Notes.FAILED) {
            server.probation().addKnownToFail(connection);
          }
        }
      }
      step.commit();
    }
  }

  private void open(Step step) {
    Scope scope = new Scope(server, Scope.Cause.OPENED, step);
    scope.run(() -> {
      HoldfastChannel child = accept(step.connection(), step.upstream());
      if (child == null) return;
      scope.beforeCommit(() -> {
        // A handler of the server channel has refused it.
        if (!child.isRegistered()) output(child.connection()).close(scope);
      });
      scope.whenOver(committed -> {
        if (committed) {
          published.put(child.connection(), child);
        } else if (server.isActive()) {
          replay(child.connection(), () -> retire(child));
        }
      });
    });
  }

  private void build(long connection) {
    if (!server.isActive() || channels.containsKey(connection)) return;
    if (server.probation().hasNoPipeline(connection)) return;
    replay(connection, () -> {
      Scope scope = Scope.current();
      HoldfastChannel child = accept(connection, scope.step().upstream());
      if (child == null) return;
      if (child.isRegistered()) published.put(connection, child);
      scope.whenOver(committed -> finishBuilding(child, !scope.failed()));
    });
  }

  private void finishBuilding(HoldfastChannel child, boolean succeeded) {
    long connection = child.connection();
    if (child.isRetired()) return;
    if (!succeeded || !child.isRegistered()) {
      published.remove(connection, child);
      server.probation().failed(Scope.Cause.REPLAY, connection,
          new IllegalStateException("its pipeline could not be built again"));
    } else if (server.isActive() && !child.resetIfStreamCodec()) {
      published.put(connection, child);
      try (Step step = server.steps().begin()) {
        child.input().load(step);
      }
    }
  }

  private HoldfastChannel accept(long connection, int upstream) {
    InetSocketAddress peer = server.steps().peer(connection);
    if (peer == null) return null;
    var child = new HoldfastChannel(server, connection, upstream, peer, output(connection));
    channels.put(connection, child);

    server.pipeline().fireChannelRead(child).fireChannelReadComplete();

    return child;
  }

  private void serveWithNoPipeline(Step step) {
    HoldfastChannel child = channels.get(step.connection());
    if (child != null) replay(step.connection(), () -> retire(child));
    if (step.kind() == Step.Kind.CLOSED) {
      close(step, null);
    } else {
      step.commit();
    }
  }

  /** The child may be null. */
  private void close(Step step, HoldfastChannel child) {
    long connection = step.connection();
    Scope scope = new Scope(server, Scope.Cause.CLOSED, step);
    scope.run(() -> {
      if (child != null) retire(child);
      output(connection).end();
      scope.whenOver(committed -> {
        if (committed) {
          outputs.remove(connection);
          server.probation().forget(connection);
        } else {
          build(connection);
        }
      });
      output(connection).listUnsent(step);
      Notes.HOLDING.takeAll(step, connection);
      Notes.FAILED.takeAll(step, connection);
      server.pipeline().fireUserEventTriggered(step);
    });
  }

  /** Its connection gets no other channel until the handlers have heard of it. */
  private void retire(HoldfastChannel child) {
    Scope.current().whenOver(committed -> {
      channels.remove(child.connection(), child);
      published.remove(child.connection(), child);
    });
    child.retire();
  }

  private void endReplay(Scope scope) {
    if (!replays.remove(scope)) return;
    if (isReady()) goOn();
  }

  /** For as long as replays keep ending, it waits for the rest. */
  void watchReplays() {
    if (patience != null || isReady()) return;
    int waiting = replays.size();
    patience = server.loop().schedule(() -> {
      patience = null;
      if (replays.size() != waiting) return;
      Log.warn("channelActive has not finished for " + waiting + " stored sessions", null);
      replays.clear();
      goOn();
    }, PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  private void goOn() {
    if (patience != null) patience.cancel(false);
    patience = null;
    while (isReady() && !postponed.isEmpty()) {
      try {
        postponed.poll().run();
      } catch (RuntimeException failure) {
        Log.warn("A task has failed", failure);
      }
    }
  }
}
