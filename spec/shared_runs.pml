/*
 * One old node pack that several namespaces name.
 *
 * Member 0 uses the pack at first. Any member may read another's head, and later name the pack in a
 * checkpoint or an attached directory of its own. Any member may stop using it. The collector reads
 * the heads one at a time, each at any moment after it has reached the round's generation, and
 * deletes the pack if none of them names it. A round may be abandoned for the next one.
 *
 * Property: no head uses a deleted pack.
 * Each mutant removes one rule and must violate the property. Each witness must be reachable.
 */
#define MEMBER_COUNT 3
#ifndef MAX_GENERATION
#define MAX_GENERATION 4
#endif

typedef Head {
  byte generation = 1;
  bit uses_pack;
  /* The generation in which it stopped using the pack. */
  byte release_generation
}

Head head[MEMBER_COUNT];
byte pool_generation = 1;
bit is_deleted;

#define SELF head[id]
#ifdef MUTANT_RELEASE_AT_ONCE
#define NAMES_PACK(m) (head[m].uses_pack)
#else
#define NAMES_PACK(m) (head[m].uses_pack || head[m].release_generation >= head[m].generation)
#endif
#ifdef MUTANT_BORROW_FROM_EARLIER_GENERATION
#define CAN_BORROW(m) (head[m].uses_pack)
#else
#define CAN_BORROW(m) (head[m].uses_pack && head[m].generation >= SELF.generation)
#endif
#ifdef MUTANT_INSTALL_IN_LATER_GENERATION
#define CAN_INSTALL (max_generation > 0)
#else
#define CAN_INSTALL (previous_generation <= max_generation)
#endif

proctype member(byte id) {
  /* Of the prepared checkpoint that borrows the pack. Zero if there is none. */
  byte max_generation, previous_generation;
  do
  :: atomic {
       !SELF.uses_pack && (CAN_BORROW(0) || CAN_BORROW(1) || CAN_BORROW(2)) ->
       max_generation = SELF.generation
     }
  :: atomic { /* A head write. */
       previous_generation = SELF.generation;
       if
       :: SELF.generation < pool_generation -> SELF.generation++
       :: skip
       fi;
       if
       :: CAN_INSTALL -> SELF.uses_pack = true; max_generation = 0; assert(!is_deleted)
       :: SELF.uses_pack -> SELF.uses_pack = false; SELF.release_generation = previous_generation
       :: skip
       fi;
       previous_generation = 0
     }
  od
}

proctype collector() {
  byte unread_heads, index;
  bit is_named;
  do
  :: atomic {
       pool_generation < MAX_GENERATION ->
       pool_generation++; unread_heads = (1 << MEMBER_COUNT) - 1; is_named = false
     }
  :: atomic {
       unread_heads != 0 ->
       select(index : 0 .. MEMBER_COUNT - 1);
       if
       :: (unread_heads & (1 << index)) && head[index].generation >= pool_generation ->
          is_named = is_named || NAMES_PACK(index);
          unread_heads = unread_heads & ~(1 << index)
       :: else
       fi;
       index = 0
     }
  :: atomic {
       pool_generation > 1 && unread_heads == 0 ->
       is_deleted = is_deleted || !is_named;
       assert(!is_deleted || !(head[0].uses_pack || head[1].uses_pack || head[2].uses_pack));
#ifdef WITNESS_PACK_IS_DELETED
       assert(!is_deleted);
#endif
#ifdef WITNESS_PACK_OUTLIVES_ITS_ORIGIN
       assert(!(pool_generation == MAX_GENERATION && !NAMES_PACK(0) && head[2].uses_pack));
#endif
     }
  od
}

init {
  atomic {
    head[0].uses_pack = true;
    run member(0); run member(1); run member(2); run collector()
  }
}
