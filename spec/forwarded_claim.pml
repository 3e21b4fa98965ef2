/*
 * A member asks a peer to record its claim of a name in the catalog. The request can arrive at any
 * time, or never, so no change of the catalog invalidates it, as it would the member's own
 * compare-and-swap. Meanwhile the member claims the name by itself, with another kind, hands its
 * tables over, or is dropped and created again.
 * Properties: a member writes only under a stored claim; a late request neither changes a newer
 * claim, nor adds one that the member could not have made when it sent the request.
 */
#define MAX_CHANGE_COUNT 6
mtype = { NONE, SHARED, EXCLUSIVE };

/* pool/catalog. `bound_id` is the namespace that the member's name stands for, or 0. */
mtype stored_kind = NONE;
byte bound_id = 1, move_revision, change_count;

/* The member. */
byte namespace_id = 1;
bool is_dropped;
mtype own_kind = NONE;   /* Of the claim in its memory. */

/* The request in flight, and the version in its reply. */
mtype request_kind = NONE, reply_kind = NONE;
byte request_id, request_move_revision;

#ifdef MUTANT_REQUEST_WITHOUT_NAMESPACE
#define is_bound true
#else
#define is_bound (bound_id == request_id)
#endif
#ifdef MUTANT_REQUEST_AFTER_MOVE
#define knows_moves true
#else
#define knows_moves (move_revision == request_move_revision)
#endif
#ifdef MUTANT_REQUEST_REPLACES_CLAIM
#define is_new_writer true
#else
#define is_new_writer (stored_kind == NONE)
#endif

active proctype run_pool() {
  do
  :: atomic {
       change_count < MAX_CHANGE_COUNT -> change_count++;
       if
       :: !is_dropped && own_kind == NONE && request_kind == NONE ->
          request_kind = SHARED; request_id = namespace_id; request_move_revision = move_revision
       /* After a timeout, or for another statement. */
       :: !is_dropped -> stored_kind = EXCLUSIVE; own_kind = EXCLUSIVE; reply_kind = NONE
       :: move_revision++
       :: !is_dropped ->
          is_dropped = true; bound_id = 0; stored_kind = NONE; own_kind = NONE; reply_kind = NONE
       :: is_dropped -> is_dropped = false; namespace_id++; bound_id = namespace_id
       fi
     }
  /* The peer's compare-and-swap. Its reply has the resulting version, with or without the claim. */
  :: atomic {
       request_kind != NONE ->
       if
       :: is_bound && knows_moves && is_new_writer ->
          assert(!is_dropped && request_id == namespace_id);
          assert(request_move_revision == move_revision);
#ifdef WITNESS_FORWARDED_CLAIM
          assert(false);
#endif
          stored_kind = request_kind
       :: true
       fi;
#ifdef MUTANT_REPLY_MEANS_SUCCESS
       reply_kind = request_kind;
#else
       reply_kind = stored_kind;
#endif
       if :: is_dropped || request_id != namespace_id -> reply_kind = NONE :: else fi;
       request_kind = NONE
     }
  :: atomic { reply_kind != NONE -> own_kind = reply_kind; reply_kind = NONE }
  :: assert(own_kind == NONE || own_kind == stored_kind)
  od
}
