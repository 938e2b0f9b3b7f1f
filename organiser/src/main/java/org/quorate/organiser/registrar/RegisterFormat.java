package org.quorate.organiser.registrar;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.election.CredentialSeed;
import org.quorate.organiser.members.RollColumns;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;

/** The lines with which a {@link Register} begins: its head, its spares and its members. */
final class RegisterFormat {
  static final String KIND = RegisterLines.PLAIN + "3";

  /** The same, without the headings of the ids and the addresses. */
  static final String KIND_2 = RegisterLines.PLAIN + "2";

  /** As format 2, with none of the list's other columns. */
  static final String KIND_1 = RegisterLines.PLAIN + "1";

  static final HexFormat HEX = HexFormat.of();

  /** Written over a spare's secret, in place. */
  static final String SENT = "-".repeat(32);

  /** What the first line says. */
  record Head(Credential key, MemberKey signer, RollColumns columns) {
    static Head read(String kind, List<String> fields, Manifest manifest) {
      Credential key =
          Credential.of(manifest, Integer.parseInt(fields.get(1)), HEX.parseHex(fields.get(2)));
      List<String> all = CheckedLines.unescape(fields.subList(3, fields.size()));
      return new Head(
          key,
          MemberKey.derive(manifest, List.of(key)).getFirst(),
          kind.equals(KIND)
              ? new RollColumns(all.get(0), all.get(1), all.subList(2, all.size()))
              : new RollColumns("", "", all));
    }
  }

  private RegisterFormat() {}

  /** Writes all that comes before the members. {@code registrar} counts from 1. */
  static void writeHead(
      OutputStream out,
      RegisterLines stored,
      Manifest manifest,
      CredentialSeed seed,
      int registrar,
      RollColumns columns)
      throws IOException {
    Definition definition = manifest.definition();
    Credential key = seed.credential(definition.registrarIndex(registrar));
    List<String> head =
        new ArrayList<>(
            List.of(manifest.idHex(), String.valueOf(key.member()), HEX.formatHex(key.secret())));
    Stream.concat(Stream.of(columns.id(), columns.email()), columns.others().stream())
        .forEach(heading -> head.add(CheckedLines.escape(heading)));
    out.write(stored.encode(KIND, head));
    int first = definition.members();
    for (Credential spare :
        seed.credentials(IntStream.range(first, first + definition.spares()).toArray())) {
      out.write(spareLine(stored, spare.member(), HEX.formatHex(spare.secret())));
    }
  }

  static byte[] memberLine(RegisterLines stored, Holder holder) {
    return stored.encode("member", holder.fields(false));
  }

  /** Says in which folder a file of codes is. */
  static byte[] codesLine(RegisterLines stored, Path codes) throws IOException {
    return stored.encode("codes", List.of(CheckedLines.escape(folderOf(codes).toString())));
  }

  static Path folderOf(Path file) throws IOException {
    return file.resolveSibling(".").toRealPath();
  }

  static byte[] spareLine(RegisterLines stored, int index, String secret) {
    return stored.encode("spare", List.of(String.valueOf(index), secret));
  }
}
