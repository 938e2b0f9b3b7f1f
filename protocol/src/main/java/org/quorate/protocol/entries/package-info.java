/** The log's rule, its entries that amend, extend and close, and organisations' signed notices. */
package org.quorate.protocol.entries;
