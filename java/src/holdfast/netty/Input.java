package holdfast.netty;

import holdfast.Step;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/**
 * Gives a channel's steps to its pipeline. For the event loop alone.
 *
 * <p>A decoder that gathers several messages into one has the earlier ones only in its fields,
 * although their steps are committed. So they are kept in a note until it passes something on. If
 * a restart or a roll-back takes them from the decoder, it is given them again in a replay.
 */
final class Input {
  private static final int MOST_GATHERED = 256 << 10;
  /** In the note, each message follows its sequence and its size. */
  private static final int HEADER = Long.BYTES + Integer.BYTES;
  /** The note when the messages cannot be given again. */
  private static final byte[] NOT_KEPT = {};

  private final HoldfastChannel channel;
  private final HoldfastServerChannel server;
  private final Probes probes;
  private final Queue<Step> unread = new ArrayDeque<>(1);
  private boolean readAsked;
  /** As the table has it, or null. */
  private byte[] note;
  private long lastGathered;
  private int openSteps;

  Input(HoldfastChannel channel) {
    this.channel = channel;
    this.server = channel.parent();
    this.probes = new Probes(channel, this::followLateOutput);
  }

  Probes probes() { return probes; }

  /**
   * A step that waits here is out, so a crash counts against it. One that has been out before is
   * handed back until the channel reads, or it would pass for one that kills the process.
   */
  void receive(Step step) {
    if (step.deliveries() > 1 && !wantsInput()) {
      step.rollBack();
      return;
    }
    unread.add(step);
    readWhatWaits();
  }

  void askForRead(boolean asked) {
    readAsked = asked;
    if (asked && !unread.isEmpty()) server.loop().executeOutsideSteps(this::readWhatWaits);
  }

  void rollBackUnread() {
    while (!unread.isEmpty()) unread.poll().rollBack();
  }

  /** In the replay that builds the pipeline. */
  void load(Step step) {
    note = Notes.GATHERED.list(step, channel.connection()).get(0L);
    if (note != null) server.children().replay(channel.connection(), this::gatherAgain);
  }

  private boolean wantsInput() { return readAsked || channel.config().isAutoRead(); }

  private void readWhatWaits() {
    while (!unread.isEmpty() && wantsInput()) {
      readAsked = false;
      read(unread.poll());
    }
  }

  private void read(Step step) {
    boolean isMessage = step.kind() == Step.Kind.MESSAGE;
    if (isMessage && note != null && note != NOT_KEPT && step.sequence() != lastGathered + 1) {
      channel.reset("another program has handled messages since its decoder gathered some");
      step.rollBack();
      return;
    }
    probes.place();
    Scope scope = new Scope(server, Scope.Cause.INPUT, step);
    follow(scope, isMessage ? step : null);
    scope.whenOver(committed -> readAsked |= !committed);
    scope.run(() -> {
      scope.touch(channel);
      if (isMessage) {
        // A copy, since a handler may change its buffer before the message goes into the note.
        fire(step.bytes().clone());
      } else {
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      }
    });
  }

  private void fire(byte[] message) {
    channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(message)).fireChannelReadComplete();
  }

  /** As when a time-out ends a batch. It runs on the decoder's thread. */
  private void followLateOutput() {
    Runnable follow = () -> follow(Scope.current(), null);
    Scope scope = Scope.current();
    if (scope == null) {
      server.loop().begin(follow);
    } else if (scope.cause() == Scope.Cause.BEGUN || scope.connection() != channel.connection()) {
      server.loop().execute(follow);
    }
  }

  /** Makes the scope bring the note up to date. The message may be null. */
  private void follow(Scope scope, Step message) {
    openSteps++;
    byte[][] next = {note};
    scope.beforeCommit(() -> next[0] = record(scope, message));
    scope.whenOver(committed -> {
      openSteps--;
      if (committed) {
        note = next[0];
        if (message != null) lastGathered = message.sequence();
        if (note == null) probes.forgetHolding();
      } else {
        undo();
      }
    });
  }

  private byte[] record(Scope scope, Step message) {
    boolean needed = probes.holding() || probes.hasHeld() && openSteps > 1;
    byte[] next = needed ? extended(message) : null;
    if (next == note) return note;
    boolean grows = note != null && next != null && next.length > note.length;
    if (note != null && !grows) Notes.GATHERED.take(scope.step(), channel.connection(), 0, note);
    if (next != null) {
      Notes.GATHERED.put(scope.step(), channel.connection(), 0, next, grows ? note.length : 0);
    }
    return next;
  }

  private byte[] extended(Step message) {
    if (message == null || note == NOT_KEPT) return note;
    int known = note == null ? 0 : note.length;
    int size = known + HEADER + message.bytes().length;
    // Steps that are out together may come again in any order.
    if (size > MOST_GATHERED || !server.readsInOrder()) return NOT_KEPT;
    ByteBuffer next = ByteBuffer.wrap(note == null ? new byte[size] : Arrays.copyOf(note, size));
    next.position(known).putLong(message.sequence()).putInt(message.bytes().length);
    return next.put(message.bytes()).array();
  }

  /** The decoders have had a message that will come again. */
  void undo() {
    if (!channel.isActive() || server.probation().isSetAside(channel.connection())) return;
    if (channel.resetIfStreamCodec()) return;
    if (probes.holding()) {
      server.children().rebuild(channel);
    } else if (note != null) {
      new Scope(server, Scope.Cause.REPLAY, channel.connection()).run(this::gatherAgain);
    }
  }

  private void gatherAgain() {
    if (note.length == 0) {
      note = NOT_KEPT;
      channel.reset("its decoder had gathered messages that could not be kept");
      return;
    }
    probes.place();
    for (ByteBuffer rest = ByteBuffer.wrap(note); rest.hasRemaining();) {
      lastGathered = rest.getLong();
      byte[] message = new byte[rest.getInt()];
      rest.get(message);
      fire(message);
    }
    Scope replay = Scope.current();
    replay.touch(channel);
    replay.whenOver(committed -> {
      if (probes.holding() || replay.failed() || openSteps > 0) return;
      server.probation().failed(Scope.Cause.REPLAY, channel.connection(),
          new IllegalStateException("its decoder no longer gathers the messages that it had"));
    });
  }
}
