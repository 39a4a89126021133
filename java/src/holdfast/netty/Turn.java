package holdfast.netty;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * The right to use something, which one user has at a time and others get in the order in which
 * they asked. No thread waits for it, and a wait that could never end is refused. For any thread.
 */
final class Turn {
  /** One lock serves all turns, since a circle of waits can pass through any of them. */
  private static final Object LOCK = new Object();

  /** What has and awaits turns. */
  static class User {
    private final List<Turn> turns = new ArrayList<>(0);
  }

  enum Answer { TAKEN, HAD_IT, QUEUED, REFUSED }

  private final Map<User, Queue<Runnable>> waiting = new LinkedHashMap<>(0);
  private volatile User owner;

  boolean isFree() { return owner == null; }

  /** False until the tasks that waited for it have been given out. */
  boolean isHeldBy(User user) {
    synchronized (LOCK) { return owner == user && !waiting.containsKey(user); }
  }

  /** The task is kept only if the answer is QUEUED. With no task, the user will not wait. */
  Answer ask(User user, Runnable task) {
    synchronized (LOCK) {
      if (isHeldBy(user)) return Answer.HAD_IT;
      if (owner == null) {
        owner = user;
        user.turns.add(this);
        return Answer.TAKEN;
      }
      if (task == null) return Answer.REFUSED;
      if (!waiting.containsKey(user)) {
        if (holdsUpThisTurn(user, new HashSet<>())) return Answer.REFUSED;
        waiting.put(user, new ArrayDeque<>(1));
        user.turns.add(this);
      }
      waiting.get(user).add(task);
      return Answer.QUEUED;
    }
  }

  /** Returns the next owner, which must {@link #collect} its tasks, or null. */
  User passOn() {
    synchronized (LOCK) {
      owner.turns.remove(this);
      owner = waiting.isEmpty() ? null : waiting.keySet().iterator().next();
      return owner;
    }
  }

  Queue<Runnable> collect() {
    synchronized (LOCK) { return waiting.remove(owner); }
  }

  /** Whether one that has or awaits this turn is waiting for that user, even through others. */
  private boolean holdsUpThisTurn(User user, Set<User> seen) {
    if (!seen.add(user)) return false;
    if (user.turns.contains(this)) return true;
    for (Turn turn : user.turns) {
      boolean isBehind = turn.owner == user;
      for (User other : turn.waiting.keySet()) {
        if (isBehind && holdsUpThisTurn(other, seen)) return true;
        isBehind |= other == user;
      }
    }
    return false;
  }
}
