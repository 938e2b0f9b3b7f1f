/**
 * What the casting sessions of all versions share: requests, fresh masks and their wrapping, the
 * steps of the voter and the sealer, and an authority's secrets.
 */
package org.quorate.protocol.masking;
