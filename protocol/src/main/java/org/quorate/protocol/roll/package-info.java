/** A member's credential and key, and the public files and proofs that list her. */
package org.quorate.protocol.roll;
