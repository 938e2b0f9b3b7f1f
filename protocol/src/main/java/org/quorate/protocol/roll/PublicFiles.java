package org.quorate.protocol.roll;

/** The roll and the standby tables, already checked against the manifest's roots. */
public interface PublicFiles {
  /** Returns P_i, 32 bytes. */
  byte[] rollKey(int member);

  /** Returns the 32 bytes of authority j's table for a member, which need not be a point. */
  byte[] standbyEntry(int authority, int member);
}
