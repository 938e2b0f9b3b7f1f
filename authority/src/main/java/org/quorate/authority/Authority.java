package org.quorate.authority;

import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.AuthoritySecrets;
import org.quorate.protocol.Definition;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.Parameters;

/** Which authority of which election this process is. */
record Authority(ElectionFolder election, AuthorityKeyring keys, int number) {
  static Authority of(ElectionFolder election, AuthorityKeyring keys) {
    return new Authority(election, keys, keys.numberIn(election.definition()));
  }

  Manifest manifest() {
    return election.manifest();
  }

  Definition definition() {
    return election.definition();
  }

  Parameters parameters() {
    return manifest().parameters();
  }

  AuthoritySecrets secrets() {
    return keys.secrets();
  }

  Definition.Authority listing() {
    return definition().authority(number);
  }
}
