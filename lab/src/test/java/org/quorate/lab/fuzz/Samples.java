package org.quorate.lab.fuzz;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fuzz.Decoders.Decode;
import org.quorate.lab.fuzz.Decoders.Target;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;

/** A list of decoders, with a small election from which to make their samples. */
abstract class Samples {
  final List<Target> targets = new ArrayList<>();
  final Random random = new Random(1);
  final Rehearsal election;
  final Manifest manifest;
  final Parameters parameters;
  final byte[] ballot;

  Samples() {
    this(2);
  }

  Samples(int version) {
    election = Rehearsal.create(new Parameters(3, 2, BallotLayout.plain(3), 2, 5, version), random);
    manifest = election.manifest();
    parameters = manifest.parameters();
    ballot = election.ballot(1, new boolean[] {true, false, true});
  }

  void add(String name, byte[] sample, Decode decode) {
    targets.add(new Target(name, sample, decode));
  }

  /** A format with one encoding for each value: what is accepted must encode to the same bytes. */
  <T> void canonical(
      String name, T sample, Function<T, byte[]> encode, Function<byte[], T> decode) {
    add(
        name,
        encode.apply(sample),
        input -> {
          if (!Arrays.equals(input, encode.apply(decode.apply(input)))) {
            throw new AssertionError(name + " accepted a second encoding");
          }
        });
  }

  byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
