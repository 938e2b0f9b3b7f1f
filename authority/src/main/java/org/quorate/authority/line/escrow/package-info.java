/** A sealer's rule for delivering in version 3: it lingers briefly for the last notes. */
package org.quorate.authority.line.escrow;
