/** What every format shares: its header, its fields and sizes, and the labels of hashes. */
package org.quorate.protocol.encoding;
