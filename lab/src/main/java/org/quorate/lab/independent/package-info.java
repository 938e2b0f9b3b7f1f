/**
 * The independent check: elections run by the operators' own commands, recorded from outside, and
 * judged by code that was written from the specification and uses none of the product's.
 */
package org.quorate.lab.independent;
