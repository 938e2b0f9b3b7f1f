package org.quorate.election;

import org.quorate.protocol.definition.Manifest;

/** What a counter calls its files, in its data folder and beside its keys. */
public final class CounterFileNames {
  private CounterFileNames() {}

  /** Names hold the election id, so that a folder used twice keeps both elections' records. */
  public static String of(String kind, Manifest manifest) {
    return kind + "-" + manifest.idHex().substring(0, 16);
  }
}
