/** Which of a replica's workers are on duty: those to which sealers post. */
package org.quorate.replica.duty;
