/** A long drill on one machine, which may begin on an earlier release, and what its nodes hold. */
package org.quorate.lab.drill.soak;
