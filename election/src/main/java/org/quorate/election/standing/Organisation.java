package org.quorate.election.standing;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.quorate.base.Malformed;
import org.quorate.base.Require;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.BrowserAddress;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.SmallFile;
import org.quorate.group.VerifyingKey;
import org.quorate.net.Endpoint;
import org.quorate.net.Pin;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.DefinitionRules;

/**
 * One organisation's standing service, as its line names it. Two are the same only if all of this
 * is.
 *
 * @param address its one {@code host:port}
 * @param pin the TLS key that it shows to organisers and partners. No vote uses it
 * @param key signs its acceptances
 */
public record Organisation(
    String name,
    String address,
    boolean isAuthority,
    boolean isReplica,
    Pin pin,
    VerifyingKey key) {
  private static final String START = "quorate-host://";
  private static final Pattern FORM =
      Pattern.compile(
          START + "([\\w.-]{1,253}:\\d{1,5})/1/(ar|a|r)/([0-9a-f]{64})/([0-9a-f]{64})" + Lines.END);

  /** So many digits of a vote's id are in its nodes' addresses. */
  private static final int LABEL_DIGITS = 32;

  public Organisation {
    Lines.requireName(name);
    Require.that(isAuthority || isReplica, "an organisation is an authority, a replica or both.");
    Require.that(
        address.matches("[^/]*") && !address.startsWith("0.0.0.0:"),
        "the address must be the host:port at which members reach this machine.");
    DefinitionRules.address(address, name);
    BrowserAddress.fault(address)
        .ifPresent(
            fault -> {
              throw new Malformed("no browser could use " + address + ": " + fault);
            });
  }

  public static Organisation parse(String text) {
    return Lines.parse(
        text,
        FORM,
        START,
        parts ->
            new Organisation(
                Lines.name(parts.group(5)),
                parts.group(1),
                parts.group(2).contains("a"),
                parts.group(2).contains("r"),
                new Pin(parts.group(3)),
                VerifyingKey.decode(HexFormat.of().parseHex(parts.group(4)))),
        Organisation::line);
  }

  /** A file with one on each line. */
  public static List<Organisation> readAll(Path file) throws IOException {
    return parseAll(file.toString(), SmallFile.readText(file, 1 << 20));
  }

  /** The same from a text, which a refusal calls {@code source}. */
  public static List<Organisation> parseAll(String source, String text) {
    List<Organisation> listed = new ArrayList<>();
    List<String> lines = text.lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      try {
        if (!lines.get(i).isBlank()) {
          listed.add(Organisation.parse(lines.get(i)));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s, line %d: %s".formatted(source, i + 1, e.getMessage()), e);
      }
    }
    return listed.stream().distinct().toList();
  }

  /** Whether this election's nodes are on standing services. */
  public static boolean areHosts(Definition definition) {
    return definition.authority(1).servers().getFirst().contains("/");
  }

  public String line() {
    String roles = (isAuthority ? "a" : "") + (isReplica ? "r" : "");
    String signing = HexFormat.of().formatHex(key.encode());
    return Lines.text("%s%s/1/%s/%s/%s".formatted(START, address, roles, pin.hex(), signing), name);
  }

  public Endpoint endpoint() {
    return new Endpoint(address, pin);
  }

  /** {@code vote} is the vote's id, in hex. */
  public AuthorityAddresses authorityIn(String vote) {
    return AuthorityAddresses.single(labelled(vote, 'a'));
  }

  public ReplicaAddresses replicaIn(String vote) {
    return ReplicaAddresses.single(labelled(vote, 'r'), labelled(vote, 'p'));
  }

  private String labelled(String vote, char port) {
    return address + "/v1/" + vote.substring(0, LABEL_DIGITS) + port;
  }

  /** Whether people or machines could take the one for the other. */
  public boolean resembles(Organisation other) {
    return name.equalsIgnoreCase(other.name)
        || address.equalsIgnoreCase(other.address)
        || pin.equals(other.pin)
        || key.equals(other.key);
  }
}
