package org.quorate.protocol.lab;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Properties;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.BoothRequest.Step;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Manifest;

/**
 * Everything that a voter's side held in one session: her credential, her program and its seed,
 * every message both ways, and the ballot.
 *
 * @param standby the replica's standby proofs, or no bytes if she asked for none
 */
public record Transcript(
    Setup setup, boolean[] answers, List<Exchange> exchanges, byte[] standby, byte[] ballot) {
  /** Several times what the greediest program records. */
  public static final int MAX_BYTES = 16 << 20;

  private static final String FORMAT = "quorate-transcript-2";

  /** What is fixed before a session, and known to a coercer who supplied the program. */
  public record Setup(
      Manifest manifest, Credential credential, Program program, byte[] seed, int sealer) {}

  /** A request and its reply, which has no bytes if none came. */
  public record Exchange(byte[] request, byte[] reply) {}

  /** Reads what {@link #encode} wrote. */
  public static Transcript decode(byte[] file) {
    if (file.length > MAX_BYTES) {
      throw new IllegalArgumentException("a transcript has at most " + MAX_BYTES + " bytes");
    }
    Properties fields = new Properties();
    try {
      fields.load(new StringReader(new String(file, StandardCharsets.US_ASCII)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!FORMAT.equals(fields.getProperty("format"))) {
      throw new IllegalArgumentException("this is not a transcript in the format " + FORMAT);
    }
    Manifest manifest = Manifest.decode(bytes(fields, "manifest"));
    Setup setup =
        new Setup(
            manifest,
            Credential.parse(manifest, text(fields, "code")),
            Program.named(text(fields, "program")),
            bytes(fields, "seed"),
            Integer.parseInt(text(fields, "sealer")));
    List<Exchange> exchanges = new ArrayList<>();
    for (int i = 0; fields.containsKey("request." + i); i++) {
      exchanges.add(new Exchange(bytes(fields, "request." + i), bytes(fields, "reply." + i)));
    }
    return new Transcript(
        setup,
        Answers.parse(text(fields, "answers"), manifest.parameters().answers()),
        exchanges,
        bytes(fields, "standby"),
        bytes(fields, "ballot"));
  }

  /** Returns a properties file, with bytes in base 64. It holds the credential and the answers. */
  public byte[] encode() {
    List<String> lines = new ArrayList<>();
    lines.add("format=" + FORMAT);
    lines.add("answers=" + Answers.format(answers));
    lines.add("code=" + setup.credential.code(setup.manifest));
    lines.add("program=" + setup.program);
    lines.add("sealer=" + setup.sealer);
    lines.add(line("seed", setup.seed));
    lines.add(line("manifest", setup.manifest.encode()));
    for (int i = 0; i < exchanges.size(); i++) {
      lines.add(line("request." + i, exchanges.get(i).request));
      lines.add(line("reply." + i, exchanges.get(i).reply));
    }
    lines.add(line("standby", standby));
    lines.add(line("ballot", ballot));
    return (String.join("\n", lines) + "\n").getBytes(StandardCharsets.US_ASCII);
  }

  @Override
  public String toString() {
    return "Transcript[hidden]";
  }

  BoothRequest request(Exchange exchange) {
    return BoothRequest.decode(setup.manifest.parameters(), exchange.request);
  }

  /** The first exchange of a step. */
  Exchange first(Step step) {
    return exchanges.stream()
        .filter(exchange -> request(exchange).step() == step)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the transcript lacks the step " + step));
  }

  private static String line(String name, byte[] value) {
    return name + "=" + Base64.getEncoder().encodeToString(value);
  }

  private static byte[] bytes(Properties fields, String name) {
    return Base64.getDecoder().decode(text(fields, name));
  }

  private static String text(Properties fields, String name) {
    String value = fields.getProperty(name);
    if (value == null) {
      throw new IllegalArgumentException("the transcript lacks its " + name);
    }
    return value;
  }
}
