/** Merkle trees, signed notes, tiles, receipts and fork evidence. */
package org.quorate.tlog;
