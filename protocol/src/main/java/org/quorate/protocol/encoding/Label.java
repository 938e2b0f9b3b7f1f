package org.quorate.protocol.encoding;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.quorate.base.ByteWriter;

/**
 * One label for each use of a hash, PRF or signature, so that no value made for one use is valid
 * for another. {@code CREDENTIAL_KEY} is {@code quorate/1/credential-key}, and so on.
 */
public enum Label {
  // Hashes and PRFs.
  GENERATOR,
  CODE_CHECK,
  CREDENTIAL_KEY,
  STANDBY,
  STANDBY_ENTRY,
  STANDBY_POINT,

  MASK,

  HIDDEN,
  HIDDEN_SEED,
  HIDDEN_SEED_HASH,
  RESIDUE,
  VEIL,
  VEIL_HASH,
  WRAP,
  CHALLENGE,
  STATEMENT,
  CHALLENGE_3,
  VOTER_CHALLENGE,
  SEALER_SESSION,
  SUMS,
  ESCROW_KEY,
  OPENING_STATEMENT,
  OPENING_NONCE,
  OPENING_PROOF,
  ENVELOPE,
  LASTING_ENVELOPE,
  DISCLOSURE,
  JOURNAL_KEY,
  // Signatures.
  TABLE,
  ESCROW_KEY_PROOF,
  ESCROW_KEY_FILE,
  MANIFEST,
  TICKET,
  LIGHT,
  REQUEST,
  SLOT,
  SEAL,
  BALLOT,
  CLOSE,
  ORDER,
  DEADLINE,
  EXTENSION,
  HOLD,
  STANCE,
  STORED_STANCE,
  AMENDMENT,
  NOTICE,
  ANNOUNCEMENT,
  EXTENSION_REQUEST,
  REPORT,
  PAPER_COUNTS,
  SIGNED_ENVELOPE,
  APPOINTMENT,
  JOURNAL_TERM,
  JOURNAL_TRANSACTION,
  JOURNAL_REQUEST,
  OPENING;

  private final String text = "quorate/1/" + name().toLowerCase(Locale.ROOT).replace('_', '-');

  public String text() {
    return text;
  }

  /** Starts a hash input with this label, prefixed by its length. */
  public ByteWriter begin() {
    return new ByteWriter().u8(text.length()).raw(text.getBytes(StandardCharsets.US_ASCII));
  }
}
