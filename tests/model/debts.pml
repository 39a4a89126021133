/* A store's debt for one session's input, while the store changes hands twice. Each owner may die
 * at any step. Another store's worker looks at the debt, and the filter then forgives it if a later
 * owner has named all that the store owes. The filter reads the debt, the heir and the heir's
 * caller without the session's lock, so anything can happen between those steps.
 *
 * Input that the store has and has not handled must never be without its debt. */
#define OWNERS 3
#define NOBODY 0

bool stored;             /* The store has input that is yet to be handled. */
bool owed;               /* Wait::owed_since, */
byte debtor;             /* and Wait::debtor. */
byte active_owner;       /* hf_callers, */
bool has_named;          /* and that owner's Caller::has_named_debts. */
byte heir;               /* hf_heirs. Nothing clears it, and it may be lost. */

inline declare(owes) { owed = owes; debtor = me }

proctype owner(byte me) {
  {
    /* A library also names what it owes when the filter has missed a word, even before it has
     * loaded its store. */
    if
    :: has_named = true
    :: skip
    fi;
#ifdef NO_RECOVERY_FIRST
    heir = me;
#endif
    if
    :: stored -> atomic { declare(true) }
    :: else
    fi;
    has_named = true;
    heir = me;
end:
    do
    :: !stored -> atomic { declare(true) }; stored = true
    :: stored -> stored = false; atomic { declare(false) }
    od
  } unless { active_owner != me }
}

active proctype daemon() {
  byte next = 1;
end:
  do
  :: atomic { next <= OWNERS -> active_owner = next; has_named = false; run owner(next); next++ }
  :: atomic { active_owner = NOBODY; has_named = false }
  :: heir = NOBODY
  od
}

#ifdef NO_LIVING_HEIR
#define is_ready(cookie) true
#else
#define is_ready(cookie) (active_owner == cookie && has_named)
#endif

active proctype filter() {
  byte seen, latest;
  bool replaced;
end:
  do
  ::
#ifndef NO_DEBT_FIRST
    seen = debtor;
#endif
    latest = heir;
    replaced = latest != NOBODY && is_ready(latest);
#ifdef NO_DEBT_FIRST
    seen = debtor;
#endif
    atomic {
#ifdef NO_COMPARE
      owed = owed && !(replaced && latest != seen);
#else
      owed = owed && !(replaced && latest != seen && debtor == seen);
#endif
      assert(owed || !stored);
      /* A debt that was paid, or never stored, holds nobody back once the heir has recovered. */
      assert(!(replaced && owed && debtor == seen && debtor < latest));
      seen = NOBODY; latest = NOBODY; replaced = false
    }
  od
}
