package holdfast.netty;

import holdfast.Step;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;

/**
 * Sends a connection's writes in the order in which they left its pipeline, although their steps
 * commit in any order. For the event loop alone, but for {@link #isClosedFor}.
 *
 * <p>A write that has another step's ahead of it commits as a row, and is sent from there when its
 * turn comes. So no step waits for another, and steps whose writes interleave cannot deadlock.
 */
final class Output {
  private static final byte[] NOTHING = {};

  /** One message, or a close, which has no bytes. */
  private static final class Piece {
    private final long number;
    /** Null once it is a committed row. */
    private Scope scope;
    /** Null once it is flushed. */
    private ByteArrayOutputStream growing;
    private byte[] bytes = NOTHING;

    Piece(long number, Scope scope) {
      this.number = number;
      this.scope = scope;
    }
  }

  private final HoldfastServerChannel server;
  private final long connection;
  private final Deque<Piece> queue = new ArrayDeque<>(1);
  private final Map<Scope, Deque<Piece>> writers = new IdentityHashMap<>(1);
  private final Set<Scope> closers = new CopyOnWriteArraySet<>();
  /** The open step that has been given pieces. They have left the queue, and all else follows. */
  private Scope leader;
  private volatile boolean closed;
  private boolean hasEnded;
  private long nextNumber;

  Output(HoldfastServerChannel server, long connection) {
    this.server = server;
    this.connection = connection;
  }

  /** Takes on the rows that an earlier process left. */
  void load(Step step) {
    Notes.QUEUED.list(step, connection).forEach((number, bytes) -> {
      Piece piece = new Piece(number, null);
      piece.bytes = bytes;
      queue.add(piece);
      closed |= bytes.length == 0;
      nextNumber = number + 1;
    });
  }

  /** Whether a close is committed, or that scope, which may be null, has asked for one. */
  boolean isClosedFor(Scope scope) { return closed || closers.contains(scope); }

  /** Whether committed writes await their turn. */
  boolean hasRows() { return queue.stream().anyMatch(piece -> piece.scope == null); }

  /** The connection has been ended by other means, so it takes no more writes. */
  void abandon() { closed = true; }

  /** Its CLOSED step has come. */
  void end() { hasEnded = true; }

  boolean hasEnded() { return hasEnded; }

  /** Returns false if the connection can no longer send. */
  boolean write(Scope scope, byte[] bytes) {
    // An empty message is never sent or listed, but the CLOSED step now waits for this one.
    if (isClosedFor(scope) || !scope.step().send(connection, NOTHING)) return false;
    if (bytes.length == 0) return true;
    Piece last = queue.peekLast();
    if (last == null || last.scope != scope || last.growing == null) {
      last = add(scope);
      last.growing = new ByteArrayOutputStream(bytes.length);
    }
    last.growing.writeBytes(bytes);
    return true;
  }

  /** All that is flushed together is one message, so that a CLOSED step lists it whole. */
  void flush(Scope scope) {
    if (!queue.isEmpty() && queue.peekLast().scope == scope) seal(queue.peekLast());
    // At once if it can, so that it keeps its place among a handler's own calls on the step.
    while (isNext(scope) && send(scope.step(), queue.peek())) {
      leader = scope;
      writers.get(scope).remove(queue.poll());
    }
  }

  void close(Scope scope) {
    if (isClosedFor(scope)) return;
    closers.add(scope);
    add(scope);
  }

  /** The connection has ended before the turn of these rows came. */
  void listUnsent(Step closedStep) {
    for (Piece piece : queue) {
      Notes.QUEUED.take(closedStep, connection, piece.number, piece.bytes);
      if (piece.bytes.length > 0) closedStep.addUnacknowledged(piece.bytes);
    }
  }

  /** Sends the rows whose turn has come. */
  void sendRows() {
    while (isNext(null) && server.isActive() && server.steps().peer(connection) != null) {
      Piece piece = queue.peek();
      try (Step step = server.steps().begin()) {
        Notes.QUEUED.take(step, connection, piece.number, piece.bytes);
        if (!send(step, piece) || !step.commit()) return;
      }
      queue.poll();
    }
  }

  /** No open step can commit any more, so the rows behind their writes need not wait. */
  void sendRowsAtStop() {
    queue.removeIf(piece -> piece.scope != null);
    writers.values().forEach(Deque::clear);
    leader = null;
    sendRows();
  }

  private Piece add(Scope scope) {
    if (!queue.isEmpty()) seal(queue.peekLast());
    Deque<Piece> own = writers.get(scope);
    if (own == null) {
      writers.put(scope, own = new ArrayDeque<>(1));
      scope.beforeCommit(() -> sendOrStore(scope));
      scope.whenOver(committed -> settle(scope, committed));
    }
    Piece piece = new Piece(nextNumber++, scope);
    own.add(piece);
    queue.add(piece);
    return piece;
  }

  private static void seal(Piece piece) {
    if (piece.growing != null) piece.bytes = piece.growing.toByteArray();
    piece.growing = null;
  }

  /** Whether it is the turn of a piece of that scope, or with null of a row. */
  private boolean isNext(Scope scope) {
    return !queue.isEmpty() && queue.peek().scope == scope && (leader == null || leader == scope);
  }

  private boolean send(Step step, Piece piece) {
    if (piece.bytes.length > 0) return step.send(connection, piece.bytes);
    step.close(connection);
    return true;
  }

  private void sendOrStore(Scope scope) {
    flush(scope);
    for (Piece piece : writers.get(scope)) {
      Notes.QUEUED.put(scope.step(), connection, piece.number, piece.bytes);
    }
  }

  private void settle(Scope scope, boolean committed) {
    Deque<Piece> own = writers.remove(scope);
    if (closers.contains(scope) && committed) {
      closed = true;
      server.children().retireIfSlowToClose(connection);
    }
    closers.remove(scope);
    if (leader == scope) leader = null;
    if (committed) {
      own.forEach(piece -> piece.scope = null);
    } else {
      if (!own.isEmpty()) queue.removeIf(piece -> piece.scope == scope);
      server.children().outputWasUndone(connection);
    }
    if (closed) server.children().discardInput(connection);
    sendRows();
  }
}
