package org.quorate.authority.identity;

import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.AuthoritySecrets;

/** Which authority of which election this process is. */
public record Authority(ElectionFolder election, AuthorityKeyring keys, int number) {
  public static Authority of(ElectionFolder election, AuthorityKeyring keys) {
    return new Authority(election, keys, keys.numberIn(election.definition()));
  }

  public Manifest manifest() {
    return election.manifest();
  }

  public Definition definition() {
    return election.definition();
  }

  public Parameters parameters() {
    return manifest().parameters();
  }

  public AuthoritySecrets secrets() {
    return keys.secrets();
  }

  public Definition.Authority listing() {
    return definition().authority(number);
  }
}
