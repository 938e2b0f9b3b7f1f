package org.quorate.registrar;

import java.io.IOException;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.OfficeNote;
import org.quorate.protocol.roll.RollProof;

/** Signs the office's notes. It needs no node, since it is most wanted while they are down. */
public record OfficeSigner(Manifest manifest, MemberKey key, RollProof proof) {
  public static OfficeSigner of(RegisterSession desk) throws IOException {
    ElectionFolder files = ElectionFolder.open(desk.election());
    MemberKey key = desk.turns().registrarsKey();
    return new OfficeSigner(files.manifest(), key, files.rollProof(key.member()));
  }

  /** For a reader who has only the manifest. */
  public byte[] sign(OfficeNote.Use use, byte[] body) {
    return OfficeNote.sign(manifest, key, proof, use, body);
  }

  /** A shorter note, for a reader who has the roll. */
  public byte[] signBriefly(OfficeNote.Use use, byte[] body) {
    return OfficeNote.sign(manifest, key, null, use, body);
  }
}
