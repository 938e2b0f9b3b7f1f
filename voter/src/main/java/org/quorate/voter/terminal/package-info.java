/** Voting and checking a receipt at a terminal. */
package org.quorate.voter.terminal;
