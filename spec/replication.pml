/*
 * Replication of one table as an observed-remove set.
 *
 * Three members insert, merge and drop refs, and follow each other as a chain, a diamond, a ring or
 * mutually. A ref is identified by its version, and a set of versions is a bit set. `seen` is the
 * set that the table's version vector covers. A follower applies a source's next transaction, or
 * compares with its whole state, at any time. Every step is a committed transaction: relink.pml
 * covers the delay between showing and committing.
 *
 * Properties: a ref never returns; a ref leaves only after some member has dropped it; a merge is
 * atomic on every member; once every cursor is at its log's end, a member has exactly the refs that
 * the members upstream of it have created and not dropped.
 * Each mutant removes one rule and must violate a property. Each witness must be reachable.
 */
#define MEMBER_COUNT 3
#ifndef VERSION_COUNT
#define VERSION_COUNT 2
#endif
#define MAX_LOG_SIZE (2 * VERSION_COUNT)
#define BIT(index) (1 << (index))

typedef Member {
  byte refs, seen;
  /* Each source's log after this member's cursor: drops, puts, is_resynchronization. */
  chan backlog[MEMBER_COUNT] = [MAX_LOG_SIZE] of { byte, byte, bit };
  byte sources, upstream;          /* sets of members; `upstream` is transitive and reflexive */
  byte created, dropped, removed   /* history variables: by its clients, and by any transaction */
}

Member member[MEMBER_COUNT];
byte version_count;
byte replaced[VERSION_COUNT];      /* what the merge that created a version has dropped */
byte implied[VERSION_COUNT];       /* the versions of its origin up to a version */
hidden byte new_drops, new_puts, new_seen, version, reader;

#define SELF member[id]
#define SOURCE member[source]
#define BACKLOG SELF.backlog[source]
#define IS_BEHIND(m, s) (len(member[m].backlog[s]) > 0)
#define IS_CAUGHT_UP(m) (!IS_BEHIND(m, 0) && !IS_BEHIND(m, 1) && !IS_BEHIND(m, 2))
#define UNION(m, field) (((member[m].upstream & 1) -> member[0].field : 0) | \
  ((member[m].upstream & 2) -> member[1].field : 0) | ((member[m].upstream & 4) -> member[2].field : 0))
#define EXPECTED_REFS(m) (UNION(m, created) & ~UNION(m, dropped))

/* Applies new_drops, new_puts and new_seen. A transaction without effect is not logged. */
inline commit_transaction(has_compared_state) {
  for (version : 0 .. VERSION_COUNT - 1) {
    new_seen = new_seen | ((new_puts & BIT(version)) -> implied[version] : 0)
  }
  if
  :: (new_drops | new_puts | (new_seen & ~SELF.seen)) != 0 ->
       assert((new_puts & SELF.removed) == 0);
       assert((new_drops & ~UNION(id, dropped)) == 0);
       for (reader : 0 .. MEMBER_COUNT - 1) {
         if
         :: member[reader].sources & BIT(id) ->
              assert(len(member[reader].backlog[id]) < MAX_LOG_SIZE);
              member[reader].backlog[id] ! new_drops, new_puts, has_compared_state
         :: else
         fi
       }
       SELF.refs = (SELF.refs & ~new_drops) | new_puts;
       SELF.removed = SELF.removed | new_drops;
       SELF.seen = SELF.seen | new_seen;
#ifdef MUTANT_EMPTY_TABLE_FORGETS_VERSIONS
       SELF.seen = (SELF.refs == 0 -> 0 : SELF.seen);
#endif
       for (version : 0 .. VERSION_COUNT - 1) {
         assert(!(SELF.refs & BIT(version)) || (SELF.refs & replaced[version]) == 0)
       }
  :: else
  fi;
  assert(!IS_CAUGHT_UP(0) || !IS_CAUGHT_UP(1) || !IS_CAUGHT_UP(2) ||
         (member[0].refs == EXPECTED_REFS(0) && member[1].refs == EXPECTED_REFS(1) &&
          member[2].refs == EXPECTED_REFS(2)))
}

inline create_version(merged_refs) {
  new_drops = merged_refs; new_puts = BIT(version_count); new_seen = 0;
  SELF.created = SELF.created | new_puts; SELF.dropped = SELF.dropped | new_drops;
  implied[version_count] = SELF.created; replaced[version_count] = new_drops;
  version_count++;
  commit_transaction(false)
}

inline drop_refs(dropped_refs) {
  new_drops = dropped_refs; new_puts = 0; new_seen = 0;
  SELF.dropped = SELF.dropped | new_drops;
  commit_transaction(false)
}

/* A resynchronization does not list the drops of versions that it skips, so it is contagious. */
#ifdef MUTANT_REPLAY_RESYNCHRONIZATION
#define CAN_REPLAY true
#else
#define CAN_REPLAY (BACKLOG ? [_, _, 0])
#endif

proctype client(byte id) {
  do
  :: d_step { version_count < VERSION_COUNT -> create_version(0) }
  :: d_step { version_count < VERSION_COUNT && SELF.refs != 0 -> create_version(SELF.refs) }
  :: d_step { SELF.refs != 0 -> drop_refs(SELF.refs & -SELF.refs) }
  :: d_step { SELF.refs != 0 -> drop_refs(SELF.refs) }
  od
}

proctype follower(byte id; byte source) {
  do
  :: d_step { IS_BEHIND(id, source) && CAN_REPLAY ->
       BACKLOG ? new_drops, new_puts, _;
       new_drops = new_drops & SELF.refs;
#ifdef MUTANT_DROP_ONLY_FROM_ORIGIN
       new_drops = new_drops & SOURCE.created;
#endif
#ifdef WITNESS_ECHO_OF_DROPPED_REF
       assert((new_puts & SELF.created & SELF.removed) == 0);
#endif
#ifdef MUTANT_NO_VERSION_VECTOR
       new_puts = new_puts & ~SELF.refs;
#else
       new_puts = new_puts & ~SELF.seen;
#endif
       new_seen = 0;
       commit_transaction(false) }
  :: d_step { IS_BEHIND(id, source) ->                          /* compare with the whole state */
#ifdef MUTANT_RESYNCHRONIZATION_DROPS_UNSEEN
       new_drops = SELF.refs & ~SOURCE.refs;
#else
       new_drops = SELF.refs & ~SOURCE.refs & SOURCE.seen;
#endif
       new_puts = SOURCE.refs & ~SELF.seen;
#ifdef MUTANT_RESYNCHRONIZATION_KEEPS_VECTOR
       new_seen = 0;
#else
       new_seen = SOURCE.seen;
#endif
#ifdef WITNESS_SKIPPED_VERSION
       assert((SOURCE.seen & ~SOURCE.refs & ~SELF.seen) == 0);
#endif
       do :: BACKLOG ? _, _, _ :: empty(BACKLOG) -> break od;
       commit_transaction(true) }
#ifdef MUTANT_EXPLICIT_RELINK_KEEPS_VERSION
  :: d_step { IS_BEHIND(id, source) && (SOURCE.refs & ~SELF.seen & BIT(VERSION_COUNT - 1)) ->
       new_drops = SELF.refs & replaced[VERSION_COUNT - 1]; new_puts = BIT(VERSION_COUNT - 1);
       new_seen = 0;
       commit_transaction(false) }
#endif
  od
}

inline set_topology(sources_0, sources_1, sources_2, upstream_0, upstream_1) {
  member[0].sources = sources_0; member[1].sources = sources_1; member[2].sources = sources_2;
  member[0].upstream = upstream_0; member[1].upstream = upstream_1; member[2].upstream = 7
}

init {
  atomic {
    if
    :: set_topology(0, 1, 2, 1, 3)   /* chain */
    :: set_topology(0, 1, 3, 1, 3)   /* diamond */
    :: set_topology(4, 1, 2, 7, 7)   /* ring */
    :: set_topology(2, 1, 3, 3, 3)   /* a mutual pair, and a reader of both */
    :: set_topology(2, 5, 2, 7, 7)   /* a mutual chain */
    fi;
    run client(0); run client(1); run client(2);
    run follower(0, 1); run follower(0, 2); run follower(1, 0);
    run follower(1, 2); run follower(2, 0); run follower(2, 1)
  }
}
