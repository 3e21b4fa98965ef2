/*
 * Garbage collection by generations, with pins and touches.
 *
 * Keys are independent of each other, so the model follows one key, uploaded in generation 0.
 * A member pins the key for a write in progress, or for a relink that it shows before the commit.
 * The head write that adopts the next generation is built in one step and applied in a later one,
 * because a pin can be added in between. Any other head write is a compare-and-swap that either
 * fails or equals an atomic step. Everything else is delayed without bound: uploads, the use of
 * evidence, the collector's read of each head, and deletes. The collector holds no lease.
 * The touches of an adoption are unconfirmed until the next head write, and the collector does not
 * read them until then, so such a head does not pass the barrier.
 * Evidence is a fact about the past, from a proof, the pool index or a member's own refs. The
 * newest evidence permits the most and causes the fewest touches, so the model uses only that.
 *
 * Property: the key exists while a ref names it, or a pin holds it after its upload.
 * Each mutant removes one rule and must violate it. Each witness must be reachable.
 */
#ifndef MAX_GENERATION
#define MAX_GENERATION 7
#endif
#define MEMBER_COUNT 2
#define WINDOW 2
#define NONE -9
#define KEY_GENERATION 0

#ifdef MUTANT_STALE_EVIDENCE
#define PIN_WINDOW (WINDOW + 1)
#else
#define PIN_WINDOW WINDOW
#endif

/* A pin is checked against the generation of the head write in flight. */
#ifdef MUTANT_PIN_IGNORES_WRITE_IN_FLIGHT
#define PIN_GENERATION head[id].generation
#else
#define PIN_GENERATION (head[id].generation + is_adopting)
#endif

/* The barrier: a generation advance and a round both wait for every registered head. */
#ifdef MUTANT_NO_BARRIER
#define HAS_REACHED(m, is_registered, target) true
#elif defined(MUTANT_BARRIER_IGNORES_UNCONFIRMED_BATCH)
#define HAS_REACHED(m, is_registered, target) (!is_registered || head[m].generation >= target)
#else
#define HAS_REACHED(m, is_registered, target) (!is_registered || head[m].generation - head[m].has_unconfirmed_touch >= target)
#endif

/* `last_named` is the newest generation of a ref or a touch that the head still retains. */
typedef Head { short generation; bool has_ref; short last_named = NONE; bool has_unconfirmed_touch }

Head head[MEMBER_COUNT];
bool registered[MEMBER_COUNT];
short pin_evidence[MEMBER_COUNT] = NONE;
bool is_pin_stored[MEMBER_COUNT];   /* the member has reason to believe that the pinned key exists */
short pool_generation;
short evidence = NONE;              /* the newest generation in which any ref named the key */
bool exists, is_upload_sent, is_delete_sent;

inline add_evidence(value) { evidence = (value > evidence -> value : evidence) }
inline release_pin() { pin_evidence[id] = NONE; is_pin_stored[id] = false }

/* Live refs are named in the head's generation, and the log is trimmed to the window. */
inline advance_head(target) {
  head[id].generation = target;
  if
  :: head[id].has_ref ->
       head[id].last_named = head[id].generation; add_evidence(head[id].generation)
#ifdef MUTANT_SHORT_RETENTION
  :: !head[id].has_ref && head[id].last_named <= head[id].generation - WINDOW ->
       head[id].last_named = NONE
#else
  :: !head[id].has_ref && head[id].last_named < head[id].generation - WINDOW ->
       head[id].last_named = NONE
#endif
  :: else
  fi
}

proctype member(byte id) {
  bool is_adopting, has_touch;
  atomic {
    registered[id] = true;
#ifndef MUTANT_JOIN_AT_OLD_GENERATION
    head[id].generation = pool_generation
#endif
  }
  do
  :: d_step { id == 0 && PIN_GENERATION == KEY_GENERATION && pin_evidence[id] == NONE ->  /* upload */
       pin_evidence[id] = KEY_GENERATION; is_upload_sent = true }
  :: d_step { pin_evidence[id] != NONE && exists -> is_pin_stored[id] = true }  /* its reply */
#ifdef MUTANT_EXISTENCE_IS_EVIDENCE
  :: d_step { exists -> add_evidence(head[id].generation) }
#endif
  :: d_step { pin_evidence[id] == NONE && evidence >= PIN_GENERATION - PIN_WINDOW ->  /* pin */
       pin_evidence[id] = evidence; is_pin_stored[id] = true }
  :: d_step { pin_evidence[id] != NONE -> release_pin() }                      /* abandon */
  :: d_step { is_pin_stored[id] && !is_adopting ->                             /* commit */
#ifdef WITNESS_COMMIT_AFTER_TOUCH
       assert(head[id].generation <= KEY_GENERATION + WINDOW || evidence != NONE);
#endif
       head[id].has_ref = true; head[id].last_named = head[id].generation;
       add_evidence(head[id].generation); release_pin() }
  :: d_step { head[id].has_ref && !is_adopting ->                              /* drop */
#ifdef MUTANT_MARK_LIVE_REFS_ONLY
       head[id].last_named = NONE;
#endif
       head[id].has_ref = false }
  :: d_step { head[id].has_unconfirmed_touch ->                                /* the next head write */
       head[id].has_unconfirmed_touch = false;
       head[id].last_named = (head[id].last_named < head[id].generation - 1 -> head[id].generation - 1 : head[id].last_named) }
  :: d_step { head[id].generation < pool_generation && !is_adopting && !head[id].has_unconfirmed_touch ->         /* send adoption */
       is_adopting = true;
#ifndef MUTANT_NO_TOUCH
       has_touch = (pin_evidence[id] != NONE && pin_evidence[id] < PIN_GENERATION - WINDOW);
       pin_evidence[id] = (has_touch -> head[id].generation : pin_evidence[id])
#endif
     }
  :: d_step { is_adopting ->                                                   /* apply adoption */
       head[id].has_unconfirmed_touch = has_touch;
#ifdef MUTANT_TOUCH_IS_EVIDENCE
       add_evidence(head[id].last_named);
#endif
       advance_head(head[id].generation + 1);
       is_adopting = false; has_touch = false }
  :: d_step { head[id].generation < pool_generation ->        /* lapse, then fence or remount */
#ifndef MUTANT_PIN_OUTLIVES_LEASE
       release_pin();
#endif
       advance_head(pool_generation); head[id].has_unconfirmed_touch = false;
       is_adopting = false; has_touch = false }
  od
}

proctype collector() {
  short round, last_seen;
  byte index;
  bool members[MEMBER_COUNT];
  do
  :: d_step { round = pool_generation; last_seen = KEY_GENERATION;
              members[0] = registered[0]; members[1] = registered[1] }
     do
     :: d_step { index < MEMBER_COUNT && HAS_REACHED(index, members[index], round) ->
          if
          :: members[index] && head[index].last_named > last_seen ->
               last_seen = head[index].last_named
          :: else
          fi;
          index++ }
     :: index == MEMBER_COUNT -> break
     od;
     atomic {
       if
#ifdef MUTANT_DELETE_WITHOUT_PUBLISH
       :: true ->
#else
       :: pool_generation == round ->              /* compare-and-swap on the pool state */
#endif
          is_delete_sent = is_delete_sent || last_seen < round - WINDOW
       :: else
       fi;
       round = 0; last_seen = 0; index = 0; members[0] = false; members[1] = false }
  od
}

/* Advances the pool generation, and applies delayed or repeated requests at any later time. */
proctype storage() {
  do
  :: d_step { pool_generation < MAX_GENERATION && HAS_REACHED(0, registered[0], pool_generation) &&
              HAS_REACHED(1, registered[1], pool_generation) -> pool_generation++ }
  :: d_step { is_delete_sent -> exists = false }
  :: d_step { is_upload_sent -> exists = true }
  od
}

#define IS_REQUIRED(m) (head[m].has_ref || is_pin_stored[m])

active proctype monitor() {
#ifdef WITNESS_RECLAIM
  /* A key that a ref once named does get deleted. */
  head[0].has_ref;
  atomic { !exists -> assert(false) }
#else
  atomic { (IS_REQUIRED(0) || IS_REQUIRED(1)) && !exists -> assert(false) }
#endif
}

init { atomic { run member(0); run member(1); run collector(); run storage() } }
