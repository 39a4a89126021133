package holdfast.netty;

import holdfast.internal.Log;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;

/**
 * Sets a decoder back when a step that has changed it is undone, or else resets its session. The
 * channel and its other handlers stay as they are, so no other step is concerned.
 */
final class Undo {
  /** What a step found in the decoder. */
  private static final class Mark {
    private final Scope scope;
    private final Decoder.State before;
    private final BitSet changed;
    /** False if it can only have changed something that cannot be read. */
    private final boolean hasChanged;
    /** Null while the step is open. */
    private Boolean committed;
    /** Later steps that must not commit before this one. */
    private final List<Runnable> waiting = new ArrayList<>(0);

    Mark(Scope scope, Decoder.State before, BitSet changed, boolean hasChanged) {
      this.scope = scope;
      this.before = before;
      this.changed = changed;
      this.hasChanged = hasChanged;
    }

    void refuse() {
      if (committed == null) scope.refuse();
    }
  }

  private final HoldfastChannel channel;
  private final ChannelHandlerContext context;
  private final Decoder decoder;
  /** In the order in which their steps passed the decoder. */
  private final List<Mark> marks = new ArrayList<>(1);
  /** Where the decoder has yet to be set back to. Until then, no step that passes it commits. */
  private Decoder.State target;
  /** The fields that the undone steps have changed. */
  private final BitSet ahead = new BitSet();
  /** Those that something else has changed meanwhile, as a codec's encoder may for any step. */
  private final BitSet strays = new BitSet();
  /** The fields as the last step left them. */
  private Fields last;

  Undo(HoldfastChannel channel, ChannelHandlerContext context, Decoder decoder) {
    this.channel = channel;
    this.context = context;
    this.decoder = decoder;
  }

  /** Whether the decoder is about to be given back input that it held. */
  synchronized boolean restoresInput() { return target != null && target.holds(); }

  /** That step has passed the decoder. It "matters" if there would be something to undo. */
  void note(Scope scope, Decoder.State before, Decoder.State after, BitSet changed,
      boolean hasChanged, boolean matters) {
    Mark mark = new Mark(scope, before, changed, hasChanged);
    synchronized (this) {
      if (marks.isEmpty() && target == null) {
        strays.clear();
      } else {
        strays.or(before.fields().differences(last));
      }
      last = after.fields();
      if (target != null) {
        scope.refuse();
        ahead.or(changed);
        return;
      }
      if (!decoder.saves() && dropIfEven(scope, after)) return;
      boolean waits = decoder.saves() && waitForEarlierStep(scope);
      if (!waits && !matters) return;
      marks.add(mark);
    }
    scope.whenOver(committed -> end(mark, committed));
  }

  /** Does nothing unless such a step has been undone. For the event loop. */
  void start() {
    boolean isTooLate;
    synchronized (this) {
      int first = 0;
      while (first < marks.size() && !Boolean.FALSE.equals(marks.get(first).committed)) first++;
      if (first == marks.size()) return;
      List<Mark> since = marks.subList(first, marks.size());
      isTooLate = since.stream().anyMatch(mark -> Boolean.TRUE.equals(mark.committed));
      since.forEach(Mark::refuse);
      since.forEach(mark -> ahead.or(mark.changed));
      target = since.get(0).before;
      since.clear();
    }
    if (isTooLate) {
      reset("has had later messages, whose steps are committed");
    } else if (context.executor().inEventLoop() && !decoder.isBusy()) {
      setBack();
    } else {
      try {
        context.executor().execute(this::setBack);
      } catch (RejectedExecutionException stopped) {
        Log.warn("A step was undone, and its decoder's executor has stopped", stopped);
      }
    }
  }

  /** An aggregator may be given all the parts of a message in one step, which leaves no trace. */
  private boolean dropIfEven(Scope scope, Decoder.State after) {
    int first = marks.size();
    while (first > 0 && marks.get(first - 1).scope == scope) first--;
    if (first == marks.size()) return false;
    Decoder.State before = marks.get(first).before;
    boolean isEven =
        !before.holds() && !after.holds() && before.fields().differences(after.fields()).isEmpty();
    if (isEven) marks.subList(first, marks.size()).clear();
    return isEven;
  }

  /** What this step saves includes the earlier one's changes, which a crash or a race may undo. */
  private boolean waitForEarlierStep(Scope scope) {
    if (marks.stream().anyMatch(mark -> mark.scope == scope)) return false;
    for (int i = marks.size() - 1; i >= 0; i--) {
      Mark earlier = marks.get(i);
      if (!earlier.hasChanged) continue;
      if (earlier.committed == null) earlier.waiting.add(scope.waitFor(earlier.scope));
      if (Boolean.FALSE.equals(earlier.committed)) scope.refuse();
      return true;
    }
    return false;
  }

  private void end(Mark mark, boolean committed) {
    synchronized (this) {
      mark.committed = committed;
      int at = marks.indexOf(mark);
      if (!committed && at >= 0) {
        if (mark.hasChanged || marks.size() == 1) {
          marks.subList(at, marks.size()).forEach(Mark::refuse);
        } else {
          marks.remove(at);  // Nothing shows that it has touched the other steps.
        }
      }
      while (!marks.isEmpty() && Boolean.TRUE.equals(marks.get(0).committed)) marks.remove(0);
    }
    if (!committed && channel.input().mayUndo()) start();
    mark.waiting.forEach(Runnable::run);
  }

  private void setBack() {
    Decoder.State now = decoder.state();
    Decoder.State earlier;
    BitSet disputed = new BitSet();
    Fields wanted = new Fields(context.handler());
    synchronized (this) {
      earlier = target;
      if (earlier == null) return;
      wanted.take(ahead, earlier.fields());
      disputed.or(strays);
      disputed.or(now.fields().differences(last));
      // What a decoder loads is right for those fields, whichever step has changed them.
      BitSet concerned = decoder.loads() ? now.fields().values() : new BitSet();
      concerned.or(ahead);
      disputed.and(concerned);
    }
    String failure = trySetBack(earlier, now, wanted, disputed);
    if (failure != null) {
      channel.parent().loop().executeOutsideSteps(() -> reset(failure));
      return;
    }
    decoder.setState(new Decoder.State(wanted, earlier.held(), false));
    synchronized (this) {
      last = wanted;
      if (target != earlier) return;
      target = null;
      ahead.clear();
    }
  }

  /** Returns why it could not, or null. */
  private String trySetBack(
      Decoder.State earlier, Decoder.State now, Fields wanted, BitSet disputed) {
    boolean isAllShown = decoder.isShownBy(earlier.fields());
    if (context.isRemoved()) return "has left the pipeline";
    if (earlier.holdsUnseen() || now.holdsUnseen() && !isAllShown)
      return "may hold messages that it has neither passed on nor saved";
    if (!decoder.loads() && !disputed.isEmpty())
      return "has had " + wanted.names(disputed) + " changed by others too";
    if (decoder.loads() && !(isAllShown && disputed.isEmpty() && wanted.canSetBack(now.fields()))) {
      String failure = new Reload(context).run(channel, wanted, disputed);
      if (failure != null) return failure;
    }
    return verify(wanted);
  }

  private String verify(Fields wanted) {
    wanted.setBack();
    BitSet wrong = wanted.differences(new Fields(context.handler()));
    return wrong.isEmpty() ? null : "does not have its earlier " + wanted.names(wrong) + " again";
  }

  private void reset(String why) {
    channel.reset("a step was undone, and " + context.handler().getClass().getName() + " " + why);
  }
}
