package org.quorate.organiser.registrar;

/** The two addresses of a member, each of which may be corrected in a file of codes. */
enum AddressKind {
  EMAIL("quorate-mailed/1", "addressed"),
  POSTAL("quorate-posted/1", "moved");

  /** Begins its lines among the {@link MailedAddresses}. */
  final String noted;

  /** Begins the register's line for a change that gives it. */
  final String given;

  AddressKind(String noted, String given) {
    this.noted = noted;
    this.given = given;
  }
}
