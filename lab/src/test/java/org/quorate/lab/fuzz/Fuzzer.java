package org.quorate.lab.fuzz;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Jazzer's entry point. The first byte picks the decoder, and the rest is its input. */
public final class Fuzzer {
  private Fuzzer() {}

  public static void fuzzerTestOneInput(byte[] data) {
    int pick = data.length == 0 ? -1 : Byte.toUnsignedInt(data[0]);
    if (pick >= 0 && pick < Decoders.ALL.size()) {
      var _ = Decoders.ALL.get(pick).run(Arrays.copyOfRange(data, 1, data.length));
    }
  }

  /** Writes the samples to a folder, as the first corpus. */
  public static void main(String[] args) throws IOException {
    Path corpus = Files.createDirectories(Path.of(args[0]));
    for (int i = 0; i < Decoders.ALL.size(); i++) {
      Decoders.Target target = Decoders.ALL.get(i);
      byte[] sample = target.sample();
      Files.write(
          corpus.resolve(target.name()),
          ByteBuffer.allocate(1 + sample.length).put((byte) i).put(sample).array());
    }
  }
}
