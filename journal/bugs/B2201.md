# B2201: Status and the alerts miss the wait at home, and a line that stands still

State: fixed

- **Found by:** a model, when it played the old line's tests against the new door. No release had it.
- **How it showed:** The quoted wait was only the line's, which the lights keep to seconds and which is 30 s at most. It was never "not moving". So the three alerts on the line, and the advice to extend the deadline, could not fire in a backlog of any length.
- **Fix:** `/line`, its metrics and `/unfinished` add how far the server's call is behind. A line from which nobody has had her masks for 2 s, or that a stalled board has shut, is not moving.
- **Test:** `FrontDoorTest.theWaitAtHomeCountsForTheOperatorAndForTheOfficersClose`, and the two tests of a stopped line in `LineTest`.
