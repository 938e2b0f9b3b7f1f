/** Finding members in the register. */
package org.quorate.registrar.search;
