package org.quorate.lab.independent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.quorate.lab.independent.Recording.Amended;
import org.quorate.lab.independent.Recording.Call;
import org.quorate.lab.independent.Recording.Outcome;
import org.quorate.lab.independent.Recording.Vote;

/**
 * The recording of a small, sound election, for tests to spoil. Its ballots are only their first
 * bytes, which is all that the check reads of them.
 *
 * <p>The log: 0 manifest, 1 to 3 ballots of members 0 to 2, 4 member 3's code replaced by spare 10,
 * 5 that spare's ballot, 6 the close, and 7 to 10 openings.
 */
final class SampleRecording {
  static final int CLOSE = 6;
  static final long CLOSED_AT = 5000;
  static final byte[] NONE = {};

  private static final QuestionSet PAPER =
      new QuestionSet(List.of(new QuestionSet.Item(0, 1, true, false)));
  private static final List<KeyPair> KEYS = Stream.generate(SampleRecording::key).limit(8).toList();

  final List<byte[]> log = new ArrayList<>();
  final Recording seen = new Recording(manifest(), PAPER);

  SampleRecording() {
    log.addAll(List.of(seen.manifest, ballot(0, 0), ballot(1, 0), ballot(2, 0)));
    log.add(entry(5, 10).put((byte) 1).putInt(3).put((byte) 1).putInt(10).array());
    log.addAll(List.of(ballot(10, 0), entry(6, 9).put((byte) 1).putLong(CLOSED_AT).array()));
    for (int j = 1; j <= 4; j++) {
      log.add(entry(LogReplay.OPENING, 1).put((byte) j).array());
    }
    for (int r = 1; r <= 4; r++) {
      seen.logs.put("replica-" + r, new ArrayList<>(log));
      call(6000, "authority-" + r, "/result", NONE, 200, result("[3,1]", "[1,2,3,4]"));
    }
    seen.amendments.add(new Amended(3, 10, true));
    seen.mayClose = CLOSED_AT;
    seen.calmFrom = 0;
    seen.report = report(3);
    cast("Ada", 1, true);
    cast("Bo", 2, true);
    cast("Cy", 3, false);
    cast("Di", 5, true);
    refuse(0, Outcome.ALREADY_VOTED, 1);
    refuse(3, Outcome.REVOKED, 4);
    refuse(4, Outcome.CLOSED, CLOSE);
    call(1000, "/ballots", ballot(0, 1), 409, proven(1));
    call(1000, "/members/3", NONE, 403, proven(4));
    call(6000, "/members/4", NONE, 410, proven(CLOSE));
    call(1000, "/checkpoint", NONE, 200, head(log, 3, 3));
  }

  static byte[] ballot(int index, int variant) {
    int length = LogReplay.FIRST_SLOT + Scenario.AUTHORITIES * LogReplay.FRESH_SLOT_BYTES;
    return entry(LogReplay.BALLOT, length).putInt(index).put((byte) variant).array();
  }

  static byte[] result(String yes, String used) {
    return "{\"state\":\"final\",\"ballots\":4,\"yes\":%s,\"used\":%s}"
        .formatted(yes, used)
        .getBytes(UTF_8);
  }

  static byte[] report(int yes) {
    return "{\"ballots\":4,\"questions\":[{\"yes\":%d,\"no\":1,\"abstain\":0,\"carried\":true}]}"
        .formatted(yes)
        .getBytes(UTF_8);
  }

  void cast(String person, int position, boolean yes) {
    byte[] ballot = log.get(position);
    boolean[] answers = {yes, !yes};
    int index = LogReplay.index(ballot);
    byte[] receipt = receipt(position);
    seen.votes.add(
        new Vote(person, index, answers, false, 0, Outcome.RECEIPT, position, ballot, receipt));
    call(1000, "/ballots", ballot, 200, receipt);
  }

  void refuse(int index, Outcome outcome, int position) {
    seen.votes.add(refusal(index, outcome, position));
  }

  static Vote refusal(int index, Outcome outcome, int position) {
    return new Vote("", index, new boolean[2], false, 0, outcome, position, NONE, NONE);
  }

  void call(long at, String path, byte[] request, int status, byte[] reply) {
    call(at, "replica-1", path, request, status, reply);
  }

  private void call(long at, String node, String path, byte[] request, int status, byte[] reply) {
    seen.calls.add(new Call(at - 10, at, node, path, request, status, reply));
  }

  byte[] receipt(int position) {
    int size = Math.max(CLOSE, position + 1);
    String path =
        new HashTree(log)
            .inclusion(position, size).stream().map(h -> base64(h) + "\n").collect(joining());
    String head = new String(head(log, size, 3), UTF_8);
    return ("c2sp.org/tlog-proof@v1\nindex " + position + "\n" + path + "\n" + head)
        .getBytes(UTF_8);
  }

  byte[] proven(int position) {
    byte[] entry = log.get(position);
    byte[] receipt = receipt(position);
    ByteBuffer out = ByteBuffer.allocate(3 + entry.length + receipt.length);
    return out.put((byte) 1).putShort((short) entry.length).put(entry).put(receipt).array();
  }

  byte[] head(List<byte[]> entries, int size, int cosigners) {
    String origin = ManifestFacts.read(seen.manifest).origin();
    String body = origin + "\n" + size + "\n" + base64(new HashTree(entries).root(size)) + "\n";
    StringBuilder note = new StringBuilder(body + "\n" + line(origin, 1, KEYS.get(0), body));
    for (int r = 1; r <= cosigners; r++) {
      note.append(line("replica-" + r, 4, KEYS.get(2 * r - 1), "cosignature/v1\ntime 7\n" + body));
    }
    return note.toString().getBytes(UTF_8);
  }

  private static String line(String name, int type, KeyPair key, String message) {
    ByteBuffer out = ByteBuffer.allocate(type == 4 ? 76 : 68);
    out.put(ProofCheck.keyId(name, type, raw(key)));
    if (type == 4) {
      out.putLong(7);
    }
    try {
      Signature signer = Signature.getInstance("Ed25519");
      signer.initSign(key.getPrivate());
      signer.update(message.getBytes(UTF_8));
      return "— " + name + " " + base64(out.put(signer.sign()).array()) + "\n";
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  /**
   * Threshold 4, 10 members, 2 spares, a minimum turnout of 4, and 4 replicas. The rest is empty.
   */
  private static byte[] manifest() {
    ByteBuffer out = ByteBuffer.allocate(700).position(12).put((byte) 4).put((byte) 0).putInt(10);
    out.put(new byte[8 + 8 + 2 + 8 + 32 + 1 + 1]).put((byte) 4);
    for (int r = 0; r < 4; r++) {
      out.put(new byte[34]).put(raw(KEYS.get(2 * r))).put(raw(KEYS.get(2 * r + 1)));
      out.put(new byte[35]);
    }
    out.put((byte) 2).put((byte) 1).putInt(4).putInt(4).put((byte) 3).putInt(4).putInt(2);
    return out.array();
  }

  private static ByteBuffer entry(int tag, int length) {
    return ByteBuffer.allocate(2 + length).put((byte) 1).put((byte) tag);
  }

  private static KeyPair key() {
    try {
      return KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  private static byte[] raw(KeyPair key) {
    return Arrays.copyOfRange(key.getPublic().getEncoded(), 12, 44);
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
