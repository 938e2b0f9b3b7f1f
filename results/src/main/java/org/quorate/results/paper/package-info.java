/** The paper officer's work: sorting the envelopes, and signing the counts. */
package org.quorate.results.paper;
