/* When a successor may serve before it has judged a session (src/recovery/seal.hpp).
 * versions.pml has the rule for the verdict itself.
 *
 * The store has one session that may sleep. A batch changes that one, or only the others. A state
 * is the set of batches that led to it, one bit for each. Two processes run, and either may stop
 * between any two steps, or go on long after its successor has started. They share no lease, so a
 * start may load any state that was ever saved, and an operator may accept it. A process may be of
 * release 0.6.0, which knows no seal. The seal may be evicted. Each -DNO_... removes one part of
 * the rule.
 */
#ifndef BATCHES
#define BATCHES 2
#endif
#define STARTS 3

#define NUMBER(high, low) ((high) * 8 + (low))
#define HIGH(number) ((number) / 8)
#define CONTAINS(later, earlier) (((later) & (earlier)) == (earlier))

#define TOKEN(opening) NUMBER(opening, 1)
#define OPEN(opening) NUMBER(opening, 2)
#define CLOSED(opening) NUMBER(opening, 3)

mtype = { down, fenced, loaded, looked, taken, decided, idle, synced, closed, marked,
          in_doubt, confirming };

typedef Saved {
  byte batches;
  byte position; /* Its opening, and its number. */
  byte version = NUMBER(1, 0)
};
Saved saved[BATCHES + 1];
byte saves, starts, owner;

byte seal = CLOSED(0), mark;
byte record_incarnation = 1, record_version = NUMBER(1, 0);
bit ended, evicted;

/* Known only to the checks. */
byte released; /* The batches on which the peer's bytes and ACKs rest. */
/* A process of 0.6.0 has taken the record, and has yet to open the seal with its first batch. If it
 * never does, a late verdict may reset the session, though the store has all that was released. */
bit overruled;

#define state saved[at]
#define is_owner (owner == opening)
#define is_current (state.version == record_version || \
  (state.version > record_version && HIGH(state.version) == record_incarnation))

inline stop() {
  step = down; at = 0; opening = 0; incarnation = 0; found = 0; own = 0;
  is_old = 0; admitted = 0; puts_off = 0; judged = 0; changes = 0; has_saved = 0
}

inline release() {
  record_version = state.version;
  if
  :: is_owner -> assert(CONTAINS(state.batches, released)); released = state.batches & changed_by
  :: else
  fi
}

#ifdef NO_FENCE_AFTER_TAKING
#define has_taken_own true
#else
#define has_taken_own is_owner
#endif
#ifdef NO_SEAL_AT_VERDICT
#define has_seal true
#else
#define has_seal (seal == own)
#endif
#ifdef NO_NAME
#define names_copy (found % 8 == 3)
#else
#define names_copy (found == CLOSED(HIGH(state.position)))
#endif
#ifdef NO_MARK_OF_SAME_OPENING
#define reaches_mark (mark <= state.position)
#else
#ifdef NO_SECOND_LOOK_AT_MARK
#define reaches_mark (HIGH(mark) == HIGH(state.position))
#else
#define reaches_mark (HIGH(mark) == HIGH(state.position) && mark <= state.position)
#endif
#endif
#ifdef NO_JUDGING_BEFORE_CHANGE
#define may_change (incarnation != 0 || !judged)
#else
#define may_change (incarnation != 0)
#endif
#ifdef NO_ALL_JUDGED
#define is_exact true
#else
#define is_exact (puts_off || judged)
#endif

byte changed_by; /* The batches that changed the session. */

inline save(changing) {
  /* It acts, so it must lack nothing, unless that loss was accepted and has ended the session. */
  assert(!puts_off || !is_owner || ended || CONTAINS(state.batches, released));
  saves++;
  saved[saves].batches = state.batches | 1 << saves;
  saved[saves].position = NUMBER(opening, saves);
  saved[saves].version = (changing -> NUMBER(incarnation, saves) : state.version);
  changed_by = changed_by | changing << saves;
  at = saves; changes = changing;
  step = (has_saved -> closed : synced); has_saved = 1
}

active [2] proctype process() {
  mtype step = down;
  byte at, opening, incarnation, found, own;
  bit is_old, admitted, puts_off, judged, changes, has_saved;
end:
  do
  :: atomic { step == down && starts < STARTS && (_pid == 0 || starts > 0) -> /* Fences the predecessor. */
       starts++; opening = starts; owner = opening; step = fenced;
       if :: is_old = 1 :: skip fi }
  :: atomic { step == fenced && is_owner -> select(at : 0 .. saves); admitted = state.position >= mark;
       step = (is_old -> decided : loaded) }
  :: d_step { step == loaded -> found = seal; step = looked }
  :: d_step { step == looked -> own = TOKEN(opening); step = taken;
#ifndef NO_TAKING
       seal = own
#else
       own = seal
#endif
     }
  :: d_step { step == taken && has_taken_own -> puts_off = admitted && names_copy && reaches_mark;
       found = 0; step = decided }
  /* The last holder may have died before it marked its last batch. */
  :: d_step { step == decided ->
       mark = (admitted && state.position > mark -> state.position : mark); admitted = 0;
       step = idle }

  /* A verdict may come late, or not at all. The filter gives none to an owner that it has fenced,
   * but one that was put off needs only the seal, in case the table has been lost. */
  :: d_step { step == idle && !judged && (is_owner || (puts_off && has_seal)) -> judged = 1;
#ifdef REACH /* This must fail, or nothing is put off after two restarts that have both saved. */
       assert(!(puts_off && starts == STARTS && HIGH(state.position) == 2 && state.batches == 6));
#endif
       if
       :: !ended && is_current ->
          overruled = is_old;
          record_incarnation++; incarnation = record_incarnation; release()
       :: else ->
          /* The store has acted by now, so a late verdict must not find it stale. */
          assert(!puts_off || ended || overruled);
          ended = 1
       fi }

  :: d_step { step == idle && saves < BATCHES -> save(0) }
  :: d_step { step == idle && saves < BATCHES && may_change -> save(1) }
  :: d_step { step == synced ->
       if
#ifdef NO_SWAP
       :: !is_old ->
#else
       :: !is_old && seal == own ->
#endif
          own = (is_exact -> CLOSED(opening) : OPEN(opening)); seal = own
       :: is_old -> seal = OPEN(opening); overruled = overruled && !is_owner
       :: else
       fi;
       step = closed }
  :: d_step { step == closed -> mark = state.position; step = (is_old -> confirming : marked) }
#ifdef NO_LOOK_AT_SEAL
  :: d_step { step == marked -> step = confirming }
#else
  :: d_step { step == marked -> step = (seal == own -> confirming : in_doubt) }
#endif
  :: d_step { step == in_doubt && is_owner -> step = confirming }
  :: d_step { step == confirming ->
       if
       :: changes && incarnation == record_incarnation && !ended -> release()
       :: changes && incarnation == 0 && is_owner -> released = state.batches & changed_by
       :: else
       fi;
       changes = 0; step = idle }

  :: d_step { step != down -> stop() }
  od
}

active proctype evictor() {
end:
  d_step { !evicted -> evicted = 1; seal = 0 }
}
