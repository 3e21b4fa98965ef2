/*
 * Relocation of one ref to repacked manifests.
 *
 * Member 0 creates the ref, and later copies its part and relocates it. Any member may drop it. The
 * members follow each other as in replication.pml. A manifest is a number from 1, in the order of
 * ManifestId, and 0 is the absence of the ref. `count` is the collector's number of refs to each
 * manifest, which it derives from the logs alone.
 *
 * Properties: a dropped ref never returns; a ref never moves to an older manifest, whose blobs may
 * be gone; the collector's counts are exact; once every cursor is at its log's end, every member
 * that has the ref has the origin's newest manifest.
 * Each mutant removes one rule and must violate a property. Each witness must be reachable.
 */
#define MEMBER_COUNT 3
#define MAX_MANIFEST 3
#define BIT(index) (1 << (index))

typedef Member {
  byte manifest, sources;
  bit has_seen;
  /* Each source's log after this member's cursor: the manifest before and after a transaction. */
  chan backlog[MEMBER_COUNT] = [MAX_MANIFEST + 1] of { byte, byte }
}

Member member[MEMBER_COUNT];
short count[MAX_MANIFEST + 1];
byte newest_manifest, copied_manifest;
hidden byte before, after, reader, counted;

#define SELF member[id]
#define SOURCE member[source]
#define BACKLOG SELF.backlog[source]
#define IS_BEHIND(m, s) (len(member[m].backlog[s]) > 0)
#define IS_CAUGHT_UP(m) (!IS_BEHIND(m, 0) && !IS_BEHIND(m, 1) && !IS_BEHIND(m, 2))
#define HAS(m, value) (member[m].manifest == value)
#define IS_SETTLED(m) (HAS(m, 0) || HAS(m, newest_manifest))

/* Logs that the ref changes from `before` to `after`. */
inline commit_transaction() {
  assert(SELF.manifest != 0 || !SELF.has_seen);
  assert(after == 0 || after > SELF.manifest);
  for (reader : 0 .. MEMBER_COUNT - 1) {
    if
    :: member[reader].sources & BIT(id) -> member[reader].backlog[id] ! before, after
    :: else
    fi
  }
  count[before]--; count[after]++; count[0] = 0;
  SELF.manifest = after; SELF.has_seen = true;
  for (counted : 1 .. MAX_MANIFEST) {
    assert(count[counted] == HAS(0, counted) + HAS(1, counted) + HAS(2, counted))
  }
  skip
}

/* Applies a source's change to `after`, which is 0 for a drop. */
inline resolve_change() {
#ifdef WITNESS_DROP_OF_OTHER_MANIFEST
  assert(after != 0 || SELF.manifest == 0 || before == SELF.manifest);
#endif
#ifndef MUTANT_DROP_REPEATS_SOURCE_MANIFEST
  before = SELF.manifest;
#else
  before = (after == 0 -> before : SELF.manifest);
#endif
  if
  :: SELF.manifest != 0 && after == 0 -> commit_transaction()
#ifdef MUTANT_NO_MANIFEST_ORDER
  :: SELF.manifest != 0 && after != 0 && after != SELF.manifest -> commit_transaction()
#else
  :: SELF.manifest != 0 && after > SELF.manifest -> commit_transaction()
#endif
#ifdef MUTANT_RELOCATION_IS_PUT
  :: SELF.manifest == 0 && after > 1 -> commit_transaction()
#endif
  :: !SELF.has_seen && after != 0 -> commit_transaction()
  :: else -> SELF.has_seen = true
  fi
}

proctype origin() {
  byte id = 0;
  d_step { before = 0; after = 1; newest_manifest = 1; commit_transaction() }
  do
  :: d_step { SELF.manifest != 0 && SELF.manifest < MAX_MANIFEST ->
       copied_manifest = SELF.manifest }
     d_step {
#ifdef WITNESS_DROP_DURING_COPY
       assert(SELF.manifest != 0);
#endif
       if
#ifndef MUTANT_UNCONDITIONAL_SWAP
       :: SELF.manifest != copied_manifest
#else
       :: false
#endif
       :: else ->
            before = copied_manifest; after = copied_manifest + 1; newest_manifest = after;
            commit_transaction()
       fi }
  od
}

proctype client(byte id) {
  d_step { SELF.manifest != 0 -> before = SELF.manifest; after = 0; commit_transaction() }
}

proctype follower(byte id; byte source) {
  do
  :: d_step { IS_BEHIND(id, source) -> BACKLOG ? before, after; resolve_change() }
  :: d_step { IS_BEHIND(id, source) ->                          /* compare with the whole state */
       do :: BACKLOG ? _, _ :: empty(BACKLOG) -> break od;
       before = SELF.manifest; after = SOURCE.manifest;
#ifdef MUTANT_RESYNCHRONIZATION_KEEPS_MANIFEST
       after = (after != 0 && before != 0 -> before : after);
#endif
       resolve_change() }
  od
}

proctype monitor() {
  d_step { IS_CAUGHT_UP(0) && IS_CAUGHT_UP(1) && IS_CAUGHT_UP(2) ->
    assert(IS_SETTLED(1) && IS_SETTLED(2)) }
}

inline set_topology(sources_0, sources_1, sources_2) {
  member[0].sources = sources_0; member[1].sources = sources_1; member[2].sources = sources_2
}

init {
  atomic {
    if
    :: set_topology(0, 1, 2)   /* chain */
    :: set_topology(0, 1, 3)   /* diamond */
    :: set_topology(4, 1, 2)   /* ring */
    :: set_topology(2, 1, 3)   /* a mutual pair, and a reader of both */
    :: set_topology(2, 5, 2)   /* a mutual chain */
    fi;
    run origin(); run monitor(); run client(0); run client(1); run client(2);
    run follower(0, 1); run follower(0, 2); run follower(1, 0);
    run follower(1, 2); run follower(2, 0); run follower(2, 1)
  }
}
