/*
 * Carried blobs, and a follower that shows a relink before committing it.
 *
 * The source commits PART_COUNT parts in order, and part i has blob i. Sets of parts are bit sets.
 * The follower runs as two processes, an active one and a standby, which crash at any time. A proof
 * is a copy of the source's head, and is used arbitrarily later. generations.pml covers the
 * collector, so no blob is deleted here.
 *
 * Properties: a namespace's committed refs are readable from its own head and the bucket; a shown
 * part is readable; a live follower shows every part that any of its processes has shown.
 * Each mutant removes one rule and must violate a property. Each witness must be reachable.
 */
#define PART_COUNT 3
#define ALL_PARTS ((1 << PART_COUNT) - 1)
#define NO_HOLDER 2

byte stored;                       /* blobs in the bucket */
byte source_refs, source_carried;  /* the source's head */
byte follower_refs;                /* the follower's head */
byte holder = NO_HOLDER;
bool is_live[2];
byte shown[2], received[2];        /* a process's memory: refs, and carried bytes */
byte ever_shown;                   /* history variable */

proctype source() {
  byte next_part = 1;
  do
  :: d_step { next_part <= ALL_PARTS ->                   /* commit beside the blob's PUT */
       source_refs = source_refs | next_part;
#ifndef MUTANT_COMMIT_WITHOUT_CARRY
       source_carried = source_carried | (next_part & ~stored);
#endif
       next_part = next_part << 1 }
  :: d_step { next_part <= ALL_PARTS -> stored = stored | next_part }   /* the PUT lands first */
  :: d_step { stored = stored | (source_carried & -source_carried) }    /* or later */
  :: d_step { source_carried = source_carried & ~stored }  /* the next head write after its reply */
  :: atomic {                                              /* fence: upload, then replace the head */
#ifndef MUTANT_FENCE_DISCARDS_CARRIED_BLOBS
       stored = stored | source_carried;
#endif
       source_carried = 0 }
  od
}

proctype follower(byte id) {
  byte proof_refs, proof_carried;
  bool is_proof_after_mount;
  do
  :: d_step { proof_refs = source_refs; proof_carried = source_carried;     /* fetch a proof */
              is_proof_after_mount = (holder == id) }
  :: d_step { holder == NO_HOLDER -> holder = id; shown[id] = follower_refs }         /* mount */
  :: d_step { holder == id ->                                               /* apply the proof */
       shown[id] = shown[id] | proof_refs;
#ifndef MUTANT_PROOF_WITHOUT_CARRIED_BYTES
       received[id] = received[id] | proof_carried;
#endif
#ifdef MUTANT_CATCH_UP_BEFORE_MOUNT
       is_live[id] = true;
#else
       is_live[id] = is_live[id] || is_proof_after_mount;
#endif
       ever_shown = ever_shown | (is_live[id] -> shown[id] : 0) }
#ifdef MUTANT_LIVE_WITHOUT_CATCH_UP
  :: d_step { holder == id -> is_live[id] = true }
#endif
  :: d_step { stored = stored | (received[id] & -received[id]); received[id] = received[id] & ~stored }
#ifdef MUTANT_COMMIT_BEFORE_UPLOAD
  :: d_step { holder == id -> follower_refs = shown[id] }
#else
  :: d_step { holder == id && received[id] == 0 -> follower_refs = shown[id] }        /* commit */
#endif
  :: d_step { holder == id ->                                               /* crash or lapse */
#ifdef WITNESS_CRASH_BEFORE_COMMIT
       assert(!is_live[id] || shown[id] == follower_refs);
#endif
       holder = NO_HOLDER; is_live[id] = false; shown[id] = 0; received[id] = 0;
       is_proof_after_mount = false }
  od
}

#define IS_UNREADABLE(id) (is_live[id] && (shown[id] & ~stored & ~received[id]) != 0)
#define HAS_LOST_PART(id) (is_live[id] && (ever_shown & ~shown[id]) != 0)

active proctype monitor() {
  if
#ifdef WITNESS_SHOWN_BEFORE_UPLOAD
  :: atomic { is_live[0] && (shown[0] & ~stored) != 0 -> assert(false) }
#endif
  :: atomic { (source_refs & ~stored & ~source_carried) != 0 -> printf("lost blob\n"); assert(false) }
  :: atomic { (follower_refs & ~stored) != 0 -> printf("dangling relink\n"); assert(false) }
  :: atomic { IS_UNREADABLE(0) || IS_UNREADABLE(1) -> printf("unreadable part\n"); assert(false) }
  :: atomic { HAS_LOST_PART(0) || HAS_LOST_PART(1) -> printf("lost part\n"); assert(false) }
  fi
}

init { atomic { run source(); run follower(0); run follower(1) } }
