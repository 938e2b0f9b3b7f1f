/** Election file, member list, credentials and result reports. */
package org.quorate.organiser;
