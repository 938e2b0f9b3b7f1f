/** Runs a member's errands on a real network, with real cryptography. */
package org.quorate.voter.casting;
