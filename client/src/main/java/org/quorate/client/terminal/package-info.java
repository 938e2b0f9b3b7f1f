/** Voting and checking a receipt at a terminal. */
package org.quorate.client.terminal;
