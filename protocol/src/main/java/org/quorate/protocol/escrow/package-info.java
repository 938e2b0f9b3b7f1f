/**
 * Version 3 of the ballot and its session. An absent authority's share is encrypted to that
 * authority, under the ballot's proof. Names are those of the specification's sections 4 to 6.
 */
package org.quorate.protocol.escrow;
