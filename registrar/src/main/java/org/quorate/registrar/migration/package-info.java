/** Opening the registers that earlier releases wrote. */
package org.quorate.registrar.migration;
