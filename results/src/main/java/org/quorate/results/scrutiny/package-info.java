/** The scrutineer's report: what the record proves, beside the desk's signed word on the rest. */
package org.quorate.results.scrutiny;
