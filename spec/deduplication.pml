/*
 * A deduplicated INSERT on the mount.
 *
 * ClickHouse closes the part, and then, under the table's parts lock, either discards it as a
 * duplicate or writes the record of its block and renames it. The mount first learns the block's ID
 * from that record, and gets no call between the rename and the reply to the client.
 * Two clients send the same block, and repeat it until it is acknowledged. ClickHouse can be killed
 * alone, and every machine can be lost, which leaves only the bucket.
 *
 * Properties: an acknowledged block is in the bucket; the table never has it twice; and a block
 * that the writer has shown does not disappear.
 *
 * The protocol commits the part and its record in the rename. Each mutant is a design that takes
 * the store out of the lock, and must violate a property. The protocol run also checks the design
 * of --clickhouse-deferred-deduplication, which may repeat a block only after a machine's loss.
 */
#define MAX_FAULT_COUNT 2

/* What the rename waits for, and what recovery does with a part that was committed beforehand. */
#if defined(MUTANT_DEFERRED_RENAME)
#define IS_RENAME_DEFERRED true
#define HAS_EARLY_COMMIT false
#elif defined(MUTANT_RECOVERY_DROPS_UNDECIDED) || defined(MUTANT_RECOVERY_PUBLISHES_UNDECIDED) || \
      defined(MUTANT_ENDPOINT_HOLDS_REPLY)
#define IS_RENAME_DEFERRED true
#define HAS_EARLY_COMMIT true
#else
#define IS_RENAME_DEFERRED is_switch_on
#define HAS_EARLY_COMMIT is_switch_on
#endif
#if defined(MUTANT_RECOVERY_DROPS_UNDECIDED) || defined(MUTANT_ENDPOINT_HOLDS_REPLY)
#define PUBLISHES_UNDECIDED false
#else
#define PUBLISHES_UNDECIDED true
#endif
/* The SQL endpoint holds the reply until the mount has committed its changes. */
#if defined(MUTANT_ENDPOINT_HOLDS_REPLY)
#define CAN_REPLY (bucket.row_count == mount.row_count)
#else
#define CAN_REPLY true
#endif

typedef Table {
  byte row_count;         /* the published copies of the block */
  bool has_record;
  byte undecided_parts    /* bit set of the clients whose staged parts have refs */
}
Table mount, bucket;
mtype = { idle, closed, locked, renamed, decided, acknowledged };
mtype phase[2] = idle;
bool is_switch_on, has_lost_machine, was_shown;
byte fault_count;

#define BIT (1 << id)
#define IS_LOCK_FREE (phase[0] != locked && phase[0] != renamed && phase[1] != locked && phase[1] != renamed)
#define IS_ACKNOWLEDGED (phase[0] == acknowledged || phase[1] == acknowledged)
#define COUNT_BITS(bits) ((bits & 1) + (bits >> 1))
#define RECOVERED_ROW_COUNT (bucket.row_count + (PUBLISHES_UNDECIDED -> COUNT_BITS(bucket.undecided_parts) : 0))

inline copy_table(target, source) {
  target.row_count = source.row_count; target.has_record = source.has_record;
  target.undecided_parts = source.undecided_parts
}

inline fail_statements() {
  fault_count++; mount.undecided_parts = 0;
  phase[0] = (phase[0] == acknowledged -> acknowledged : idle);
  phase[1] = (phase[1] == acknowledged -> acknowledged : idle)
}

proctype run_client(byte id) {
  do
  :: atomic { phase[id] == idle -> phase[id] = closed;
       if :: HAS_EARLY_COMMIT -> mount.undecided_parts = mount.undecided_parts | BIT; copy_table(bucket, mount)
          :: else fi }
  :: atomic { phase[id] == closed && IS_LOCK_FREE -> phase[id] = locked }
  :: atomic { phase[id] == locked && !mount.has_record ->     /* the record and the rename are one commit group */
       mount.has_record = true; mount.row_count++; mount.undecided_parts = mount.undecided_parts & ~BIT;
       phase[id] = renamed }
  :: atomic { phase[id] == renamed && (IS_RENAME_DEFERRED || bucket.row_count == mount.row_count) ->
       was_shown = true; phase[id] = decided }
  :: atomic { phase[id] == locked && mount.has_record ->      /* the removal of a part with a ref is committed */
       mount.undecided_parts = mount.undecided_parts & ~BIT; phase[id] = decided;
       if :: HAS_EARLY_COMMIT -> copy_table(bucket, mount) :: else fi }
  :: atomic { phase[id] == decided && CAN_REPLY -> phase[id] = acknowledged }
  od
}

proctype run_environment() {
  do
  :: atomic { copy_table(bucket, mount) }
  /* The next ClickHouse removes the staged parts. A copy of the mount's journal on a surviving
     witness would have the same effect after the loss of the writer's machine. */
  :: atomic { fault_count < MAX_FAULT_COUNT -> fail_statements(); copy_table(bucket, mount) }
  :: atomic { fault_count < MAX_FAULT_COUNT -> has_lost_machine = true; fail_statements();
       bucket.row_count = RECOVERED_ROW_COUNT; bucket.undecided_parts = 0; copy_table(mount, bucket) }
  od
}

proctype check_properties() {
  do
  :: atomic {
       assert(!IS_ACKNOWLEDGED || RECOVERED_ROW_COUNT > 0);
       assert(mount.row_count <= 1 || (is_switch_on && has_lost_machine));
       assert(!was_shown || mount.row_count > 0);
#ifdef WITNESS_RETRY_AFTER_MACHINE_LOSS
       assert(!(has_lost_machine && !is_switch_on && phase[0] == acknowledged && phase[1] == acknowledged));
#endif
#ifdef WITNESS_SWITCH_REPEATS_BLOCK
       assert(mount.row_count <= 1);
#endif
     }
  od
}

init {
  atomic {
#if defined(PROTOCOL) || defined(WITNESS_SWITCH_REPEATS_BLOCK)
    if :: is_switch_on = true :: skip fi;
#endif
    run run_client(0); run run_client(1); run run_environment(); run check_properties()
  }
}
