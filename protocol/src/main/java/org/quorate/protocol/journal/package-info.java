/**
 * The register's journal as the authorities hold it: a chain of signed transactions for each
 * registrar, and the rules by which an authority keeps one.
 */
package org.quorate.protocol.journal;
