/*
 * The catalog entry of one exclusive table among three members: claims, their release, and moves.
 * Every step is optional and can be delayed without limit, so a member can die between any two, and
 * moves overlap. A write is checked against the member's log when it is sent, and lands later
 * unless a fence has voided it. Members learn of the entry at any time, also of an old version.
 * Properties: a write lands only on a member that has every acknowledged part, and the entry of a
 * table with a part is never removed.
 */
#ifndef MAX_EPOCH
#define MAX_EPOCH 5
#endif
#define MAX_PART_COUNT 2
#define NOBODY 3
#define BIT(member) (1 << (member))

/* pool/catalog. `old_writers` is nonzero while a move to `writer` is pending. */
byte epoch, writer = NOBODY, old_writers;
/* By epoch: the member that this version lets write, or NOBODY. */
byte active_writer[MAX_EPOCH + 1] = NOBODY;

/* Each member's log. */
byte known_epoch[3], released_epoch[3], parts[3];
/* Each member's process. */
bool is_write_in_flight[3];
byte uncommitted_parts[3];
byte copied_epoch[3];      /* The move for which it has the old writers' state. */
byte removable_epoch[3];   /* The claim that it has found unused after its release. */

byte acknowledged_parts, part_count, takeover_count;

#define may_write(member) \
  (active_writer[known_epoch[member]] == member && released_epoch[member] < known_epoch[member])
#ifdef MUTANT_COMPLETION_WITHOUT_RELEASE
#define has_released(member) true
#else
#define has_released(member) (!(old_writers & BIT(member)) || known_epoch[member] >= epoch)
#endif
#define get_old_parts(member) ((old_writers & BIT(member)) -> parts[member] : 0)

inline write_catalog(next_writer, next_old_writers) {
  old_writers = next_old_writers; writer = next_writer; epoch++;
  active_writer[epoch] = (old_writers == 0 -> writer : NOBODY)
}

inline run_step(member) {
  if
  :: writer == NOBODY && epoch < MAX_EPOCH -> write_catalog(member, 0)
  /* A member that has released its claim must claim again. */
  :: writer == member && old_writers == 0 && released_epoch[member] == epoch && epoch < MAX_EPOCH ->
     write_catalog(member, 0)
#ifdef MUTANT_CLAIM_WITHOUT_CONDITION
  :: writer != member && epoch < MAX_EPOCH -> write_catalog(member, 0)
#endif

  :: may_write(member) && !is_write_in_flight[member] && part_count < MAX_PART_COUNT ->
     is_write_in_flight[member] = true
  :: is_write_in_flight[member] && part_count < MAX_PART_COUNT ->
     assert((acknowledged_parts & ~parts[member]) == 0);
#ifdef WITNESS_WRITE_AFTER_TAKEOVER
     assert(takeover_count == 0 || acknowledged_parts == 0);
#endif
     is_write_in_flight[member] = false;
     parts[member] = parts[member] | BIT(part_count);
     acknowledged_parts = acknowledged_parts | BIT(part_count); part_count++
  :: may_write(member) && !is_write_in_flight[member] && parts[member] != 0 ->
     assert((acknowledged_parts & ~parts[member]) == 0);
     acknowledged_parts = 0; parts[member] = 0

  /* Step 1. The move takes a pending one over. */
  :: writer != NOBODY && writer != member && epoch < MAX_EPOCH ->
     if :: old_writers != 0 -> takeover_count = 1 :: else fi;
#ifdef MUTANT_TAKEOVER_FORGETS_OLD_WRITERS
     write_catalog(member, BIT(writer))
#else
     write_catalog(member, (old_writers | BIT(writer)) & ~BIT(member))
#endif
  /* Step 2. The holder appends after its write in flight, and a fence voids that. */
  :: known_epoch[member] < epoch ->
#ifndef MUTANT_RELEASE_WITHOUT_FENCE
     is_write_in_flight[member] = false;
#endif
     if :: known_epoch[member]++ :: known_epoch[member] = epoch fi
#ifdef MUTANT_OLD_ENTRY_REPLACES_NEWER
  :: known_epoch[member] > 1 -> known_epoch[member]--
#endif
  /* Step 3. */
  :: writer == member && old_writers != 0 && known_epoch[member] == epoch &&
     has_released(0) && has_released(1) && has_released(2) ->
     uncommitted_parts[member] = get_old_parts(0) | get_old_parts(1) | get_old_parts(2);
     copied_epoch[member] = epoch
  :: uncommitted_parts[member] != 0 ->
     if
     :: parts[member] = parts[member] | uncommitted_parts[member]
     :: copied_epoch[member] = 0   /* A crash. */
     fi;
     uncommitted_parts[member] = 0
  /* Step 4. */
#if defined(MUTANT_COMPLETION_WITHOUT_CONDITION)
  :: copied_epoch[member] != 0 && uncommitted_parts[member] == 0 && epoch < MAX_EPOCH ->
#elif defined(MUTANT_COMPLETION_BEFORE_COMMIT)
  :: copied_epoch[member] != 0 && copied_epoch[member] == epoch && epoch < MAX_EPOCH ->
#else
  :: copied_epoch[member] != 0 && copied_epoch[member] == epoch &&
     uncommitted_parts[member] == 0 && epoch < MAX_EPOCH ->
#endif
     copied_epoch[member] = 0; write_catalog(member, 0)

  /* The release of an unused claim, by the holder or by a fence, and then its removal. */
  :: writer == member && old_writers == 0 && parts[member] == 0 ->
#ifndef MUTANT_REMOVAL_WITHOUT_RELEASE
     is_write_in_flight[member] = false; released_epoch[member] = epoch;
#endif
     removable_epoch[member] = epoch
#ifdef MUTANT_REMOVAL_WITHOUT_CONDITION
  :: removable_epoch[member] != 0 && epoch < MAX_EPOCH ->
#else
  :: removable_epoch[member] != 0 && removable_epoch[member] == epoch && epoch < MAX_EPOCH ->
#endif
     assert(acknowledged_parts == 0);
#ifdef WITNESS_REMOVAL_AFTER_DROP
     assert(part_count == 0);
#endif
     removable_epoch[member] = 0; write_catalog(NOBODY, 0)
  fi
}

active proctype run_pool() {
  do
  :: atomic { run_step(0) }
  :: atomic { run_step(1) }
  :: atomic { run_step(2) }
  od
}
