/** The register's file, its locks and keys, and its journal at the authorities. */
package org.quorate.registrar.store;
