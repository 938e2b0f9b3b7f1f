package org.quorate.registrar.issue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.quorate.base.SecretDraft;
import org.quorate.election.CredentialSeed;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.memberlist.MemberList;
import org.quorate.memberlist.Problems;
import org.quorate.tlog.Sha256;

/**
 * The members' ids in the order in which the roll was made, one to a line, in a private file beside
 * the registrar's secret. With it a list may be sorted anew, and a changed one is told what
 * changed.
 */
public record PublishedIds(Path file) {
  private static final String FIRST_LINE = "quorate-member-ids/1";

  public static PublishedIds beside(Path secret) {
    return new PublishedIds(Path.of(secret + ".ids"));
  }

  public void write(MemberList list, Progress progress) throws IOException {
    try (SecretDraft pending = SecretDraft.open(file)) {
      Writer out = new BufferedWriter(new OutputStreamWriter(pending.stream(), UTF_8));
      out.write(FIRST_LINE + "\n");
      list.forEach("Noting the ids", progress, member -> out.write(member.id() + "\n"));
      out.flush();
      pending.commit();
    }
  }

  /** For each row of this list, the row that its member had when the roll was made. */
  int[] rowsOf(MemberList list, MemberList.Checked checked, CredentialSeed seed, Progress progress)
      throws IOException {
    if (seed.isForList(checked.digest())) {
      return IntStream.range(0, checked.members()).toArray();
    }
    Map<String, Integer> left = read(seed);
    IntStream.Builder rows = IntStream.builder();
    Problems added = new Problems();
    list.forEach(
        "Comparing the list with the roll",
        progress,
        member -> {
          Integer row = left.remove(member.id());
          if (row == null) {
            added.add(member.about("is new"));
          } else {
            rows.add(row);
          }
        });
    if (added.isEmpty() && left.isEmpty()) {
      return rows.build().toArray();
    }
    Problems gone = new Problems();
    left.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(entry -> gone.add(DisplayText.quoted(entry.getKey()) + " is missing"));
    List<String> changes = new ArrayList<>(added.lines());
    changes.addAll(gone.lines());
    throw new IllegalArgumentException(
        "the members differ from when the roll was made:\n  %s\nUndo that. The order and every column but the ids may change."
            .formatted(String.join("\n  ", changes)));
  }

  private Map<String, Integer> read(CredentialSeed seed) throws IOException {
    Map<String, Integer> rows = new HashMap<>();
    MessageDigest digest = Sha256.digest();
    if (Files.exists(file)) {
      try (BufferedReader in =
          new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
        in.lines()
            .skip(1)
            .forEachOrdered(
                id -> {
                  rows.put(id, rows.size());
                  MemberList.addTo(digest, id);
                });
      }
    }
    if (!seed.isForList(digest.digest())) {
      throw new IllegalArgumentException(
          "the list's ids, or their order, differ from when the roll was made. Use that list, or restore %s, which tells what changed."
              .formatted(file));
    }
    return rows;
  }
}
