/** A ballot, its proof, and their public verification. */
package org.quorate.protocol.ballot;
