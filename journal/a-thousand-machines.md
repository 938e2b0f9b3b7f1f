# Machines of one core: eight times as many, and a thousand

## The questions

One machine of 32 cores can run 56 servers only while each is nearly idle. So it cannot say whether busy servers add up.

1. **Do eight times the servers and workers carry seven times the rate, with CPU for a ballot within 15%?** The smallest pair has 7 servers and 4 workers, and 56 and 32. With sequencers, counters and generators that is about 220 machines of one core.
2. Only if they do: **do 1,000 such machines carry 30,000 a second while a site fails, and what is their limit?**
