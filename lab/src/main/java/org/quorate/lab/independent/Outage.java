package org.quorate.lab.independent;

import java.util.List;

/** A way to take nodes out of an election, and to bring them back. */
enum Outage {
  KILLED,
  PAUSED,
  /** Nothing passes between the node and anyone else. */
  CUT_OFF,
  /** Its own calls are lost. Nodes, members and operators still reach it. */
  CALLS_LOST,
  /** It starts again at once, on an empty folder. */
  WIPED;

  /** Only a drill's node has links that can be cut, so one takes each machine's place. */
  static void makeCuttable(LiveElection e, List<Machine> some) throws Exception {
    List<Machine> plain = some.stream().filter(one -> !one.hasCuttableLinks()).toList();
    if (plain.isEmpty()) {
      return;
    }
    e.kill(plain);
    e.each(plain, Machine::useCuttableLinks);
    e.start(plain);
    e.awaitHealthy(e.machines);
  }

  boolean cutsLinks() {
    return this == CUT_OFF || this == CALLS_LOST;
  }

  /** Whether a node that it has struck can still be asked for its health. */
  boolean leavesAnswering() {
    return this == CALLS_LOST || this == WIPED;
  }

  /** A wiped node may have caught up, and an authority that cannot call still gives masks. */
  boolean mayLeaveWorking(Machine struck) {
    return this == WIPED || (this == CALLS_LOST && struck.role.equals("authority"));
  }

  void strike(LiveElection e, List<Machine> some) throws Exception {
    e.note(this + ": " + some);
    switch (this) {
      case KILLED -> e.kill(some);
      case PAUSED -> e.each(some, Machine::pause);
      case CUT_OFF, CALLS_LOST -> e.each(some, machine -> machine.cutOff(this == CUT_OFF));
      case WIPED -> {
        e.kill(some);
        e.each(some, Machine::setDataAside);
        e.start(some);
      }
    }
  }

  void mend(LiveElection e, List<Machine> some) throws Exception {
    e.note("no longer " + this + ": " + some);
    switch (this) {
      case KILLED -> e.start(some);
      case PAUSED -> e.each(some, Machine::resume);
      case CUT_OFF, CALLS_LOST -> e.each(some, Machine::reconnect);
      case WIPED -> {
        // More empty replicas than may fail never join by themselves. Their disks are found again.
        List<Machine> empty = some.stream().filter(e.replicas()::contains).toList();
        if (empty.size() > e.manifest.definition().faults()) {
          e.kill(empty);
          e.each(empty, Machine::takeDataBack);
          e.start(empty);
        }
      }
    }
  }
}
