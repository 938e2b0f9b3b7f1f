/** Audit, mirror and monitor of the public record. */
package org.quorate.audit;
