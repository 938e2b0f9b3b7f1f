/** ristretto255, scalars, batch operations, Schnorr signatures and ML-KEM. */
package org.quorate.group;
