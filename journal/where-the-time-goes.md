# Where the time goes at the peak

## The questions

One machine of 32 cores is full at about 1,200 members a second, so it cannot show the brief's load.

- Run A: **does the new front door hold through the rough evening that collapsed 0.6.0, at 9,000 a second on 128 cores? Where does the time go, before the board's changes?**
- Run B: A ran the old door, since its machines picked an older build that lay beside the new. So B asks the same of the new door.
- Run C: **with the board's and the sealer's changes, what bounds `kestrel-sites-fail` on 128 cores?**
