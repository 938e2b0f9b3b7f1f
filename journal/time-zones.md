# Zone rules that are newer than the JDK's

British Columbia stopped changing its clocks after the rules in our JDK (2026a) were published. So 20:00 on a December day in
America/Vancouver became 04:00 UTC, which a current browser shows as 21:00, and an organiser who wrote the right offset was refused.

| option | verdict |
|---|---|
| Accept any offset that is written | Brings back the winter offset on a summer date, and does nothing for those who write none |
| Read the system's zone files | This machine's are older still (2025b) |
| Ship ThreeTen's rules | 2026e, with the JDK's own API |
| Ship Joda-Time's rules, and use them or the JDK's, whichever are newer | Chosen: 2026f. `Zones` needs only the offset at an instant, and finds skipped and repeated times from that |

Any copy goes stale, so a refusal names the rules' version and the way out: `time_zone` may be a fixed offset.
The definition holds instants, so old rules at a reader can change only how a time is shown.

## Midnight

An organiser who wrote Friday 24:00 saw members told "Saturday, 12:00 AM", which reads as having Saturday. The definition holds only
the instant, so nothing can recall how she typed it. Every deadline at a local midnight is therefore shown as 24:00 of the day that ends, and an
opening as 00:00. "23:59" was rejected, since it is not the signed time. Midnight is found as the instant at which the date changes, because
in Havana the clocks skip 00:00.
