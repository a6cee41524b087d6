# A write committed before a change that its client had seen

**Found by** two independent tests, of feeds and of backups, by models.

**How it showed.** With clocks 200 ms apart and one link cut, a client followed sales through its feed and wrote a fee for each. The fees committed up to 160 ms before their sales, so `restore --at` gave a fee with no sale.

**Cause.** A client sends the highest timestamp that it has seen with each write, and learned those only from responses. Three other paths show it writes: its feeds, a declined transaction, which had no timestamp, and an error that another node passed on, which lost it.

**Fix.** A feed's changes and marks raise the client's timestamp before they are delivered. The driver stamps every outcome in the one place where it answers, and a router's error keeps its timestamp.

**Tests.** `client/timestamps_test.go`, and `TestADeclineHasTheTimestampOfWhatItSaw` in `internal/gateway/transact`.
