/** ristretto255, scalars, batch operations and Schnorr signatures. */
package org.quorate.group;
