/** Who an authority is, which both issuing and counting need. */
package org.quorate.authority.identity;
