package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.quorate.audit.ElectionFiles;
import org.quorate.audit.Monitor;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.election.ElectionFolder;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that say where a public record is, for the auditor's commands. */
final class RecordOptions {
  /** Event loops for reading replicas: TLS for the whole log must not hang on one core. */
  private static final int NETWORK_THREADS = 4;

  @Parameters(
      index = "0",
      paramLabel = "DIR_OR_URL",
      description = "The public record: a folder, or an http(s) address that serves its files.")
  private String place;

  @Mixin private ExpectedId id;

  @Option(
      names = "--replicas",
      description = "Take only the manifest from DIR_OR_URL, and the rest from its replicas.")
  private boolean replicas;

  private List<RecordSource> counters = List.of();

  /** What a command does with the record. */
  interface Use {
    int with(PublicRecord record, Optional<String> id) throws Exception;
  }

  int use(Use use) throws Exception {
    try (PublicRecord record = PublicRecord.at(place)) {
      return replicas ? useReplicas(manifestOf(record), use) : use.with(record, id());
    }
  }

  /** While the replicas are in use, the authorities' counters. */
  List<RecordSource> counters() {
    return counters;
  }

  /** The folder that was named, if it has the roll. */
  Optional<Path> folderWithRoll() {
    return place.contains("://")
        ? Optional.empty()
        : Optional.of(Path.of(place))
            .filter(dir -> Files.exists(dir.resolve(ElectionFolder.columnName(0))));
  }

  boolean readsReplicas() {
    return replicas;
  }

  /**
   * Takes a voting site's address or folder for that of its record. Refuses a site that has none,
   * and a folder that has the manifest and no log.
   */
  void requireLog(String command) throws IOException {
    if (replicas) {
      return;
    }
    boolean isAddress = place.contains("://");
    if ((isAddress || Files.isDirectory(Path.of(place))) && VotingSite.isAt(place)) {
      place =
          VotingSite.recordAt(place)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "add --replicas. That is the voting site, and it has no copy of the record under record/ yet."));
      System.err.println("note: that is the voting site, so this reads its copy, " + place);
    }
    if (isAddress) {
      return;
    }
    Path dir = Path.of(place);
    if (Files.exists(dir.resolve("manifest"))
        && !Files.exists(dir.resolve("checkpoint"))
        && !Files.exists(dir.resolve("tile"))) {
      throw new IllegalArgumentException(
          "add --replicas, as in `quorate %s %s --replicas`, or name a copy made by `quorate mirror`. That folder has the election's set-up and no ballots."
              .formatted(command, place));
    }
  }

  private Manifest manifestOf(PublicRecord record) throws IOException {
    return ElectionFiles.manifest(record, id());
  }

  private Optional<String> id() {
    return id.get();
  }

  /** Knows the notices beside the manifest, and those of the board. */
  static Network network(String place, Manifest manifest, int threads) throws IOException {
    Directory network = VotingSite.network(HttpNetwork.client(threads), manifest, place);
    network.askBoard();
    return network;
  }

  private int useReplicas(Manifest manifest, Use use) throws Exception {
    try (Network network = network(place, manifest, NETWORK_THREADS);
        PublicRecord record = PublicRecord.replicas(manifest.definition(), network)) {
      counters = Monitor.counters(manifest.definition(), network);
      return use.with(record, Optional.of(manifest.idHex()));
    }
  }
}
