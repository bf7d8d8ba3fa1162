/* A part of a compaction that the owner of its range writes for the leader (C4, G1).
 *
 * The promise: the newest checkpoint always has the range's rows, in a table that the store holds
 * durably, whatever the owner does with its orders.
 *
 * Jobs follow one another, each with a later ticket, whether one leader runs them or several do, as
 * log.pml shows. The owner may take any order at any later time, stop for ever between two steps,
 * and write to a store that is not the cluster's. The leader may give up on it at any time, so
 * no owner can hold a job up. Collection and power cuts come between any two steps.
 */

#ifndef JOBS
#define JOBS 2
#endif
#include "variants.pml"

mtype = {
  C4_JOBS_TICKET, C4_OWN_LINK, C4_DURABLE_BEFORE_REPLY, C4_LOOK, C4_FAILURE_IS_NO_RESULT,
  G1_TICKET_OPEN,
  OWNERS_TABLE_COMMITTED, LEADER_TOOK_PART_BACK, LATE_UPLOAD_SWEPT, OWNER_LOST_INPUT
};

#define FIRST_TABLE 1
#define BY_OWNER(job) (2 * (job))
#define BY_LEADER(job) (2 * (job) + 1)
#define TABLES (BY_LEADER(JOBS) + 1)
#define NO_TABLE 0
#define FAILED 255

bool shown[TABLES];
bool kept[TABLES];   /* It outlasts a power cut. */
bool late[TABLES];   /* It landed after its ticket had closed. */
byte ticket[TABLES];
byte used = FIRST_TABLE; /* By the newest checkpoint. */
byte closed;             /* That checkpoint's closed ticket. */
byte input[JOBS + 1];    /* Of each job's order, once it is sent. */
byte reply[JOBS + 1];
byte each;               /* Scratch, and 0 between steps. */

proctype owner(byte job) {
  bool own_store;
  input[job] != NO_TABLE;
  if
  :: atomic { !shown[input[job]] -> reach(OWNER_LOST_INPUT, true); reply[job] = FAILED }
  :: reply[job] = FAILED
  :: shown[input[job]] ->
    if :: own_store = true :: own_store = false fi;
    /* Without the rule it takes its ticket from its own View, which may be old. */
    ticket[BY_OWNER(job)] = (LACKS(C4_JOBS_TICKET) -> job - 1 : job);
    d_step { shown[BY_OWNER(job)] = own_store; late[BY_OWNER(job)] = job <= closed }
    when(LACKS(C4_DURABLE_BEFORE_REPLY), reply[job] = BY_OWNER(job));
    if
    :: d_step { kept[BY_OWNER(job)] = shown[BY_OWNER(job)] }
       /* A create that a power cut undid fails. */
       reply[job] = (own_store && !kept[BY_OWNER(job)] -> FAILED : BY_OWNER(job))
    :: reply[job] = FAILED
    fi
  fi
}

proctype leader() {
  byte job, output;
  for (job : 1 .. JOBS) {
    input[job] = used;
    if
    :: reply[job] != 0 -> output = reply[job]
    :: LACKS(C4_OWN_LINK) && reply[job - 1] != 0 -> output = reply[job - 1]
    :: output = FAILED
    fi;
    if
    :: output == FAILED && LACKS(C4_FAILURE_IS_NO_RESULT) -> output = NO_TABLE
    :: output != FAILED && (LACKS(C4_LOOK) || shown[output]) -> reach(OWNERS_TABLE_COMMITTED, true)
    :: else ->
      reach(LEADER_TOOK_PART_BACK, shown[BY_OWNER(job)]);
      output = BY_LEADER(job);
      d_step { ticket[output] = job; shown[output] = true; kept[output] = true }
    fi;
    /* A flush may commit a checkpoint meanwhile. */
    closed = MAX(closed, (LACKS(G1_TICKET_OPEN) -> job : job - 1));
    if
    :: d_step { used = output; closed = job; output = 0 }
    :: output = 0 /* The job fails, or its leader does. */
    fi
  }
}

proctype store() {
  byte table;
  do
  :: atomic {
      select (table : 1 .. TABLES - 1);
      if
      :: shown[table] && ticket[table] <= closed && table != used ->
        reach(LATE_UPLOAD_SWEPT, late[table]);
        shown[table] = false;
        kept[table] = false
      :: else
      fi;
      table = 0
    }
  :: d_step { for (each : 1 .. TABLES - 1) { shown[each] = kept[each] } each = 0 }
  :: assert(shown[used] && kept[used])
  od
}

init {
  byte job;
  atomic {
    shown[FIRST_TABLE] = true;
    kept[FIRST_TABLE] = true;
    for (job : 1 .. JOBS) { run owner(job) }
    run leader();
    run store()
  }
}
