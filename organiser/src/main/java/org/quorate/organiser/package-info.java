/** What the organisers' rooms share: how text is shown and written, and what browsers can reach. */
package org.quorate.organiser;
