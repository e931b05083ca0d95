# `feed read` made no progress over a slow link

**Found by:** An independent model tester (`feed/slow_link_stops_feed_read`).

**How it showed:** At 50 Mbit/s, fewer than 200 of 6,400 records of 64 partitions arrived in 70 s, while the link carried 426 MiB.

**Cause:** The pages shared the link, and each attempt had a fixed timeout, so all timed out together and began again.

**Fix:** Once a page's body has begun, only a pause in its bytes ends it. The script now reads its 76 MiB in 14 s, and the link carries 76 MiB. A
bound on the pages in flight was rejected, because partitions that are down would occupy it.

**Test:** `TestPageTimesOutOnlyIfItsBodyStopsArriving` in `client`.
