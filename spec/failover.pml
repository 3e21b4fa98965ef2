/*
 * Automatic failover between two members, each of which writes one table and would replace the other.
 *
 * Each has its own head. PUTs are delayed arbitrarily or lost, so the store can be out for any time,
 * and a lease can end at any time. A member that is `is_cut_off` answers no peer, but may still reach
 * the store. A failover decides on a head that it has read earlier. successor.pml covers the timing
 * of promises, so here a promise ends at once for both.
 * The new writer's next head write stands for its acceptance.
 * Properties:
 *   1. At most one member serves a table as its writer.
 *   2. A new writer has every acknowledged insert.
 *   3. A member loses its tables at most once for each time that it was cut off. So neither a fault
 *      of the store nor the return of the old writer moves a table.
 *
 * Each mutant removes one rule and must violate one of them. Each witness must be reachable.
 */
#ifndef MAX_WRITE_COUNT
#define MAX_WRITE_COUNT 4
#endif
#define MAX_FAULT_COUNT 2
#define OTHER (1 - id)

typedef Head { byte version, insert_count; bool has_lease, names_successor }
Head head[2];
Head own_put[2], fence_put[2];      /* by sender; `version` is the condition, or 0 if none is in flight */
Head seen_head[2];                  /* the other member's, as last read */
Head confirmed_head[2];             /* what the reply in flight confirms */
byte confirmed_tables[2];
byte write_count, fault_count, acknowledged_count, move_count;
byte etag[2];
byte tables[2];                     /* bit set of those that each head gives its member */
byte served_tables[2];              /* as that member last confirmed them */
bool has_lease[2], is_confirming[2], needs_promise[2], has_promise[2];
bool is_cut_off[2];
byte unused_fault_count[2];

#ifdef MUTANT_HOLDER_SERVES_WITHOUT_PROMISE
#define IS_LIVE(id) has_lease[id]
#else
#define IS_LIVE(id) (has_lease[id] && (!needs_promise[id] || has_promise[id]))
#endif
#define CAN_SEND (write_count < MAX_WRITE_COUNT && own_put[id].version == 0 && !is_confirming[id])

#if defined(MUTANT_FAILOVER_WITHOUT_NAMING)
#define HAS_HOLDER_STOPPED (!head[OTHER].has_lease || !has_promise[OTHER])
#elif defined(MUTANT_FAILOVER_DURING_PROMISE)
#define HAS_HOLDER_STOPPED (!head[OTHER].has_lease || head[OTHER].names_successor)
#else
#define HAS_HOLDER_STOPPED (!head[OTHER].has_lease || (head[OTHER].names_successor && !has_promise[OTHER]))
#endif
#ifdef MUTANT_FAILOVER_WITHOUT_SILENCE
#define HAS_FAILED true
#else
#define HAS_FAILED is_cut_off[OTHER]
#endif
#ifdef MUTANT_UNCONDITIONAL_FENCE
#define CAN_FENCE_LAND (fence_put[id].version != 0)
#else
#define CAN_FENCE_LAND (fence_put[id].version == head[OTHER].version)
#endif

inline copy_head(to, from) {
  to.version = from.version; to.insert_count = from.insert_count
}

inline clear_put(put) {
  put.version = 0; put.insert_count = 0; put.names_successor = false
}

proctype run_member(byte id) {
  do
  :: atomic { CAN_SEND && IS_LIVE(id) ->
       write_count++; own_put[id].version = etag[id]; own_put[id].insert_count = head[id].insert_count;
       own_put[id].names_successor = needs_promise[id];
       if
       :: served_tables[id] & 1 -> own_put[id].insert_count++              /* insert into table 0 */
       :: has_promise[id] -> own_put[id].names_successor = true; needs_promise[id] = true
       :: own_put[id].names_successor = false
       fi }
  :: d_step { CAN_SEND && !IS_LIVE(id) ->                                    /* remount */
       write_count++; has_lease[id] = false; copy_head(own_put[id], head[id]) }
  :: d_step { own_put[id].version != 0 ->                                    /* its PUT arrives */
       if
       :: own_put[id].version == head[id].version ->
            head[id].version++; head[id].has_lease = true; head[id].names_successor = own_put[id].names_successor;
            if :: own_put[id].insert_count > head[id].insert_count -> head[id].insert_count++ :: else fi;
            etag[id] = head[id].version; is_confirming[id] = true;
            confirmed_head[id].insert_count = head[id].insert_count;
            confirmed_head[id].names_successor = head[id].names_successor; confirmed_tables[id] = tables[id]
       :: else -> has_lease[id] = false
       fi;
       clear_put(own_put[id]) }
  :: d_step { is_confirming[id] ->                                           /* the reply arrives */
       if
       :: head[id].has_lease && (IS_LIVE(id) || !has_lease[id]) ->
            has_lease[id] = true; needs_promise[id] = confirmed_head[id].names_successor;
            served_tables[id] = confirmed_tables[id];
            if
            :: served_tables[id] & 1 && confirmed_head[id].insert_count > acknowledged_count ->
                 acknowledged_count = confirmed_head[id].insert_count
            :: else
            fi
       :: else -> has_lease[id] = false
       fi;
       is_confirming[id] = false; clear_put(confirmed_head[id]); confirmed_tables[id] = 0 }
  :: d_step { head[id].has_lease -> head[id].has_lease = false; has_lease[id] = false }
  :: d_step { IS_LIVE(OTHER) && !is_cut_off[OTHER] ->                        /* grant a promise */
       has_promise[OTHER] = true }
  :: d_step { has_promise[id] -> has_promise[id] = false }
  :: d_step { write_count < MAX_WRITE_COUNT && !is_cut_off[id] && fault_count < MAX_FAULT_COUNT ->
       fault_count++; is_cut_off[id] = true; unused_fault_count[id]++ }
  :: d_step { is_cut_off[id] -> is_cut_off[id] = false }
  :: d_step { write_count < MAX_WRITE_COUNT && HAS_HOLDER_STOPPED ->         /* read the head */
       copy_head(seen_head[id], head[OTHER]) }
  :: d_step { write_count < MAX_WRITE_COUNT && IS_LIVE(id) && seen_head[id].version != 0 && HAS_FAILED ->
       write_count++; copy_head(fence_put[id], seen_head[id]); clear_put(seen_head[id]);
       printf("member %d sends its fence\n", id) }
  :: d_step { CAN_FENCE_LAND ->                                              /* one PUT fences and hands over */
       if
       :: tables[OTHER] != 0 ->
            assert(unused_fault_count[OTHER] > 0); unused_fault_count[OTHER]--; move_count++;
            if                                   /* the new writer merges the log that the fence ends */
            :: tables[OTHER] & 1 && fence_put[id].insert_count > head[id].insert_count ->
                 head[id].insert_count = fence_put[id].insert_count
            :: else
            fi;
            tables[id] = tables[id] | tables[OTHER]; tables[OTHER] = 0
       :: else
       fi;
       head[OTHER].version++; head[OTHER].names_successor = false; clear_put(fence_put[id]);
       printf("member %d is fenced\n", OTHER) }
  od
}

#define SERVED_TABLES(id) (IS_LIVE(id) -> served_tables[id] : 0)

init {
  atomic {
    head[0].version = 1; head[0].has_lease = true; etag[0] = 1; has_lease[0] = true; tables[0] = 1; served_tables[0] = 1;
    head[1].version = 1; head[1].has_lease = true; etag[1] = 1; has_lease[1] = true; tables[1] = 2; served_tables[1] = 2;
    run run_member(0); run run_member(1)
  }
#if defined(WITNESS_FAILOVER_WITHIN_LEASE)
  atomic { SERVED_TABLES(1) == 3 && has_lease[0] && acknowledged_count > 0 -> assert(false) }
#elif defined(WITNESS_SECOND_FAILOVER)
  atomic { move_count == 2 -> assert(false) }
#else
  atomic {
    if
    :: SERVED_TABLES(0) & SERVED_TABLES(1) -> printf("two writers\n")
    :: head[(tables[0] & 1 -> 0 : 1)].insert_count < acknowledged_count -> printf("an insert is lost\n")
    fi;
    assert(false) }
#endif
}
