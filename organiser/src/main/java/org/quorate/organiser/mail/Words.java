package org.quorate.organiser.mail;

import java.util.Locale;

/** One member's mail or letter. */
record Words(Locale language, String subject, String body) {}
