package org.quorate.replica.whole;

import org.quorate.replica.SourceEdit;

/** Bugs in a replica's intake, storage, fetching and start that the simulator must find. */
enum WorkerBug {
  GIVES_A_RIVAL_HER_RECEIPT("Intake", "if (log.holds(position, item))", "if (true)"),
  SAYS_NOT_VOTED_WHILE_BEHIND("Intake", "whenCurrent(() -> hint(member))", "hint(member)"),
  ADMITS_FALSE_PROOFS("Admission", "results.get(i).ok()", "true"),
  JUDGES_A_BATCH_BY_ITS_BEST(
      "VerifyQueue", ".max(Comparator.comparing(", ".min(Comparator.comparing("),
  NEVER_MAKES_ROOM("Worker", "sender.dropDecided();", ""),

  ACKS_UNSYNCED("BatchStore", "current.log().sync();", ""),
  FORGETS_EARLIER_RUNS("WorkerStore", "batches.indexEarlierRuns();", ""),
  SERVES_HEADS_UNSAVED("WorkerStore", "() -> heads.raise(head)", "() -> {}"),
  DELETES_NEEDED_BATCHES("BatchStore", "append(keep);", ""),

  BELIEVES_FETCHED_ENTRIES(
      "BundleAssembly", "&& Merkle.leaf(entry).equals(log.tree().leaf(position))", ""),
  NEVER_FETCHES_A_BUNDLE(
      "Bundler", "found = finder.elsewhereInARace(found, window.patience());", ""),
  KEEPS_EACH_BUNDLE_ONCE("BundleOwners", "place >= 0 &&", "false &&"),
  NEVER_FETCHES_THE_TAIL("OpenBundle", "fetch(from, anew ? size : sizeAtLastLook)", "0"),

  ACKS_FROM_ONE_DISK("SiblingCopy", "partners = partners(peers, worker);", "partners = List.of();"),
  HEALTHY_WITH_AN_EMPTY_BUNDLE(
      "WorkerStore", ".stream().anyMatch(bundler::hasCaughtUp)", ".isPresent()"),
  IGNORES_WITNESSES("node", "WitnessPoll", "witnesses.show(node,", "java.util.List.of(node,");

  private final String folder;
  private final String type;
  private final String right;
  private final String wrong;

  WorkerBug(String type, String right, String wrong) {
    this("worker", type, right, wrong);
  }

  WorkerBug(String folder, String type, String right, String wrong) {
    this.folder = folder;
    this.type = type;
    this.right = right;
    this.wrong = wrong;
  }

  SourceEdit edit() {
    return new SourceEdit("replica/" + folder, type, right, wrong);
  }
}
