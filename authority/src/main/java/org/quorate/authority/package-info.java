/** An authority: masks, seals, sums and the opening. */
package org.quorate.authority;
