package org.quorate.registrar.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.LockFile;
import org.quorate.base.SecretDraft;
import org.quorate.election.DisplayText;
import org.quorate.election.Passphrase;
import org.quorate.election.PassphraseKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.store.CheckedLines;
import org.quorate.registrar.store.RegisterBuilder;
import org.quorate.registrar.store.RegisterFormat;
import org.quorate.registrar.store.RegisterKey;

/** Migrates a register of formats 1 to 3, which releases 0.3.0 to 0.5.0 wrote as lines of text. */
public final class TextRegister implements AutoCloseable {
  public static final String LOCKED_ANY = "quorate-locked-register/";

  private final Path path;
  private final @Nullable Manifest manifest;
  private final Supplier<@Nullable String> newPassphrase;
  private final OldCorrections corrections = new OldCorrections();
  private final Set<Path> codesFolders = new LinkedHashSet<>();
  private @Nullable PassphraseKey key;
  private @Nullable RegisterBuilder builder;
  private List<String> head = List.of();
  private List<String> headings = List.of();
  private long lines;
  private int members;

  private TextRegister(
      Path path, @Nullable Manifest manifest, Supplier<@Nullable String> newPassphrase) {
    this.path = path;
    this.manifest = manifest;
    this.newPassphrase = newPassphrase;
  }

  /** Writes the same register in the current format. Without its manifest, no line may be torn. */
  public static void convert(
      Path path,
      @Nullable Manifest manifest,
      SecretDraft out,
      Supplier<@Nullable String> newPassphrase,
      Consumer<String> tell)
      throws IOException {
    // The earlier releases' commands lock the file itself.
    try (var _ =
            LockFile.take(
                path,
                "a command of an earlier release is using "
                    + path
                    + ". Let it finish, and try again.");
        FileChannel file = FileChannel.open(path);
        TextRegister old = new TextRegister(path, manifest, newPassphrase)) {

      var _ = CheckedLines.read(file, old::take);
      old.finish(out, tell);
    }
  }

  /** Its {@link RegisterFormat#identity}. That takes the passphrase, if it has one. */
  public static String identity(Path path) throws IOException {
    try (Stream<String> all = Files.lines(path, ISO_8859_1);
        TextRegister old = new TextRegister(path, null, () -> null)) {
      for (String text : all.limit(2).toList()) {
        List<String> line = CheckedLines.decode((text + "\n").getBytes(ISO_8859_1));
        if (line.isEmpty()) {
          break;
        }
        if (!old.unlocks(line)) {
          return RegisterFormat.identity(old.opened(line));
        }
      }
      throw old.damaged();
    }
  }

  /** Whether this first line is a locked file's, from which it then has the key. */
  private boolean unlocks(List<String> first) {
    boolean locked = first.size() == 2 && first.getFirst().equals(LOCKED_ANY + "1");
    if (locked) {
      key = new PassphraseKey(Passphrase.of(path), Base64.getDecoder().decode(first.get(1)));
    }
    return locked;
  }

  private void take(long offset, List<String> stored) throws IOException {
    if (offset == 0 && unlocks(stored)) {
      return;
    }
    lines++;
    if (stored.isEmpty()) {
      // A spare whose erasure was torn is as good as erased.
      if (builder == null || manifest == null || lines > 1 + manifest.definition().spares()) {
        throw damaged();
      }
      return;
    }
    List<String> line = opened(stored);
    List<String> fields = line.subList(1, line.size());
    if (builder == null) {
      if (!RegisterFormat.HEADS.contains(line.getFirst())) {
        throw new IllegalArgumentException(
            "%s has the format %s. Use a newer Quorate."
                .formatted(path, DisplayText.quoted(line.getFirst())));
      }
      head = line;
      if (manifest != null) {
        RegisterFormat.requireElection(path, head, manifest);
      }
      headings = RegisterFormat.columns(head).others();
      builder =
          new RegisterBuilder(path.toRealPath(), head, RegisterKey.generate(newPassphrase.get()));
      return;
    }
    switch (line.getFirst()) {
      case RegisterFormat.SPARE -> {
        if (!fields.get(1).startsWith("-")) {
          builder.spare(Integer.parseInt(fields.get(0)), fields.get(1));
        }
      }
      case RegisterFormat.MEMBER -> {
        members++;
        builder.member(MemberRow.read(fields, headings));
      }
      case "codes" -> codesFolders.add(Path.of(CheckedLines.unescape(fields).getFirst()));
      case "addressed", "moved" -> corrections.follow(line.getFirst(), fields);
      default -> {
        if (!builder.journal(line.getFirst(), fields)) {
          throw damaged();
        }
        corrections.follow(line.getFirst(), fields);
      }
    }
  }

  private List<String> opened(List<String> line) {
    if (key == null) {
      return line;
    }
    try {
      byte[] body = key.open(Base64.getDecoder().decode(line.getFirst()));
      return Arrays.asList(new String(body, 0, body.length - 1, UTF_8).split("\t", -1));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot use " + path + ": " + e.getMessage(), e);
    }
  }

  private void finish(SecretDraft out, Consumer<String> tell) throws IOException {
    if (builder == null || (manifest != null && members != manifest.definition().members())) {
      throw damaged();
    }
    codesFolders.add(path.toRealPath().resolveSibling(".").normalize());
    corrections.read(codesFolders, head.get(1));
    corrections.markIn(builder, tell);
    builder.markCarriedDetails();
    builder.writeTo(out);
  }

  private IllegalArgumentException damaged() {
    return new IllegalArgumentException(
        "%s is damaged at line %d. Put any backup in its place.".formatted(path, lines));
  }

  @Override
  public void close() throws IOException {
    if (builder != null) {
      builder.close();
    }
  }
}
