/**
 * All that makes, holds or sums a mask: the casting session and its messages, the standby tables,
 * and an authority's secrets and private sums. It is one room so that none of their secrets need be
 * public.
 */
package org.quorate.protocol.masking;
