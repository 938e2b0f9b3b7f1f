package org.quorate.registrar.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Problems;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.issue.AddressCheck;
import org.quorate.registrar.store.ChangeJournal;
import org.quorate.registrar.store.CheckedLines;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterBuilder;
import org.quorate.tlog.Sha256;

/**
 * Finds, while a {@link TextRegister} is migrated, the addresses that it has wrong. Up to 0.5.0 an
 * address was corrected in the file of codes, and the mailer noted only its hash, in {@code
 * mail.addresses}.
 */
final class OldCorrections {
  private enum Kind {
    EMAIL,
    POSTAL
  }

  private static final Map<String, Kind> NOTED =
      Map.of("quorate-mailed/1", Kind.EMAIL, "quorate-posted/1", Kind.POSTAL);

  /** What the journal says of one member. */
  private static final class History {
    final List<Integer> earlierCodes = new ArrayList<>();

    /** How many of those she had had when the help desk was last given each address. */
    final Map<Kind, Integer> codesBefore = new EnumMap<>(Kind.class);

    /** The addresses that her pending change gives. */
    final Set<Kind> giving = EnumSet.noneOf(Kind.class);

    boolean pending;

    void give(Kind kind) {
      if (pending) {
        giving.add(kind);
      } else {
        codesBefore.put(kind, earlierCodes.size());
      }
    }
  }

  /** Every hash is odd, so this stands for several that differ. */
  private static final long SEVERAL = 2;

  private final Map<String, History> histories = new HashMap<>();

  /** The hash in each {@link #slot}, or 0. */
  private long[] noted = new long[0];

  private String election = "";

  /** Takes the journal's next line. */
  void follow(String kind, List<String> fields) {
    if (kind.equals(ChangeJournal.RENAMED)) {
      History moved = histories.remove(fields.get(2));
      histories.put(fields.getFirst(), moved == null ? new History() : moved);
      return;
    }
    History hers = histories.computeIfAbsent(fields.get(1), _ -> new History());
    switch (kind) {
      case "promised" -> hers.pending = true;
      case "begun" -> {
        // Formats 1 and 2 do not say whether a change gave an address.
        hers.pending = true;
        hers.giving.addAll(NOTED.values());
      }
      case "addressed" -> hers.give(Kind.EMAIL);
      case "moved" -> hers.give(Kind.POSTAL);
      case "held", "logged" -> {
        hers.pending = false;
        hers.earlierCodes.add(Integer.valueOf(fields.getFirst()));
        List.copyOf(hers.giving).forEach(hers::give);
        hers.giving.clear();
      }
      case "refused" -> {
        hers.pending = false;
        hers.giving.clear();
      }
      default -> {}
    }
  }

  void read(Collection<Path> folders, String electionId) throws IOException {
    election = electionId;
    for (Path folder : folders) {
      Path file = folder.resolve("mail.addresses");
      if (Files.exists(file)) {
        try (FileChannel channel = FileChannel.open(file)) {
          var _ = CheckedLines.read(channel, (offset, line) -> note(file, offset, line));
        }
      }
    }
  }

  private void note(Path file, long offset, List<String> line) throws IOException {
    Kind kind = line.size() == 4 ? NOTED.get(line.getFirst()) : null;
    if (kind == null || !line.get(2).matches("\\d{1,8}")) {
      throw new IOException(
          "%s is damaged at byte %d. Without it, a new code could go to an address that has been corrected. Restore it, or delete it and give each new code its --email."
              .formatted(file, offset));
    }
    if (election.startsWith(line.get(1))) {
      int slot = slot(kind, Integer.parseInt(line.get(2)));
      long hash = HexFormat.fromHexDigitsToLong(line.get(3));
      if (slot >= noted.length) {
        noted = Arrays.copyOf(noted, Math.max(slot + 1, 2 * noted.length));
      }
      noted[slot] = noted[slot] == 0 || noted[slot] == hash ? hash : SEVERAL;
    }
  }

  private static int slot(Kind kind, int index) {
    return 2 * index + (kind == Kind.EMAIL ? 0 : 1);
  }

  /** Drops each outdated address from its member's row. The journal keeps it, and the doubt. */
  void markIn(RegisterBuilder register, Consumer<String> tell) throws IOException {
    if (noted.length == 0) {
      return;
    }
    List<Register.Change> doubted = new ArrayList<>();
    register.forEachMember(
        standing -> {
          if (isOutdated(Kind.POSTAL, standing.holder(), standing.holder().details().postalWords())
              || isOutdated(
                  Kind.EMAIL, standing.holder(), AddressCheck.plain(standing.holder().email()))) {
            doubted.add(standing);
          }
        });
    Problems ids = new Problems();
    for (Register.Change old : doubted) {
      var left = new Register.Change(withoutOutdated(old.holder()), old.activate());
      var _ = register.journal(ChangeJournal.DOUBTED, ChangeJournal.fields(old));
      var _ = register.journal("corrected", ChangeJournal.fields(left));
      ids.add(DisplayText.quoted(old.holder().id()));
    }
    if (!ids.isEmpty()) {
      tell.accept(
          "these members' addresses were corrected in a file of codes. Give the right ones with `quorate roll correct`: "
              + String.join(", ", ids.lines()));
    }
  }

  private MemberRow withoutOutdated(MemberRow member) {
    MemberRow left =
        isOutdated(Kind.EMAIL, member, AddressCheck.plain(member.email()))
            ? member.withEmail("")
            : member;
    return isOutdated(Kind.POSTAL, member, member.details().postalWords())
        ? left.withoutPostal()
        : left;
  }

  /** Whether a code that she has had since the help desk was given this address had another. */
  private boolean isOutdated(Kind kind, MemberRow member, String address) {
    History hers = histories.getOrDefault(member.id(), new History());
    return !hers.giving.contains(kind)
        && Stream.concat(hers.earlierCodes.stream(), Stream.of(member.index()))
            .skip(hers.codesBefore.getOrDefault(kind, 0))
            .filter(code -> code != Amendment.NONE && slot(kind, code) < noted.length)
            .anyMatch(
                code ->
                    noted[slot(kind, code)] != 0 && noted[slot(kind, code)] != hash(code, address));
  }

  private long hash(int index, String address) {
    String text = String.join("\n", election, String.valueOf(index), address);
    return ByteBuffer.wrap(Sha256.of(text.getBytes(UTF_8))).getLong() | 1;
  }
}
