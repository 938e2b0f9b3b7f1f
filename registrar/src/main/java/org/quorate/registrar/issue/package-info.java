/** Publishing the roll, and issuing the codes. */
package org.quorate.registrar.issue;
