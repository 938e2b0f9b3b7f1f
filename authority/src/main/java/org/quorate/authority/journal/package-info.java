/** The register's journal, as an authority keeps and serves it. */
package org.quorate.authority.journal;
