package holdfast.netty;

import holdfast.Step;
import holdfast.internal.Closes;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The channels of a store, whose life cycle its steps alone drive: OPENED or a replay makes one,
 * and CLOSED closes it, or a step of its own if the peer is slow to answer a close.
 * For the event loop alone, but where it says otherwise.
 */
final class Children {
  /** A peer that can be reached has usually closed its side by then. */
  private static final int SECONDS_FOR_A_CLOSE = 2;

  private final HoldfastServerChannel server;
  private final Map<Long, HoldfastChannel> channels = new HashMap<>();
  /** Those that are registered, and whose OPENED step is committed. */
  private final Map<Long, HoldfastChannel> published = new ConcurrentHashMap<>();
  private final Map<Long, Output> outputs = new HashMap<>();
  /** The stored sessions that restore() has yet to come to. */
  private final Set<Long> lacking = new HashSet<>();
  /** Those that the channel has reset, although the application had not closed them. */
  private final Set<Long> brokenOff = new HashSet<>();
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
    HoldfastChannel child = (isOwn ? channels : published).get(connection);
    // It has not ended, and a rollback may yet give it a pipeline.
    boolean isHeld = child == null && server.probation().isSetAside(connection);
    if (isHeld && scope != null && scope.cause().isConsumed()) scope.refuse();
    return child;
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

  void whenReady(Runnable task) {
    if (server.isActive()) restore();
    server.replays().whenReady(task);
  }

  void dispatch(Step step) {
    long connection = step.connection();
    HoldfastChannel child = channels.get(connection);
    if (mustWait(connection, child)) {
      step.rollBack();
    } else if (step.kind() == Step.Kind.MESSAGE && brokenOff.contains(connection)) {
      keepUndelivered(step, child);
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

  /**
   * Resets the connection, and may keep as rows the messages that it has not handled. Its channel
   * closes with the CLOSED step.
   */
  void abort(long connection, boolean keepsInput) {
    if (!server.isActive() || server.steps().peer(connection) == null) return;
    try (Step step = server.steps().begin()) {
      if (keepsInput) {
        Closes.breakOff(step, connection);
      } else {
        step.abort(connection);
      }
      step.commit();
    }
    if (keepsInput && !output(connection).isClosedFor(null)) brokenOff.add(connection);
    output(connection).abandon();
    discardInput(connection);
  }

  /** A step has closed or reset the connection, and not through its channel. */
  void abandon(long connection) {
    if (outputs.containsKey(connection)) outputs.get(connection).abandon();
    discardInput(connection);
  }

  /** A close is committed. Its CLOSED step may not come until TCP gives up. */
  void retireIfSlowToClose(long connection) {
    server.loop().schedule(
        () -> whenReady(() -> retireEarly(connection)), SECONDS_FOR_A_CLOSE, TimeUnit.SECONDS);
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
    return server.replays().holds(connection) || child != null && child.isRetired();
  }

  /** The key is like the library's for the messages behind this one. The child may be null. */
  private static void keepUndelivered(Step step, HoldfastChannel child) {
    String key = String.format(Locale.ROOT, "holdfast/undelivered/%s/%020d",
        Long.toUnsignedString(step.connection()), step.sequence());
    if (child == null || !child.input().hasFailedOn(step)) step.put(key, step.bytes(), null);
    step.commit();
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

  /** Those of sessions that this process does not serve stay, since a later one may serve them. */
  private void loadNotes() {
    try (Step step = server.steps().begin()) {
      Notes.QUEUED.connections(step).forEach(connection -> output(connection).load(step));
      Notes.FAILED.connections(step).forEach(server.probation()::addKnownToFail);
      Notes.INACTIVE.connections(step).forEach(server.probation()::addWithNoPipeline);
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
          discard(child);
        }
      });
    });
  }

  /** Closes a channel with no effect in the store. */
  private void discard(HoldfastChannel child) {
    new Scope(server, Scope.Cause.REPLAY, child.connection()).run(() -> retire(child));
  }

  private void build(long connection) {
    if (!server.isActive() || channels.containsKey(connection)) return;
    if (server.probation().hasNoPipeline(connection)) return;
    Scope scope = new Scope(server, Scope.Cause.REPLAY, connection);
    Output output = output(connection);
    server.replays().add(scope, !output.hasEnded() && !output.isClosedFor(null));
    scope.run(() -> {
      HoldfastChannel child = accept(connection, scope.step().upstream());
      if (child == null) return;
      if (child.isRegistered()) published.put(connection, child);
      scope.whenOver(committed -> finishBuilding(child, !scope.failed()));
    });
  }

  private void finishBuilding(HoldfastChannel child, boolean succeeded) {
    long connection = child.connection();
    if (child.isRetired()) return;
    if (succeeded && child.isRegistered())
      server.probation().passed(Scope.Cause.REPLAY, connection);
    if (!succeeded || !child.isRegistered()) {
      published.remove(connection, child);
      server.probation().failed(Scope.Cause.REPLAY, connection,
          new IllegalStateException("its pipeline could not be built again"));
    } else if (server.isActive() && !child.resetIfStreamCodec()) {
      published.put(connection, child);
      try (Step step = server.steps().begin()) {
        child.input().load(step);
      }
      if (output(connection).hasRows()) whenReady(output(connection)::sendRows);
    }
  }

  private HoldfastChannel accept(long connection, int upstream) {
    InetSocketAddress peer = server.steps().peer(connection);
    if (peer == null) return null;
    var child = new HoldfastChannel(server, connection, upstream, peer, output(connection));
    channels.put(connection, child);
    Scope.current().whenOver(committed -> child.placeProbes());  // For what channelActive adds.
    server.pipeline().fireChannelRead(child).fireChannelReadComplete();
    return child;
  }

  private void serveWithNoPipeline(Step step) {
    HoldfastChannel child = channels.get(step.connection());
    if (child != null) discard(child);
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
          brokenOff.remove(connection);
          server.probation().forget(connection);
        } else {
          build(connection);
        }
      });
      output(connection).listUnsent(step);
      Notes.HOLDING.takeAll(step, connection);
      Notes.FAILED.takeAll(step, connection);
      Notes.INACTIVE.takeAll(step, connection);
      server.pipeline().fireUserEventTriggered(step);
    });
  }

  private void retireEarly(long connection) {
    HoldfastChannel child = channels.get(connection);
    if (child == null || !server.isActive() || output(connection).hasEnded()) return;
    if (mustWait(connection, child) || child.input().hasOpenSteps()
        || output(connection).hasRows()) {
      retireIfSlowToClose(connection);
      return;
    }
    Scope scope = new Scope(server, Scope.Cause.CLOSED, connection);
    scope.run(() -> {
      retire(child);
      Notes.INACTIVE.put(scope.step(), connection, 0, new byte[0]);
      scope.whenOver(committed -> {
        if (committed) {
          server.probation().addWithNoPipeline(connection);
        } else {
          build(connection);
          retireIfSlowToClose(connection);
        }
      });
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
}
