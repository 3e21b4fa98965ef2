/*
 * Handovers of one table among three members. Each append is an atomic CAS.
 * A member reads another member's handover records at any later time, and can read them again
 * (a resynchronization, or a follow that begins later).
 * Property: at most one member accepts writes.
 */
#define MAX_HANDOVER_COUNT 4
bool is_writer[3];
byte known_term[3], handover_term[9];   /* indexed by 3 * OLD + NEW; 0 means no handover */
byte handover_count;

active [3] proctype run_member() {
  byte other;
  is_writer[_pid] = _pid == 0;
  do
  :: atomic {
       if :: other = (_pid + 1) % 3 :: other = (_pid + 2) % 3 fi;
       if
#ifdef MUTANT_HANDOVER_WITHOUT_PRECONDITION
       :: handover_count < MAX_HANDOVER_COUNT && _pid == 0 ->
#else
       :: handover_count < MAX_HANDOVER_COUNT && is_writer[_pid] ->
#endif
          handover_count++; is_writer[_pid] = false; known_term[_pid]++;
          handover_term[3 * _pid + other] = known_term[_pid]; printf("handover %d to %d\n", _pid, other)
#ifdef MUTANT_HANDOVER_WITHOUT_TERM
       :: handover_term[3 * other + _pid] > 0 ->
#else
       :: handover_term[3 * other + _pid] > known_term[_pid] ->
#endif
          is_writer[_pid] = true; known_term[_pid] = handover_term[3 * other + _pid];
          printf("%d reads the handover of %d\n", _pid, other)
       :: skip
       fi;
       other = 0; assert(is_writer[0] + is_writer[1] + is_writer[2] <= 1) }
  od
}
