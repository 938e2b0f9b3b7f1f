/** An authority's counter: it follows the log, keeps the sums and opens them. */
package org.quorate.authority.counting;
