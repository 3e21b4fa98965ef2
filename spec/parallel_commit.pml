/*
 * A commit whose head write runs beside the PUT of a blob that it names.
 *
 * Head versions: INITIAL, BATCH (unconfirmed, with one required blob), COMMITTED (confirmed or kept),
 * VOID (retracted by its holder, or judged). Every PUT is applied at any later time or never.
 * A judge is a takeover or a fence; a reader is a follower or a relink. Each of their requests is a
 * step of its own. Not modeled: a head write that lands late, which verdict.pml covers.
 *
 * Properties: a batch that is committed, acknowledged or shown has its blob; an acknowledged or shown
 * batch is never void; a batch that the holder has reported as without effect is never committed.
 * Each mutant removes one rule and must violate a property. Each witness must be reachable.
 */
mtype = { INITIAL, BATCH, COMMITTED, VOID, PENDING, CONFIRMED, ABANDONED };
mtype head = INITIAL, holder_status = PENDING;
bool blob_exists, is_serving = true, is_running = true;
bool is_commit_sent, is_void_sent;   /* conditional writes that replace BATCH */
bool is_shown, is_refused;

active proctype run_store() {
  do
  :: blob_exists = true
  :: d_step { head == INITIAL -> head = BATCH }
  :: d_step { head == BATCH && is_commit_sent -> head = COMMITTED }
  :: d_step { head == BATCH && is_void_sent -> head = VOID }
  od
}

#ifdef MUTANT_CONFIRM_WITHOUT_BLOB
#define CAN_CONFIRM true
#else
#define CAN_CONFIRM blob_exists
#endif

#ifdef MUTANT_REFUSE_BEFORE_RETRACTION_LANDS
#define CAN_REFUSE true
#else
#define CAN_REFUSE (head == VOID)
#endif

active proctype run_holder() {
  do
  :: d_step { is_serving && holder_status == PENDING && head != INITIAL && CAN_CONFIRM ->
       holder_status = CONFIRMED }
  :: d_step { is_serving && holder_status == CONFIRMED -> is_commit_sent = true }
  :: d_step { is_serving && holder_status == PENDING && head != INITIAL ->        /* retract */
       holder_status = ABANDONED; is_void_sent = true }
  :: d_step { is_serving && holder_status == ABANDONED && CAN_REFUSE -> is_refused = true }
  :: d_step { is_serving = false; holder_status = (holder_status == PENDING -> ABANDONED : holder_status) }
  :: d_step { is_serving = false; is_running = false }
  od
}

active proctype run_judge() {
  bool has_holder_stopped;
  do
  :: d_step { head == BATCH -> has_holder_stopped = !is_serving };
     if
     :: d_step { is_running && holder_status == CONFIRMED -> is_commit_sent = true }
     :: d_step { is_running && holder_status == ABANDONED -> is_void_sent = true }
     /* The holder does not answer. A reader's confirmation is the first of these. */
     :: d_step { blob_exists -> is_commit_sent = true }
#ifdef MUTANT_KEEP_WITHOUT_BLOB
     :: d_step { has_holder_stopped -> is_commit_sent = true }
#endif
#ifdef MUTANT_VOID_WHILE_HOLDER_SERVES
     :: d_step { !blob_exists -> is_void_sent = true }
#endif
     :: d_step { !blob_exists && has_holder_stopped -> is_void_sent = true }
     :: skip
     fi
  od
}

active proctype run_reader() {
  do
  :: d_step { head == COMMITTED -> is_shown = true }
  :: head == BATCH;
#ifdef MUTANT_REPLACED_WRITE_COUNTS_AS_CONFIRMED
     is_shown = is_shown || (is_running && (holder_status == CONFIRMED || head != BATCH))
#else
     is_shown = is_shown || (is_running && holder_status == CONFIRMED)
#endif
  od
}

#define IS_VISIBLE (is_shown || holder_status == CONFIRMED)

active proctype check_properties() {
  if
#ifdef WITNESS_BATCH_OF_DEAD_HOLDER_IS_KEPT
  :: atomic { head == COMMITTED && holder_status == PENDING && !is_running -> assert(false) }
#else
  :: atomic { (IS_VISIBLE || head == COMMITTED) && !blob_exists -> printf("dangling ref\n"); assert(false) }
  :: atomic { IS_VISIBLE && head == VOID -> printf("visible batch voided\n"); assert(false) }
  :: atomic { is_refused && head == COMMITTED -> printf("refused batch committed\n"); assert(false) }
#endif
  fi
}
