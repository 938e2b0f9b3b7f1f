/** Gets codes and reminders to members, by e-mail and on paper. */
package org.quorate.mail;
