/** Replacing, adding and revoking codes, and correcting members' details. */
package org.quorate.registrar.changes;
