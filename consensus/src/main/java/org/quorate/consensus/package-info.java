/** The Byzantine consensus state machine. */
package org.quorate.consensus;
