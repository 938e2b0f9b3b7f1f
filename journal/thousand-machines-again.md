# A thousand machines, with the new front door

## The questions

Each was written before its run.

| run | question | machines |
|---|---|---|
| R1 | What does one server carry on one core, and on two? How long do set-up and the check take for a roll of three million? | 104, with a tenth of the servers and workers |
| B1 | Do the board and the counters carry 30,000 a second from 500 sealers, on machines of one or two cores, while a site fails? What grows with the rate that R1 could not show: following the log, a sequencer's feeds, pings, and counting? | 224, with ready-made ballots |
